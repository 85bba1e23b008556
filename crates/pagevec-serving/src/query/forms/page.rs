//! One page of a query: turns its [`Cursor`] into a filter, and its rows into the next cursor.

use std::collections::BTreeSet;

use pagevec_error::Result;
use pagevec_index::{
    Filter, ID_FIELD, InvalidInput, KeyedRow, Operator, RowId, ScalarType, Schema, Value, ValueKey,
};
use rustc_hash::FxHashMap;

use super::groups::Group;
use crate::cursor::{Continuation, Cursor, OrderPosition};
use crate::request::{GroupLimit, LookupRequest, ReadRequest};
use crate::versions::LoadedVersion;

/// Up to this many returned rows with the last sort keys are excluded by their ids. A bound on long ids would load a key
/// page of every segment, and a set loads only the pages of its members.
const MAX_TIED_ID_COUNT: usize = 128;

#[derive(Default)]
pub(super) struct Page<'a> {
    cursor: Option<&'a Cursor>,
    /// The conformed conditions for the rows that `cursor` does not exclude.
    conditions: Vec<Filter>,
    namespace_created_at_ms: u64,
    snapshot_version: Option<u64>,
    pub offset: usize,
    row_count: usize,
    max_group_row_count: usize,
}

fn ensure_match(is_match: bool) -> Result<(), InvalidInput> {
    is_match.then_some(()).ok_or_else(|| InvalidInput::new("cursor does not match the query and the schema"))
}

fn check_keys(keys: &[ValueKey], types: &[ScalarType]) -> Result<(), InvalidInput> {
    let has_type = |(key, &scalar_type): (&ValueKey, &ScalarType)| {
        let value = key.to_scalar(scalar_type);
        value.as_ref().is_none_or(|value| value.get_scalar_type() == Some(scalar_type))
            && !matches!(value, Some(Value::Float(number)) if !number.is_finite())
            && ValueKey::from_value(value.as_ref()) == *key
    };
    ensure_match(keys.len() == types.len() && keys.iter().zip(types).all(has_type))
}

/// Returns the condition for the rows at or after `position`, or only after it if it has an id.
fn create_order_condition(
    schema: &Schema,
    request: &LookupRequest,
    position: &OrderPosition,
) -> Result<Filter, InvalidInput> {
    let types = request.sort_keys.iter().map(|key| schema.get_column_type("rank_by", &key.attribute, false));
    let types = types.collect::<Result<Vec<_>, _>>()?;
    check_keys(&position.keys, &types)?;
    let mut condition = Filter::And(Vec::new());
    if let Some(id) = &position.id {
        ensure_match(id.get_id_type() == schema.id_type && !matches!(id, RowId::Digest(_)))?;
        let operator = if request.descending { Operator::Lt } else { Operator::Gt };
        condition = Filter::compare(ID_FIELD, operator, id.clone());
    }
    for ((sort_key, key), scalar_type) in request.sort_keys.iter().zip(&position.keys).zip(types).rev() {
        let value = key.to_scalar(scalar_type);
        let compare = |operator| Filter::Compare {
            attribute: sort_key.attribute.clone(),
            operator,
            value: value.clone(),
        };
        let is_tied = Filter::And(vec![compare(Operator::Eq), condition]);
        // A missing value is the smallest.
        condition = match (sort_key.is_descending, &value) {
            (true, None) => is_tied,
            (true, Some(_)) => Filter::Or(vec![compare(Operator::Lt), is_tied]),
            (false, None) => Filter::Or(vec![compare(Operator::NotEq), is_tied]),
            (false, Some(_)) => Filter::Or(vec![compare(Operator::Gt), is_tied]),
        };
    }
    Ok(condition)
}

/// Returns the condition for the rows outside of the groups that have reached `limit`, if any has.
fn create_group_condition(
    schema: &Schema,
    limit: &GroupLimit,
    cursor: &Cursor,
) -> Result<Option<Filter>, InvalidInput> {
    let types = limit.get_types(schema)?;
    let mut full_groups = BTreeSet::new();
    for (group, &row_count) in &cursor.group_counts {
        check_keys(group, &types)?;
        ensure_match(row_count <= limit.max_row_count)?;
        if row_count == limit.max_row_count {
            full_groups.insert(group.clone());
        }
    }
    Ok((!full_groups.is_empty()).then(|| !limit.create_filter(&types, &full_groups)))
}

