//! Work whose memory must not grow with the size of the data, or with the number of namespaces.

use std::time::Duration;

use futures::future::join_all;
use pagevec_error::ErrorCode;
use pagevec_index::{Attributes, Condition, Filter, RowId, SchemaUpdate, SearchRequest, Value, WriteRequest};
use pagevec_node::{
    GroupCountRequest, GroupKey, LookupRequest, NodeConfig, ReadQuota, ReadRequest, ReadResult, Role,
    RowSelection, Scope, SortKey,
};
use serde_json::json;
use tokio::time::sleep;

use crate::full_logs::{Deployment, MEMORY_BYTES};
use crate::workload::generate_rows;

const DIMENSION: usize = 8;

/// Returns the output of `work`, and the maximum of `measure_bytes` until then.
async fn measure_peak_bytes<T>(
    work: impl Future<Output = T>,
    measure_bytes: impl Fn() -> usize,
) -> (T, usize) {
    let mut peak_bytes = 0;
    let sample_bytes = async {
        loop {
            peak_bytes = peak_bytes.max(measure_bytes());
            sleep(Duration::from_millis(5)).await;
        }
    };
    let output = tokio::select! {
        biased;
        output = work => output,
        () = sample_bytes => unreachable!(),
    };
    (output, peak_bytes)
}

#[tokio::test(start_paused = true)]
async fn queries_on_long_strings_load_the_pages_of_a_log_in_batches() {
    check_queries_on_long_strings(false).await;
}

#[tokio::test(start_paused = true)]
async fn queries_on_long_strings_load_the_pages_of_segments_in_batches() {
    check_queries_on_long_strings(true).await;
}

/// Each query form needs nearly all pages of one column.
async fn check_queries_on_long_strings(is_indexed: bool) {
    const ROW_COUNT: u64 = 2400;
    const OBJECT_ROW_COUNT: u64 = 100;
    const STRING_BYTES: usize = 4000;
    const LIMIT: usize = 60;
    let get_rank = |id: u64| id * 7 % ROW_COUNT;
    let format_subject = |id: u64| format!("{:04}", get_rank(id)).repeat(STRING_BYTES / 4);
    let (deployment, scope) = (Deployment::new(), Scope::anonymous("documents"));
    let writer = deployment.start_node(1, Role::Query, 256 << 20).await;
    for start in (0..ROW_COUNT).step_by(OBJECT_ROW_COUNT as usize) {
        let mut upserts = generate_rows(start..start + OBJECT_ROW_COUNT, DIMENSION);
        let create_row = |id| Attributes::from_iter([("subject", Value::from(format_subject(id).as_str()))]);
        upserts.attributes = (start..start + OBJECT_ROW_COUNT).map(create_row).collect();
        writer.write(&scope, WriteRequest { upserts, ..WriteRequest::default() }).await.unwrap();
    }
    if is_indexed {
        let configure = |config: &mut NodeConfig| config.indexer.max_run_row_count = 2 * OBJECT_ROW_COUNT;
        let indexer = deployment.start_configured_node(2, Role::Indexer, 1 << 30, configure).await;
        while !writer.describe_namespace(&scope).await.unwrap().is_settled {
            sleep(Duration::from_secs(1)).await;
        }
        indexer.stop();
    }
    writer.stop();

    let subjects = Vec::from_iter((0..ROW_COUNT).step_by(4).map(format_subject));
    let filter = Filter::from_json(&json!(["subject", "In", subjects])).ok();
    let mut sorted_ids = Vec::from_iter(0..ROW_COUNT);
    sorted_ids.sort_by_key(|&id| get_rank(id));
    let vector = generate_rows(0..1, DIMENSION).vectors;
    let sort_keys = vec![SortKey { attribute: "subject".into(), is_descending: false }];
    let keys = vec![GroupKey { attribute: "subject".into(), is_per_element: false }];
    let requests = [
        ReadRequest::Count(filter.clone()),
        SearchRequest { filter, vector, top_k: ROW_COUNT as usize, ..SearchRequest::default() }.into(),
        ReadRequest::Lookup(LookupRequest { limit: LIMIT, sort_keys, ..LookupRequest::default() }),
        ReadRequest::GroupCounts(GroupCountRequest { filter: None, keys, limit: LIMIT }),
    ];
    for (seed, request) in (3..).zip(requests) {
        let configure = |config: &mut NodeConfig| config.segments.max_batch_bytes = 64 << 10;
        let node = deployment.start_configured_node(seed, Role::Query, 256 << 20, configure).await;
        // Its stopped predecessor expires.
        sleep(Duration::from_secs(60)).await;
        node.count(&scope, None).await.unwrap();
        let (requests, quota) = ([request], ReadQuota::default());
        let read = node.read_batch(&scope, &requests, &quota);
        let (outcome, peak_bytes) =
            measure_peak_bytes(read, || node.get_memory_pool().get_used_bytes()).await;
        match outcome.unwrap().results.remove(0) {
            ReadResult::Count(count) => assert_eq!(count, ROW_COUNT / 4),
            ReadResult::Hits(hits) => {
                let mut ids = Vec::from_iter(hits.into_iter().map(|hit| hit.id));
                ids.sort();
                assert_eq!(ids, Vec::from_iter((0..ROW_COUNT).step_by(4).map(RowId::Integer)));
            }
            ReadResult::Rows(rows) => {
                assert!(
                    rows.into_iter().map(|row| row.id).eq(sorted_ids[..LIMIT].iter().map(|&id| id.into()))
                )
            }
            ReadResult::Groups(groups) => {
                let create_group = |&id: &u64| (vec![Some(Value::from(format_subject(id).as_str()))], 1);
                let groups = groups.into_iter().map(|group| (group.values, group.row_count));
                assert!(groups.eq(sorted_ids[..LIMIT].iter().map(create_group)));
            }
        }
        let column_bytes = ROW_COUNT as usize * STRING_BYTES;
        assert!((1..column_bytes / 2).contains(&peak_bytes), "node {seed} has reserved {peak_bytes} bytes");
        assert_eq!(node.get_memory_pool().get_used_bytes(), 0);
        node.stop();
    }
}

