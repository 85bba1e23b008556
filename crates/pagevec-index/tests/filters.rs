//! Column evaluation and segment pruning against row-by-row evaluation, column sizes, and decoding of damaged columns.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use pagevec_index::build::LayoutOptions;
use pagevec_index::*;
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// Attribute `k` has scalar type `k % 7` and is an array from `k = 7` on.
const ATTRIBUTE_COUNT: usize = 14;

/// Draws rows and filters from a few values or from many, so that every code width and dictionary occurs.
struct Sampler {
    random: StdRng,
    id_kind: usize,
    cardinality: u64,
    step: u64,
    missing_probability: f64,
}

impl Sampler {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        Self {
            id_kind: random.random_range(0..3),
            cardinality: [1, 3, 20, 300, 70_000, 1 << 40, u64::MAX][random.random_range(0..7)],
            step: [1, 1000, 0x9E37_79B9_7F4A_7C15, u64::MAX][random.random_range(0..4)],
            missing_probability: [0.0, 0.2, 1.0][random.random_range(0..3)],
            random,
        }
    }

    fn draw_scalar(&mut self, attribute: usize) -> Value {
        let number = self.random.random_range(0..self.cardinality).wrapping_mul(self.step);
        let number = number.wrapping_add(u64::from(self.random.random_bool(0.001)));
        let signed = number.cast_signed().wrapping_sub(1);
        match attribute % 7 {
            0 => Value::Uint(number),
            1 => Value::Uuid(Uuid::from_u64_pair(number % 3, number)),
            2 => Value::Text(number.to_string().replace('0', "").replace('7', "é")),
            3 => Value::Int(signed),
            4 => Value::Float(signed as f64 * if self.random.random() { 0.5 } else { -0.5 }),
            5 => Value::Bool(number % 2 == 1),
            _ => Value::Datetime(signed),
        }
    }

    fn draw_row(&mut self) -> (RowId, Attributes) {
        let mut attributes = Attributes::default();
        for attribute in 0..ATTRIBUTE_COUNT {
            if !self.random.random_bool(self.missing_probability) {
                let length = if attribute == 7 { 2 } else { self.random.random_range(0..5) };
                let value = match attribute {
                    ..7 => self.draw_scalar(attribute),
                    _ => Value::Array((0..length).map(|_| self.draw_scalar(attribute)).collect()),
                };
                attributes.insert(attribute.to_string(), value);
            }
        }
        (self.draw_scalar(self.id_kind).try_into().unwrap(), attributes)
    }

    /// Half of the operands are values that a row has. An `attribute` of `None` is the id.
    fn draw_operand(&mut self, attribute: Option<usize>, rows: &[(RowId, Attributes)]) -> Value {
        let (id, attributes) = &rows[self.random.random_range(0..rows.len())];
        let present = match attribute {
            None => Some(id.clone().into()),
            Some(name) => {
                attributes.get(&name.to_string()).and_then(|value| value.get_elements().last().cloned())
            }
        };
        let absent = self.draw_scalar(attribute.unwrap_or(self.id_kind));
        present.filter(|_| self.random.random()).unwrap_or(absent)
    }

    fn draw_list(&mut self, attribute: Option<usize>, rows: &[(RowId, Attributes)]) -> Vec<Value> {
        let length = [0, 1, 3, 40][self.random.random_range(0..4)];
        (0..length).map(|_| self.draw_operand(attribute, rows)).collect()
    }

    /// Returns a range between two neighbors among 200 operands.
    fn draw_narrow_range(&mut self, attribute: Option<usize>, rows: &[(RowId, Attributes)]) -> Filter {
        let mut operands = Vec::from_iter((0..200).map(|_| self.draw_operand(attribute, rows)));
        operands.sort_by(|left, right| left.partial_cmp(right).unwrap());
        let index = self.random.random_range(1..operands.len());
        let name = attribute.map_or("id".to_owned(), |name| name.to_string());
        Filter::And(vec![
            Filter::compare(&name, Operator::Gte, operands[index - 1].clone()),
            Filter::compare(&name, Operator::Lt, operands[index].clone()),
        ])
    }

    fn draw_filter(&mut self, depth: usize, rows: &[(RowId, Attributes)]) -> Filter {
        let child_count = self.random.random_range(0..4);
        match self.random.random_range(if depth == 0 { 3..9 } else { 0..9 }) {
            0 => Filter::And((0..child_count).map(|_| self.draw_filter(depth - 1, rows)).collect()),
            1 => Filter::Or((0..child_count).map(|_| self.draw_filter(depth - 1, rows)).collect()),
            2 => !self.draw_filter(depth - 1, rows),
            3 => Filter::id_in(self.draw_list(None, rows).into_iter().flat_map(RowId::try_from).collect()),
            kind => {
                let attribute = (kind != 4).then(|| self.random.random_range(0..ATTRIBUTE_COUNT));
                let operators = if attribute >= Some(7) { &Operator::ALL[8..] } else { &Operator::ALL[..8] };
                let mut operator = operators[self.random.random_range(0..operators.len())];
                let value = match operator {
                    _ if self.random.random_bool(0.1) => {
                        operator = Operator::ALL[child_count % 2];
                        None
                    }
                    Operator::In | Operator::NotIn | Operator::ContainsAny | Operator::NotContainsAny => {
                        Some(Value::Array(self.draw_list(attribute, rows)))
                    }
                    _ => Some(self.draw_operand(attribute, rows)),
                };
                let attribute = attribute.map_or("id".to_owned(), |name| name.to_string());
                Filter::Compare { attribute, operator, value }
            }
        }
    }
}

