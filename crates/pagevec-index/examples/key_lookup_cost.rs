//! Measures one shard of the id index of 4 billion rows: its memory, and the time and false positives of a lookup.

#[path = "support/clock.rs"]
mod clock;

use clock::read_cpu_ns;
use pagevec_index::{Extent, KeyPage, KeyShard, KeyTable};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const RUN_COUNT: u128 = 4000;
const SHARD: KeyShard = KeyShard { bit_count: 6, index: 0 };
/// A run of a million rows has this many entries in one shard, and this many key blocks.
const ENTRY_COUNT: u64 = 1_000_000 >> SHARD.bit_count;
const BLOCK_COUNT: u32 = 253;
const LOOKUP_COUNT: usize = 10_000;

fn draw_hash(random: &mut StdRng) -> u64 {
    random.random::<u64>() >> SHARD.bit_count
}

fn draw_page(random: &mut StdRng, artifact_id: u128) -> (KeyPage, Vec<u64>) {
    let draw_entry = |index| draw_hash(random) >> 20 << 20 | (index % u64::from(BLOCK_COUNT));
    let mut entries: Vec<_> = (0..ENTRY_COUNT).map(draw_entry).collect();
    entries.sort_unstable();
    let extent = Extent { artifact_id, ..Extent::default() };
    (KeyPage { extent, block_count: BLOCK_COUNT, estimated_entry_count: ENTRY_COUNT }, entries)
}

fn main() {
    let mut random = StdRng::seed_from_u64(0);
    println!("tables, bytes per id, build seconds, ns per lookup, false positives per lookup");
    for table_count in [RUN_COUNT, 25, 8] {
        let (mut tables, mut build_ns) = (Vec::new(), 0);
        for _ in 0..table_count {
            let pages: Vec<_> = (0..RUN_COUNT / table_count).map(|id| draw_page(&mut random, id)).collect();
            let start_ns = read_cpu_ns();
            tables.push(KeyTable::build(SHARD, &pages));
            build_ns += read_cpu_ns() - start_ns;
        }
        let start_ns = read_cpu_ns();
        let hashes = (0..LOOKUP_COUNT).map(|_| draw_hash(&mut random));
        let match_count =
            hashes.flat_map(|hash| tables.iter().flat_map(move |table| table.find_blocks(hash))).count();
        let lookup_ns = (read_cpu_ns() - start_ns) / LOOKUP_COUNT as u64;
        let memory_bytes: u64 = tables.iter().map(KeyTable::get_memory_bytes).sum();
        println!(
            "{table_count}, {:.2}, {:.2}, {lookup_ns}, {:.4}",
            memory_bytes as f64 / (RUN_COUNT as f64 * ENTRY_COUNT as f64),
            build_ns as f64 / 1e9,
            match_count as f64 / LOOKUP_COUNT as f64
        );
    }
}