impl<'a> Page<'a> {
    /// Fails unless `cursor` can belong to `request` and to the namespace or the snapshot of `version`.
    pub fn new(
        version: &LoadedVersion,
        is_snapshot: bool,
        request: &ReadRequest,
        cursor: Option<&'a Cursor>,
    ) -> Result<Self> {
        let (limit, offset, group_limit) = match request {
            ReadRequest::Search { request, offset, group_limit } => (request.top_k, *offset, group_limit),
            ReadRequest::TextSearch(search) => (search.top_k, search.offset, &search.group_limit),
            ReadRequest::Lookup(lookup) => (lookup.limit, lookup.offset, &lookup.group_limit),
            ReadRequest::Count(_) | ReadRequest::GroupCounts(_) => (0, 0, &None),
        };
        let mut page = Self {
            cursor,
            conditions: Vec::new(),
            namespace_created_at_ms: version.head.created_at_ms,
            snapshot_version: is_snapshot.then_some(version.head.version),
            offset,
            row_count: limit.saturating_sub(offset),
            max_group_row_count: group_limit.as_ref().map_or(usize::MAX, |limit| limit.max_row_count),
        };
        let Some(cursor) = cursor else { return Ok(page) };
        if cursor.namespace_created_at_ms != page.namespace_created_at_ms {
            let message = "cursor belongs to another namespace with this name; start again without cursor";
            return Err(InvalidInput::new(message).into());
        }
        if cursor.snapshot_version != page.snapshot_version {
            let message = "cursor belongs to another snapshot with this name; start again without cursor";
            return Err(InvalidInput::new(message).into());
        }
        let schema = version.get_schema();
        ensure_match(limit > 0 && offset == 0 && cursor.is_within_limits())?;
        ensure_match(cursor.excluded_ids.iter().all(|id| id.get_id_type() == schema.id_type))?;
        if !cursor.excluded_ids.is_empty() {
            page.conditions.push(!Filter::id_in(cursor.excluded_ids.clone()));
        }
        match group_limit {
            Some(limit) => page.conditions.extend(create_group_condition(schema, limit, cursor)?),
            None => ensure_match(cursor.group_counts.is_empty())?,
        }
        match (request, &cursor.position) {
            (ReadRequest::Lookup(lookup), Some(position)) => {
                page.conditions.push(create_order_condition(schema, lookup, position)?)
            }
            (_, position) => ensure_match(position.is_none())?,
        }
        Ok(page)
    }

    #[cfg(test)]
    pub fn with_group_limit(max_group_row_count: usize) -> Self {
        Self { max_group_row_count, ..Self::default() }
    }

    /// Returns the conformed `filter`, restricted to the rows of this page and of later ones.
    pub fn restrict_filter(&self, filter: Option<Filter>) -> Option<Filter> {
        let conditions = filter.into_iter().chain(self.conditions.iter().cloned());
        conditions.reduce(|left, right| Filter::And(vec![left, right]))
    }

    /// Returns the most rows of `group` that this page can have.
    pub fn get_group_capacity(&self, group: &[ValueKey]) -> usize {
        let returned_count = self.cursor.and_then(|cursor| cursor.group_counts.get(group));
        self.max_group_row_count - returned_count.unwrap_or(&0)
    }

    /// Keeps the first `rows` of each group, up to its capacity.
    pub fn retain_admitted_rows<T>(&self, rows: &mut Vec<T>, get_group: impl Fn(&T) -> &[ValueKey]) {
        let mut capacities = FxHashMap::default();
        let is_admitted = rows.iter().map(get_group).map(|group| {
            let capacity = capacities.entry(group).or_insert_with(|| self.get_group_capacity(group));
            capacity.checked_sub(1).map(|remainder| *capacity = remainder).is_some()
        });
        let mut is_admitted = Vec::from_iter(is_admitted).into_iter();
        rows.retain(|_| is_admitted.next() == Some(true));
    }