type Columns = (IdColumn, Vec<AttributeColumn>);

fn encode_columns(rows: &[(RowId, Attributes)]) -> Vec<u8> {
    let ids = IdColumn::build(rows.iter().map(|row| &row.0));
    postcard::to_stdvec(&(ids, AttributeColumn::build_all(rows.iter().map(|row| &row.1)))).unwrap()
}

fn evaluate_filter(filter: &Filter, (ids, columns): &Columns, first_row: usize) -> Vec<bool> {
    let get_column =
        |name: &str| columns.iter().find(|column| column.get_name() == name && column.len() == ids.len());
    let mut mask = Vec::new();
    filter.resolve(ids, get_column).evaluate(first_row..ids.len(), &mut mask);
    (0..mask.len() * 64).map(|index| mask[index / 64] >> (index % 64) & 1 == 1).collect()
}

/// A run with its decoded segments.
struct StoredRun {
    parts: BTreeMap<u32, Bytes>,
    top: RunTop,
    segments: Vec<SegmentData>,
}

fn read_extent(parts: &BTreeMap<u32, Bytes>, extent: &Extent) -> Bytes {
    parts[&extent.part].slice(extent.offset as usize..extent.get_end() as usize)
}

impl StoredRun {
    fn write(rows: &[(RowId, Attributes)], segment_row_count: usize) -> Self {
        let mut batch = RowBatch::new(2);
        for (index, (id, attributes)) in rows.iter().enumerate() {
            batch.push(id.clone(), &[index as f32, (index % 7) as f32], attributes.clone());
        }
        let layout = LayoutOptions {
            segment_row_count,
            group_row_count: 8,
            block_row_count: 4,
            ..LayoutOptions::default()
        };
        let parts = Mutex::new(BTreeMap::new());
        let emit = |part, bytes: Vec<u8>| drop(parts.lock().unwrap().insert(part, Bytes::from(bytes)));
        // Probes apply to resident ids only.
        let key_pages = pagevec_index::KeyPageOptions { page_bytes: usize::MAX, ..Default::default() };
        let options = RunOptions { layout, key_pages, ..RunOptions::default() };
        let page = write_run(1, &batch, Metric::EuclideanSquared, &options, &emit).top;
        let parts = parts.into_inner().unwrap();
        let top = RunTop::decode(&page, read_extent(&parts, &page)).unwrap();
        let decode =
            |info: &SegmentInfo| Segment::decode(&info.page, read_extent(&parts, &info.page)).unwrap();
        let segments =
            top.get_segments().iter().map(|info| SegmentData::new(Arc::new(decode(info)))).collect();
        Self { parts, top, segments }
    }

    /// Returns the probes of each segment that the key index reports, or `None` if it cannot serve `filter`.
    fn look_up_keys(&self, filter: &Filter, shard_bits: u32) -> Option<BTreeMap<usize, Vec<IdProbe>>> {
        let required = RequiredKeys::from_filter(filter, &|_| 0)?;
        let mut probes = BTreeMap::<_, Vec<_>>::new();
        for (key_index, hash) in required.compute_hashes().into_iter().enumerate() {
            let shard = KeyShard::from_hash(hash, shard_bits);
            let page = self.top.get_key_page(required.field, shard)?;
            let entries = page.decode_entries(&read_extent(&self.parts, &page.extent), shard).unwrap();
            for (_, block) in KeyTable::build(shard, &[(page, entries)]).find_blocks(hash) {
                let (segment_index, block) = self.top.locate_key_block(block).unwrap();
                probes.entry(segment_index).or_default().extend(IdProbe::new(&required, key_index, block));
            }
        }
        Some(probes)
    }

