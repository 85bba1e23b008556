//! A run with an overlay answers every select as a run that was built from the patched rows does.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use pagevec_index::build::LayoutOptions;
use pagevec_index::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const ROW_COUNT: usize = 600;
/// No row has the last one before a patch.
const NAMES: [&str; 5] = ["level", "score", "title", "tags", "added"];

fn draw_value(random: &mut StdRng, name: &str) -> Option<Value> {
    let draw_text =
        |random: &mut StdRng| Value::from(format!("text-{:03}", random.random_range(0..40)).as_str());
    random.random_bool(0.8).then(|| match name {
        "score" => Value::Float(f64::from(random.random_range(-500..500)) / 4.0),
        "title" => draw_text(random),
        "tags" => Value::Array((0..random.random_range(0..4)).map(|_| draw_text(random)).collect()),
        _ => Value::Int(random.random_range(-3..4)),
    })
}

fn draw_filter(random: &mut StdRng, depth: u32) -> Filter {
    match random.random_range(0..if depth == 0 { 1 } else { 5 }) {
        1 => !draw_filter(random, depth - 1),
        2 => Filter::And(vec![draw_filter(random, depth - 1), draw_filter(random, depth - 1)]),
        3 => Filter::Or(vec![draw_filter(random, depth - 1), draw_filter(random, depth - 1)]),
        _ => {
            let name = NAMES[random.random_range(0..NAMES.len())];
            let value = draw_value(random, name);
            let operators = match &value {
                None => &[Operator::Eq, Operator::NotEq][..],
                Some(Value::Array(_)) => &[Operator::ContainsAny, Operator::NotContainsAny],
                Some(_) => {
                    &[Operator::Eq, Operator::NotEq, Operator::Lt, Operator::Lte, Operator::Gt, Operator::Gte]
                }
            };
            Filter::Compare {
                attribute: name.into(),
                operator: operators[random.random_range(0..operators.len())],
                value,
            }
        }
    }
}

fn list_modes() -> Vec<SelectMode> {
    let create_select = |names: &[&str], output| {
        SelectMode::Attributes(
            AttributeSelect::new(names.iter().map(|&name| name.into()).collect(), output).into(),
        )
    };
    let create_order = |is_descending, max_group_row_count| {
        AttributeOutput::FirstRows(RowOrder {
            is_descending,
            is_id_descending: Some(false),
            limit: 7,
            max_group_row_count,
        })
    };
    vec![
        SelectMode::Ids { limit: ROW_COUNT, uses_digests: false },
        create_select(&NAMES, AttributeOutput::AllRows),
        create_select(&["tags", "added"], AttributeOutput::GroupCounts { limit: 20 }),
        create_select(&["level", "title"], AttributeOutput::GroupCounts { limit: 1000 }),
        create_select(&["added", "title"], create_order(vec![true, false], None)),
        create_select(&["score", "level"], create_order(vec![true], Some(1))),
    ]
}

fn build_index(rows: &RowBatch, has_paged_keys: bool) -> MemoryIndex {
    let layout = LayoutOptions { segment_row_count: 200, group_row_count: 100, ..Default::default() };
    let mut options = RunOptions { layout, ..Default::default() };
    if has_paged_keys {
        options.max_inline_column_bytes = 0;
        options.key_pages = KeyPageOptions {
            max_id_bytes_per_row: 0,
            max_dictionary_bytes_per_row: 0,
            page_bytes: 16,
            ..Default::default()
        };
    }
    let mut index = MemoryIndex::new(Metric::EuclideanSquared, 2);
    index.add_run(rows, &[], &options).unwrap();
    index
}

/// Returns the reply without the locations of its rows.
fn select_rows(index: &MemoryIndex, overlay: &[Arc<SectionPage>], query: &SelectQuery) -> SelectReply {
    let load_segment = |segment_index| {
        let mut data = index.load_segment(0, segment_index, &None).unwrap();
        data.pages = overlay.to_vec();
        data.load_pages(query, |extent| index.get_bytes(extent)).unwrap();
        data
    };
    let segments =
        Vec::from_iter((0..index.get_view().get_runs()[0].get_segments().len() as u32).map(load_segment));
    let mut reply = execute_select(query, &segments).unwrap();
    for row in &mut reply.attributes.rows {
        row.position = 0;
        row.record = Extent::default();
    }
    reply.attributes.rows.sort_by(|left, right| left.id.cmp(&right.id));
    reply
}

