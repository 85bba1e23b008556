//! The memory of the pages of an order with a group limit.

use super::*;

#[tokio::test(start_paused = true)]
async fn later_pages_of_an_order_with_a_group_limit_need_no_more_memory() {
    let mut rows = create_scored_rows(6000);
    rows.iter_mut().zip(0..).for_each(|(row, number)| row.id = RowId::Integer(number));
    let archive = Archive::start(rows, |_| {}).await;
    let node = &archive.nodes[0];
    let requests = [ReadRequest::Lookup(LookupRequest {
        group_limit: Some(GroupLimit { attributes: vec!["score".to_owned()], max_row_count: 10_000 }),
        limit: 500,
        ..LookupRequest::default()
    })];
    let (mut cursor, mut page_bytes) = (None, Vec::new());
    for _ in 0..7 {
        let quota = ReadQuota::new(node.get_memory_pool().create_reservation(MemoryClass::Result));
        let batch = ReadBatch { requests: &requests, cursors: &[cursor], version: ReadVersion::Current };
        let outcome = node.execute_batch(&SCOPE, batch, &mut node.admit_query(&SCOPE).unwrap(), &quota).await;
        let Some(Continuation::Cursor(next)) = outcome.unwrap().continuations.remove(0) else {
            panic!("no cursor")
        };
        cursor = Some(next);
        page_bytes.push(quota.take_reservation(usize::MAX).unwrap().get_byte_count());
    }
    assert!(page_bytes[6] <= page_bytes[4], "{page_bytes:?}");
}