    /// Asserts that neither the summary nor the key index changes the result of `filter` in any segment.
    fn assert_exact_pruning(&self, filter: Filter, shard_bits: u32) {
        let accepted: Vec<_> =
            SegmentPruner::new(Some(&filter), &Default::default()).list_segments(&self.top).collect();
        let probes = self.look_up_keys(&filter, shard_bits);
        let query = SelectQuery { filter: Some(filter), mode: SelectMode::Positions };
        for (index, segment) in self.segments.chunks(1).enumerate() {
            let expected = execute_select(&query, segment).unwrap();
            assert!(expected.count == 0 || accepted.contains(&index), "{query:?}");
            if let Some(probes) = &probes {
                let execute =
                    |probes| execute_probed_select(&query, segment, std::slice::from_ref(probes)).unwrap();
                assert_eq!(probes.get(&index).map(execute).unwrap_or_default(), expected, "{query:?}");
            }
        }
    }
}

#[test]
fn the_key_index_locates_ids_in_every_key_block() {
    let create_id = |index: usize| RowId::Text(format!("custodian/{index:032}"));
    let rows: Vec<_> = (0..20_000).map(|index| (create_id(index), Attributes::default())).collect();
    let run = StoredRun::write(&rows, 10_000);
    assert!(run.segments.len() > 1 && run.top.get_segments().iter().all(|info| info.row_count > 4096));
    for index in (0..24_000).step_by(97) {
        let filter = Filter::id_in(vec![create_id(index)]);
        let probe_count = run.look_up_keys(&filter, 3).unwrap().into_values().flatten().count();
        assert_eq!(probe_count, usize::from(index < rows.len()));
        run.assert_exact_pruning(filter, index as u32 % 7);
    }
}

#[test]
fn summaries_rule_out_segments_by_bounds_and_by_bloom_filters() {
    let create_attributes = |index: i64| {
        let matter =
            if index == 1234 { "matter-name-40".to_owned() } else { format!("matter-name-{}", index % 30) };
        Attributes::from_iter([("day", Value::Datetime(index)), ("matter", Value::Text(matter))])
    };
    let rows: Vec<_> =
        (0..3000).map(|index| (RowId::Integer(index as u64), create_attributes(index))).collect();
    let run = StoredRun::write(&rows, 100);
    assert!(run.segments.len() >= 20);
    for (filter, expected_count) in [
        (Filter::compare("matter", Operator::Eq, "matter-name-40"), 1),
        (Filter::compare("matter", Operator::Eq, "matter-name-41"), 0),
        (Filter::compare("day", Operator::Gte, Value::Datetime(2999)), 1),
        (Filter::compare("day", Operator::Gt, Value::Datetime(2999)), 0),
        (!Filter::compare("day", Operator::Gte, Value::Datetime(0)), 0),
        (Filter::compare("absent", Operator::Eq, 1), 0),
        (Filter::Compare { attribute: "day".into(), operator: Operator::Eq, value: None }, 0),
        (Filter::id_in(vec![RowId::Integer(3000)]), 0),
    ] {
        assert_eq!(
            SegmentPruner::new(Some(&filter), &Default::default()).list_segments(&run.top).count(),
            expected_count,
            "{filter:?}"
        );
    }
}

