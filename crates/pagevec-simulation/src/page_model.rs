//! The documented rows of a page that continues a cursor, computed from the rows of the earlier pages.

use std::cmp::Ordering;

use pagevec_index::Filter;
use pagevec_node::{BatchOutcome, Continuation, Cursor, FoundRow, ReadRequest, ReadResult};

use crate::read_model::{check_read_after, compare_sort_keys, get_value};
use crate::table::Shape;

/// The pages of one query that a client has received.
#[derive(Default)]
pub struct PageHistory {
    /// As they were when they were returned.
    pub rows: Vec<FoundRow>,
    /// `None` before the first page and after the last one.
    pub cursor: Option<Cursor>,
}

fn list_rows(result: &ReadResult) -> Vec<FoundRow> {
    match result.clone() {
        ReadResult::Hits(hits) => hits
            .into_iter()
            .map(|hit| FoundRow { id: hit.id, vector: hit.vector, attributes: hit.attributes })
            .collect(),
        ReadResult::Rows(rows) => rows,
        other => panic!("{other:?} has no rows"),
    }
}

impl PageHistory {
    /// Panics unless `outcome` is a permitted next page of `request`, and appends it. `rows` are the live rows of its
    /// version. The other requirements are those of [`check_read`](crate::check_read), and there must be no offset.
    pub fn add_page(
        &mut self,
        shape: Shape,
        rows: &[FoundRow],
        request: &ReadRequest,
        outcome: &BatchOutcome,
    ) {
        let page = list_rows(&outcome.results[0]);
        let is_candidate = |row: &&FoundRow| {
            self.must_consider_row(request, row)
                .unwrap_or_else(|| page.iter().any(|other| other.id == row.id))
        };
        let is_candidate =
            Filter::id_in(rows.iter().filter(is_candidate).map(|row| row.id.clone()).collect());
        let mut restricted = request.clone();
        let (filter, row_count) = match &mut restricted {
            ReadRequest::Search { request, .. } => (&mut request.filter, request.top_k),
            ReadRequest::TextSearch(search) => (&mut search.filter, search.top_k),
            ReadRequest::Lookup(lookup) => (&mut lookup.filter, lookup.limit),
            _ => unreachable!("list_rows has checked the kind"),
        };
        *filter = Some(Filter::And(filter.take().into_iter().chain([is_candidate]).collect()));
        check_read_after(shape, rows, &restricted, &outcome.results[0], &self.rows);
        self.cursor = match &outcome.continuations[0] {
            Some(Continuation::Cursor(cursor)) => Some(cursor.clone()),
            None => None,
            Some(other) => panic!("{request:?} continues with {other:?}"),
        };
        assert_eq!(self.cursor.is_some(), page.len() == row_count, "{request:?}");
        self.rows.extend(page);
    }

    /// Returns whether `row` competes for the next page, or `None` if a concurrent write has left that open.
    fn must_consider_row(&self, request: &ReadRequest, row: &FoundRow) -> Option<bool> {
        let (sort_keys, group_limit) = match request {
            ReadRequest::Search { group_limit, .. } => (&[][..], group_limit),
            ReadRequest::TextSearch(search) => (&[][..], &search.group_limit),
            ReadRequest::Lookup(lookup) => (&lookup.sort_keys[..], &lookup.group_limit),
            _ => unreachable!("list_rows has checked the kind"),
        };
        let mut is_certain = true;
        if let (ReadRequest::Lookup(lookup), Some(last_row)) = (request, self.rows.last()) {
            let is_id_after = |other: &FoundRow| (row.id > other.id) != lookup.descending;
            match compare_sort_keys(row, last_row, sort_keys) {
                Ordering::Less => return Some(false),
                Ordering::Equal => is_certain = is_id_after(last_row),
                Ordering::Greater => {}
            }
        }
        let group_names = group_limit.iter().flat_map(|limit| &limit.attributes);
        let names = sort_keys.iter().map(|key| &key.attribute).chain(group_names);
        for earlier_row in self.rows.iter().filter(|earlier_row| earlier_row.id == row.id) {
            if names.clone().all(|name| get_value(earlier_row, name) == get_value(row, name)) {
                return Some(false);
            }
            is_certain = false;
        }
        is_certain.then_some(true)
    }
}