#[tokio::test(start_paused = true)]
async fn indexer_holds_no_log_that_waits_for_its_flush_beyond_its_budget() {
    const NAMESPACE_COUNT: usize = 24;
    const WRITE_COUNT: u64 = 12;
    // Eight of these writes fill a log.
    const DELETE_COUNT: u64 = 4000;
    let deployment = Deployment::new();
    let node = deployment.start_node(1, Role::Query, 1 << 30).await;
    let indexer = deployment.start_node(2, Role::Indexer, MEMORY_BYTES).await;
    let scopes =
        Vec::from_iter((0..NAMESPACE_COUNT).map(|index| Scope::anonymous(&format!("matter-{index}"))));
    let write_namespace = async |scope: &Scope| {
        // Each later write deletes one of these rows.
        let upserts = generate_rows(0..WRITE_COUNT + 1, DIMENSION);
        node.write(scope, WriteRequest { upserts, ..WriteRequest::default() }).await.unwrap();
        // Every namespace has a term before its log is large.
        sleep(Duration::from_secs(15)).await;
        for index in 0..WRITE_COUNT {
            let deletes = (0..DELETE_COUNT).map(|offset| (100 * offset + index).into()).collect();
            let request = WriteRequest { deletes, ..WriteRequest::default() };
            while let Err(error) = node.write(scope, request.clone()).await {
                assert_eq!(error.code, ErrorCode::WriteBacklog);
                sleep(Duration::from_secs(1)).await;
            }
        }
        while !node.describe_namespace(scope).await.unwrap().is_settled {
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(node.count(scope, None).await.unwrap().count, 1);
    };
    let writes = join_all(scopes.iter().map(write_namespace));
    let (_, peak_bytes) = measure_peak_bytes(writes, || indexer.get_index_memory_bytes() as usize).await;
    // A third for the budget, and as much for each of the two permits of large logs.
    assert!(peak_bytes as u64 <= MEMORY_BYTES * 5 / 4, "the indexer has held {peak_bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn queried_logs_beyond_half_of_the_memory_close_no_other_namespace() {
    let deployment = Deployment::new();
    let node = deployment.start_node(1, Role::Query, MEMORY_BYTES).await;
    deployment.build_index(&node, 1000, DIMENSION).await;
    let count_assigned_segments = || node.get_health().assigned_segment_count;
    node.count(&Scope::anonymous("indexed"), None).await.unwrap();
    let (segment_count, mut scopes) = (count_assigned_segments(), Vec::new());
    assert!(segment_count > 0);
    while node.get_index_memory_bytes() < MEMORY_BYTES * 5 / 8 {
        let scope = Scope::anonymous(&format!("matter-{}", scopes.len()));
        let (upserts, deletes) = (generate_rows(0..1, DIMENSION), (1..8000).map(RowId::Integer).collect());
        node.write(&scope, WriteRequest { upserts, deletes, ..WriteRequest::default() }).await.unwrap();
        node.count(&scope, None).await.unwrap();
        scopes.push(scope);
        assert!(scopes.len() < 20, "the logs are not retained");
    }
    for _ in 0..40 {
        for count in join_all(scopes.iter().map(|scope| node.count(scope, None))).await {
            assert_eq!(count.unwrap().count, 1);
        }
        sleep(Duration::from_secs(1)).await;
        assert_eq!(count_assigned_segments(), segment_count);
    }
    sleep(Duration::from_secs(40)).await;
    assert!(node.get_index_memory_bytes() <= MEMORY_BYTES * 9 / 16, "the idle logs are not released");
    assert_eq!(count_assigned_segments(), segment_count);
    assert_eq!(node.get_health().missing_segment_count, 0);
}

#[tokio::test(start_paused = true)]
async fn patterns_of_writes_and_exports_are_reserved_until_they_are_dropped() {
    let (deployment, scope) = (Deployment::new(), Scope::anonymous("documents"));
    let node = deployment.start_node(1, Role::Query, 256 << 20).await;
    let mut upserts = generate_rows(0..3, DIMENSION);
    let texts = ["a", "b", "c"].map(|letter| letter.repeat(12));
    upserts.attributes =
        texts.iter().map(|text| Attributes::from_iter([("text", Value::from(text.as_str()))])).collect();
    let schema = SchemaUpdate::from_json(&json!({"text": {"type": "string", "regex": true}})).unwrap();
    node.write(&scope, WriteRequest { upserts, schema, ..WriteRequest::default() }).await.unwrap();
    let create_filter =
        |letter| Filter::from_json(&json!(["text", "Regex", format!(r"{letter}\w{{11}}")])).unwrap();
    let pattern_bytes = create_filter("a").detach_patterns()[0].compile_pattern();
    assert!(pattern_bytes > 512 << 10, "{pattern_bytes}");
    let get_used_bytes = || node.get_memory_pool().get_used_bytes();

    let mut request = WriteRequest { delete_filter: Some(create_filter("a")), ..WriteRequest::default() };
    (request.deletes, request.conditions.delete) =
        (vec![1.into(), 2.into()], Some(Condition::Filter(create_filter("b"))));
    let (outcome, peak_bytes) = measure_peak_bytes(node.write(&scope, request), get_used_bytes).await;
    assert_eq!(outcome.unwrap().deleted_count, 2);
    assert!(peak_bytes >= 2 * pattern_bytes, "the write has reserved {peak_bytes} bytes");
    assert_eq!(get_used_bytes(), 0);

    let job_id = node.begin_export(&scope).await.unwrap().job_id;
    let selection = RowSelection { filter: Some(create_filter("c")), ..RowSelection::default() };
    let description = node.get_export_service().describe_selection("documents", job_id, &selection).await;
    assert_eq!(description.unwrap().target.part_count, 1);
    assert!(get_used_bytes() >= pattern_bytes, "the export has reserved {} bytes", get_used_bytes());
}