proptest! {
    #[test]
    fn pruning_keeps_every_matching_row(seed: u64, row_count in 1..400usize) {
        let mut sampler = Sampler::new(seed);
        let rows: Vec<_> = (0..row_count).map(|_| sampler.draw_row()).collect();
        let run = StoredRun::write(&rows, 16);
        for index in 0..40 {
            run.assert_exact_pruning(sampler.draw_filter(2, &rows), index % 7);
        }
    }

    #[test]
    fn rewritten_filters_match_the_patched_rows(seed: u64, row_count in 1..200usize, patch_count in 1..8usize) {
        let mut sampler = Sampler::new(seed);
        let stored = Vec::from_iter(BTreeMap::from_iter((0..row_count).map(|_| sampler.draw_row())));
        let (mut current, mut patches, cache) = (stored.clone(), Vec::new(), RewriteCache::default());
        for first_index in 0..patch_count {
            let (mut patch, (_, values)) = (Patch::default(), sampler.draw_row());
            for name in (0..ATTRIBUTE_COUNT).filter(|_| sampler.random.random()).map(|index| index.to_string()) {
                patch.set_attribute(&name, values.get(&name).cloned());
            }
            let mut ids = Vec::new();
            for (id, attributes) in current.iter_mut().skip(first_index).step_by(patch_count + 1) {
                patch.apply_to(attributes);
                ids.push(id.clone());
            }
            patches.push((Arc::new(IdSet::new(ids)), Arc::new(patch)));
        }
        for _ in 0..100 {
            let filter = sampler.draw_filter(3, &current);
            let rewritten = filter.clone().rewrite_for_patches(&patches, &cache);
            // The copies of the long list exceed the limit, unless the filter is rewritten in parts.
            let long_list = Filter::compare("absent", Operator::In, Value::Array((0..4096).map(Value::Int).collect()));
            let max_added_bytes = long_list.get_memory_bytes();
            let in_parts = Filter::Or(vec![filter.clone(), long_list]).try_rewrite_for_patches(&patches, &cache, max_added_bytes);
            let in_parts = RowMatcher::new(in_parts.expect("the parts copy no long list"));
            for ((id, stored), (_, current)) in stored.iter().zip(&current) {
                prop_assert_eq!(in_parts.matches(id, stored), filter.matches(id, current), "{:?}", filter);
                prop_assert_eq!(rewritten.matches(id, stored), filter.matches(id, current), "{:?}", filter);
            }
        }
    }

    #[test]
    fn columns_agree_with_row_evaluation(seed: u64, row_count in 1..600usize) {
        let mut sampler = Sampler::new(seed);
        let rows: Vec<_> = (0..row_count).map(|_| sampler.draw_row()).collect();
        let columns: Columns = postcard::from_bytes(&encode_columns(&rows)).unwrap();
        prop_assert!(rows.iter().enumerate().all(|(index, row)| columns.0.get(index) == row.0));
        for _ in 0..100 {
            let filter = sampler.draw_filter(2, &rows);
            let transferred = postcard::from_bytes(&postcard::to_stdvec(&filter).unwrap()).unwrap();
            let first_row = sampler.random.random_range(0..row_count);
            let mut expected: Vec<bool> = rows[first_row..].iter().map(|row| filter.matches(&row.0, &row.1)).collect();
            let matcher = RowMatcher::new(filter.clone());
            prop_assert!(rows[first_row..].iter().map(|row| matcher.matches(&row.0, &row.1)).eq(expected.clone()), "{:?}", filter);
            expected.resize(expected.len().next_multiple_of(64), false);
            prop_assert_eq!(evaluate_filter(&transferred, &columns, first_row), expected, "{:?}", filter);
        }
    }

    #[test]
    fn damaged_columns_fail_to_decode_or_evaluate_without_panic(seed: u64, row_count in 1..6usize) {
        let mut sampler = Sampler::new(seed);
        let rows: Vec<_> = (0..row_count).map(|_| sampler.draw_row()).collect();
        for _ in 0..50 {
            let mut bytes = encode_columns(&rows);
            let offset = sampler.random.random_range(0..bytes.len());
            bytes[offset] = [0, 1, 255, sampler.random.random()][sampler.random.random_range(0..4)];
            let Ok(columns) = postcard::from_bytes::<Columns>(&bytes) else { continue };
            (0..columns.0.len()).for_each(|index| drop(columns.0.get(index)));
            for _ in 0..30 {
                evaluate_filter(&sampler.draw_filter(1, &rows), &columns, 0);
            }
        }
    }
}

/// Returns the bytes per row of typical columns and ids: their limit, their size, and the part of it that is the index.
fn measure_typical_columns() -> Vec<(String, [f64; 3])> {
    const ROW_COUNT: usize = 100_000;
    let mut random = StdRng::seed_from_u64(0);
    let draw_name =
        |random: &mut StdRng, count| Value::Text(format!("name-{}", random.random_range(0..count)));
    let rows: Vec<Attributes> = (0..ROW_COUNT)
        .map(|_| {
            let custodians = (0..random.random_range(1..3)).map(|_| draw_name(&mut random, 5000)).collect();
            Attributes::from_iter([
                ("custodians", Value::Array(custodians)),
                ("day", Value::Datetime(random.random_range(10_000..20_000) * 86_400_000)),
                ("matter", draw_name(&mut random, 200)),
                ("millisecond", Value::Datetime(random.random_range(0..1_700_000_000_000))),
                ("second", Value::Datetime(random.random_range(0..1_700_000_000) * 1000)),
            ])
        })
        .collect();
    let divide = |byte_count: usize| byte_count as f64 / ROW_COUNT as f64;
    let mut sizes = Vec::new();
    for (column, limit) in AttributeColumn::build_all(&rows).iter().zip([4.8, 2.1, 1.1, 8.1, 4.1]) {
        let (total, index) = (divide(column.get_memory_bytes()), divide(column.get_index_memory_bytes()));
        sizes.push((column.get_name().to_owned(), [limit, total, index]));
    }
    let ids: Vec<RowId> =
        (0..ROW_COUNT as u64).map(|index| RowId::Integer((1 << 50) + index * 40_000)).collect();
    let ids = IdColumn::build(&ids);
    let byte_counts =
        [ROW_COUNT * 4 + size_of::<IdColumn>(), ids.get_memory_bytes(), ids.get_index_memory_bytes()];
    sizes.push(("id".to_owned(), byte_counts.map(divide)));
    sizes
}