    /// Returns the most rows that [`Self::retain_admitted_rows`] removes from rows that respect the whole group limit.
    pub fn count_max_surplus_rows(&self) -> usize {
        let counts = self.cursor.iter().flat_map(|cursor| cursor.group_counts.values());
        counts.filter(|&&count| count < self.max_group_row_count).sum()
    }

    /// Returns the condition for the rows of a lookup that can follow `admitted_rows`, which are those of this page up
    /// to `last_row`.
    pub fn create_remainder_condition(
        &self,
        schema: &Schema,
        request: &LookupRequest,
        admitted_rows: &[KeyedRow],
        last_row: KeyedRow,
    ) -> Result<Filter> {
        let sort_key_count = request.sort_keys.len();
        let mut cursor = self.cursor.cloned().unwrap_or_default();
        for row in admitted_rows {
            *cursor.group_counts.entry(Group::from(&row.keys[sort_key_count..])).or_default() += 1;
        }
        let position = OrderPosition { keys: last_row.keys[..sort_key_count].to_vec(), id: last_row.id };
        let mut conditions = vec![create_order_condition(schema, request, &position)?];
        if let Some(limit) = &request.group_limit {
            conditions.extend(create_group_condition(schema, limit, &cursor)?);
        }
        Ok(Filter::And(conditions))
    }

    /// Returns what follows the `rows` of a search, each with its id and, under a group limit, its group.
    pub fn continue_search<'r>(
        &self,
        rows: impl ExactSizeIterator<Item = (&'r RowId, &'r [ValueKey])> + Clone,
    ) -> Option<Continuation> {
        self.create_continuation(rows.clone().map(|(_, group)| group), |cursor| {
            for (id, group) in rows {
                if cursor.group_counts.get(group) != Some(&self.max_group_row_count) {
                    cursor.excluded_ids.push(id.clone());
                }
            }
        })
    }

    /// Returns what follows the `rows` of a lookup, each with its id, its `sort_key_count` sort keys and its group.
    pub fn continue_lookup<'r>(
        &self,
        rows: impl ExactSizeIterator<Item = (&'r RowId, &'r [ValueKey])> + DoubleEndedIterator + Clone,
        sort_key_count: usize,
    ) -> Option<Continuation> {
        let (last_id, last_keys) = rows.clone().next_back()?;
        let keys = &last_keys[..sort_key_count];
        self.create_continuation(rows.clone().map(|(_, keys)| &keys[sort_key_count..]), |cursor| {
            let previous = cursor.position.take().filter(|previous| previous.keys == keys);
            if previous.is_none() {
                cursor.excluded_ids.clear();
            }
            let tied_ids =
                rows.rev().take_while(|(_, row_keys)| row_keys.starts_with(keys)).map(|(id, _)| id);
            let needs_id = keys.is_empty()
                || previous.is_some_and(|previous| previous.id.is_some())
                || cursor.excluded_ids.len() + tied_ids.clone().count() > MAX_TIED_ID_COUNT;
            if !needs_id {
                cursor.excluded_ids.extend(tied_ids.cloned());
            }
            cursor.position =
                Some(OrderPosition { keys: keys.to_vec(), id: needs_id.then(|| last_id.clone()) });
        })
    }

    /// Takes the group of each returned row, which is empty without a group limit. Returns `None` for the last page.
    fn create_continuation<'r>(
        &self,
        groups: impl ExactSizeIterator<Item = &'r [ValueKey]>,
        exclude_rows: impl FnOnce(&mut Cursor),
    ) -> Option<Continuation> {
        if groups.len() < self.row_count {
            return None;
        } else if self.offset > 0 {
            return Some(Continuation::AfterOffset);
        }
        let mut cursor = self.cursor.cloned().unwrap_or_default();
        cursor.namespace_created_at_ms = self.namespace_created_at_ms;
        cursor.snapshot_version = self.snapshot_version;
        for group in groups.filter(|group| !group.is_empty()) {
            *cursor.group_counts.entry(Group::from(group)).or_default() += 1;
        }
        exclude_rows(&mut cursor);
        if !cursor.is_within_limits() {
            return Some(Continuation::TooLarge);
        }
        cursor.excluded_ids = cursor.excluded_ids.into_iter().map(RowId::into_shortest_form).collect();
        Some(Continuation::Cursor(cursor))
    }
}
