//! Prints the size of typical columns and the time per row of typical filters, on one core.
//!
//! Run with `cargo run --release -p pagevec-index --example filter_throughput`.

use std::hint::black_box;
use std::time::Instant;

use pagevec_index::{AttributeColumn, Attributes, Filter, IdColumn, Operator, RowId, Uuid, Value};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const ROW_COUNT: usize = 262_144;
const SET_SIZE: usize = 1_000_000;
const REPEAT_COUNT: usize = 20;

fn time_filter(name: &str, filter: &Filter, ids: &IdColumn, columns: &[AttributeColumn]) {
    let mut mask = Vec::new();
    let mut seconds: Vec<f64> = (0..REPEAT_COUNT)
        .map(|_| {
            let start = Instant::now();
            let resolved =
                filter.resolve(ids, |name| columns.iter().find(|column| column.get_name() == name));
            resolved.evaluate(0..ROW_COUNT, black_box(&mut mask));
            start.elapsed().as_secs_f64()
        })
        .collect();
    let first_ms = seconds[0] * 1e3;
    seconds.sort_by(f64::total_cmp);
    let match_count: u32 = mask.iter().map(|word| word.count_ones()).sum();
    let best_ns = seconds[0] * 1e9 / ROW_COUNT as f64;
    println!("{name:<36} {best_ns:6.2} ns/row, first call {first_ms:7.2} ms, {match_count} matches");
}

fn main() {
    let mut random = StdRng::seed_from_u64(0);
    let format_name = |number: u32| Value::Text(format!("name-{number}"));
    let rows: Vec<Attributes> = (0..ROW_COUNT)
        .map(|_| {
            let custodians =
                (0..random.random_range(1..3)).map(|_| format_name(random.random_range(0..5000)));
            Attributes::from_iter([
                ("custodians", Value::Array(custodians.collect::<Vec<_>>())),
                ("date", Value::Datetime(random.random_range(0..1_700_000_000) * 1000)),
                ("matter", format_name(random.random_range(0..1000))),
            ])
        })
        .collect();
    let start = Instant::now();
    let columns = AttributeColumn::build_all(&rows);
    println!("building the columns: {:.0} ns/row", start.elapsed().as_nanos() as f64 / ROW_COUNT as f64);
    for column in &columns {
        println!(
            "{:<36} {:6.2} B/row",
            column.get_name(),
            column.get_memory_bytes() as f64 / ROW_COUNT as f64
        );
    }

    let ids = IdColumn::build(&(0..ROW_COUNT as u64).map(RowId::Integer).collect::<Vec<_>>());
    let list_names = |count| Value::Array((0..count).map(format_name).collect());
    let matter = Filter::compare("matter", Operator::Eq, format_name(7));
    let date = Filter::compare("date", Operator::Lt, Value::Datetime(850_000_000_000));
    for (name, filter) in [
        ("matter Eq", matter.clone()),
        ("matter In 100", Filter::compare("matter", Operator::In, list_names(100))),
        ("date Lt", date.clone()),
        ("matter Eq and date Lt", Filter::And(vec![matter, date])),
        ("custodians Contains", Filter::compare("custodians", Operator::Contains, format_name(7))),
        ("custodians ContainsAny 500", Filter::compare("custodians", Operator::ContainsAny, list_names(500))),
    ] {
        time_filter(name, &filter, &ids, &columns);
    }

    type IdFactory = fn(u32) -> RowId;
    let id_kinds: [(&str, IdFactory); 4] = [
        ("dense integer", |number| RowId::Integer(u64::from(number) % 50_000_000)),
        ("sparse integer", |number| RowId::Integer(number.into())),
        ("uuid", |number| RowId::Uuid(Uuid::from_u64_pair(number.into(), 7))),
        ("string", |number| RowId::Text(format!("document-{number}"))),
    ];
    for (kind, create_id) in id_kinds {
        let mut draw_ids = |count| (0..count).map(|_| create_id(random.random())).collect::<Vec<_>>();
        let ids = IdColumn::build(&draw_ids(ROW_COUNT));
        for count in [1, 1000, SET_SIZE] {
            time_filter(&format!("{kind} id In {count}"), &Filter::id_in(draw_ids(count)), &ids, &[]);
        }
    }
}