#[test]
fn selects_and_records_agree_with_a_run_of_the_patched_rows() {
    for seed in 0..6 {
        let random = &mut StdRng::seed_from_u64(seed);
        let has_paged_keys = seed % 2 == 0;
        let mut rows = RowBatch::new(2);
        for number in 0..ROW_COUNT {
            let attributes =
                NAMES[..4].iter().filter_map(|&name| Some((name, draw_value(random, name)?))).collect();
            rows.push(
                format!("row-{number:04}").as_str().into(),
                &[random.random(), random.random()],
                attributes,
            );
        }
        let index = build_index(&rows, has_paged_keys);
        let mode = SelectMode::FirstById { limit: ROW_COUNT, descending: false };
        let matches = index.select(&SelectQuery { filter: None, mode }).unwrap().matches;
        let run_id = matches[0].run_id;
        let mut records = rows.attributes.clone();
        let mut overlay = Vec::new();
        for probability in [0.5, 0.1, 0.003] {
            let mut changes = Vec::new();
            for (found, attributes) in matches.iter().zip(&mut rows.attributes) {
                let mut patch = Patch::default();
                for name in NAMES {
                    if random.random_bool(probability) {
                        let value = draw_value(random, name);
                        changes.push((found.position, name, AttributeChange::encode_value(value.as_ref())));
                        patch.set_attribute(name, value);
                    }
                }
                patch.apply_to(attributes);
            }
            changes.sort();
            let unfilterable_names = BTreeSet::new();
            let removal = AttributeChange::encode_value(None);
            let mut writer = OverlayWriter::new(9, &unfilterable_names);
            // The page also removes these attributes from the neighboring runs.
            for other_id in run_id - 1..=run_id + 1 {
                for (position, name, value) in &changes {
                    let value_bytes = if other_id == run_id { value } else { &removal };
                    writer
                        .append_change(other_id, AttributeChange { position: *position, name, value_bytes });
                }
            }
            let (bytes, extents) = writer.finish_object().unwrap();
            let page = OverlayPage::decode(&extents[0], Bytes::from(bytes)).unwrap();
            let mut located_records =
                Vec::from_iter(matches.iter().map(|found| found.position).zip(&mut records));
            located_records.sort_by_key(|&(position, _)| position);
            page.patch_rows(run_id, &mut located_records).unwrap();
            assert_eq!(records, rows.attributes);
            overlay.push(Arc::new(SectionPage::Overlay(page.into())));
        }
        let expected_index = build_index(&rows, has_paged_keys);
        for mode in list_modes().into_iter().cycle().take(240) {
            let query = SelectQuery { filter: Some(draw_filter(random, 2)), mode };
            assert_eq!(
                select_rows(&index, &overlay, &query),
                select_rows(&expected_index, &[], &query),
                "{query:?}"
            );
        }
    }
}

#[test]
fn a_reply_above_its_byte_limit_has_only_its_size() {
    let mut rows = RowBatch::new(2);
    for number in 0..ROW_COUNT {
        let attributes =
            [("title", Value::from("x".repeat(1000).as_str())), ("level", Value::Int(number as i64))];
        let id = format!("row-{number:04}").as_str().into();
        rows.push(id, &[number as f32, 0.0], attributes.into_iter().collect());
    }
    let index = build_index(&rows, false);
    let order = RowOrder {
        is_descending: vec![false; 2],
        is_id_descending: Some(false),
        limit: 300,
        max_group_row_count: None,
    };
    for output in [
        AttributeOutput::GroupCounts { limit: 300 },
        AttributeOutput::FirstRows(order),
        AttributeOutput::AllRows,
    ] {
        let select_entries = |max_reply_bytes| {
            let attributes = vec!["title".into(), "level".into()];
            let select = AttributeSelect { attributes, output: output.clone(), max_reply_bytes };
            let query = SelectQuery { filter: None, mode: SelectMode::Attributes(select.into()) };
            select_rows(&index, &[], &query).attributes
        };
        let expected = select_entries(None);
        let byte_count = expected.get_memory_bytes();
        assert_eq!(select_entries(Some(byte_count)), expected);
        for max_bytes in [byte_count - 1, 20_000] {
            let reply = select_entries(Some(max_bytes));
            assert_eq!(reply.count_entries(), 0);
            let excess_bytes = reply.excess.unwrap().byte_count;
            assert!(
                (max_bytes + 1..2 * max_bytes + 2000).contains(&excess_bytes),
                "{output:?}: {excess_bytes}"
            );
        }
    }
}