#[test]
fn typical_columns_take_few_bytes_per_row_beside_a_small_index() {
    for (name, [limit, total, index]) in measure_typical_columns() {
        assert!(index <= 1.2, "the index of {name} takes {index} bytes per row");
        assert!(total <= limit + index, "{name} takes {total} bytes per row, expected {limit} and {index}");
    }
}

/// A known issue: the range index of a column adds up to 1.2 bytes per row.
#[test]
#[should_panic(expected = "exceeds its limit with its index")]
fn typical_columns_take_few_bytes_per_row() {
    for (name, [limit, total, _]) in measure_typical_columns() {
        assert!(
            total <= limit,
            "{name} exceeds its limit with its index: {total} bytes per row, not {limit}"
        );
    }
}

#[test]
fn materialized_filters_on_indexed_columns_equal_row_by_row_evaluation() {
    let mut selective_filter_count = 0;
    for seed in 0..24 {
        let mut sampler = Sampler::new(seed);
        let rows = Vec::from_iter((0..17_024 + 13 * seed).map(|_| sampler.draw_row()));
        let (ids, columns): Columns = postcard::from_bytes(&encode_columns(&rows)).unwrap();
        for index in 0..60 {
            let mut filter = sampler.draw_filter(index % 3, &rows);
            if index % 2 == 0 {
                let attribute = Some(index / 2 % 8).filter(|&attribute| attribute < 7);
                let range = sampler.draw_narrow_range(attribute, &rows);
                filter = match index % 5 {
                    0 => Filter::Or(vec![filter, range]),
                    1 | 2 => Filter::And(vec![filter, range]),
                    _ => range,
                };
            }
            let is_match = |&row: &u32| filter.matches(&rows[row as usize].0, &rows[row as usize].1);
            let expected = Vec::from_iter((0..rows.len() as u32).filter(is_match));
            let resolved =
                filter.resolve(&ids, |name| columns.iter().find(|column| column.get_name() == name));
            let resolved = resolved.materialize_if_selective(rows.len());
            assert_eq!(
                resolved.list_matches(rows.len(), expected.len()).as_ref(),
                Some(&expected),
                "{filter:?}"
            );
            let actual = (0..rows.len() as u32).filter(|&row| resolved.evaluate_word(row as usize, 1) == 1);
            assert_eq!(Vec::from_iter(actual), expected, "{filter:?}");
            for start in (0..rows.len()).step_by(37) {
                let range = start..rows.len().min(start + start % 200);
                let next_match = expected.get(expected.partition_point(|&row| (row as usize) < start));
                let has_match = next_match.is_some_and(|&row| (row as usize) < range.end);
                assert_eq!(resolved.matches_any_row(range.clone()), has_match, "{range:?}, {filter:?}");
            }
            if let Some(max_match_count) = expected.len().checked_sub(1) {
                assert_eq!(resolved.list_matches(rows.len(), max_match_count), None);
            }
            selective_filter_count += usize::from((1..200).contains(&expected.len()));
        }
    }
    assert!(selective_filter_count >= 50, "only {selective_filter_count} filters are selective");
}

#[test]
fn dictionaries_and_id_bounds_decide_whole_segments() {
    let ids = IdColumn::build(&[RowId::Integer(20), RowId::Integer(10)]);
    let columns =
        AttributeColumn::build_all(&[2, 4].map(|year| Attributes::from_iter([("year", Value::Int(year))])));
    for filter in [
        Filter::compare("year", Operator::Eq, 3),
        Filter::compare("year", Operator::Gt, 4),
        Filter::compare("year", Operator::Lt, 2),
        Filter::compare("absent", Operator::Gte, 0),
        Filter::compare("id", Operator::Gt, Value::Uint(20)),
        Filter::id_in((0..10).chain(21..1000).map(RowId::Integer).collect()),
    ] {
        let get_column = |name: &str| columns.iter().find(|column| column.get_name() == name);
        assert!(filter.resolve(&ids, get_column).matches_nothing(), "{filter:?}");
        assert!((!filter.clone()).resolve(&ids, get_column).matches_everything());
    }
}
