//! Repeated steps of imports and exports, and the preconditions of an import.

use pagevec_index::{AttributeSchema, Metric, ScalarType, SchemaUpdate, Value};
use pagevec_node::{CommitImportRequest, ImportRequest, ImportStatus};
use pagevec_serving::state::{ConflictPolicy, Head, JobKind};

use super::*;

/// Starts a deployment that builds nothing until [`start_indexer`].
async fn start_without_indexer() -> Deployment {
    Deployment::start_with_config(|config| config.cluster.role = Role::Query).await
}

async fn start_indexer(deployment: &mut Deployment) {
    deployment.configure = |_| {};
    deployment.replace_node().await;
    deployment.node.count(&SCOPE, None).await.ok();
    sleep(MAINTENANCE_DURATION).await;
}

fn create_rows(ids: Range<u64>, name: &str, value: Value) -> RowBatch {
    let mut rows = create_upsert(ids, 1.0).upserts;
    rows.attributes.fill(Attributes::from_iter([(name, value)]));
    rows
}

async fn upload_import(node: &Node, declaration: SchemaUpdate, parts: &[RowBatch]) -> u64 {
    let job_id = node.begin_import(&SCOPE, declaration, None).await.unwrap();
    for (index, rows) in (0..).zip(parts) {
        node.put_import_part(&SCOPE, job_id, index, rows.clone()).await.unwrap();
    }
    job_id
}

/// Commits an import, with the confirmation that the refusal of a repetition names.
async fn commit_confirmed_import(node: &Node, job_id: u64, part_count: u32, on_conflict: ConflictPolicy) {
    let Err(error) = node.commit_import(&SCOPE, job_id, part_count, on_conflict).await else { return };
    assert_eq!(error.code, ErrorCode::RepeatedImport, "{error}");
    let reimport_after = error.message.rsplit(' ').next().unwrap().parse().ok();
    let request = CommitImportRequest { part_count, on_conflict, reimport_after, ..Default::default() };
    node.get_import_service().commit_import(NAME, job_id, request, None).await.unwrap();
}

async fn delete_by_filter(node: &Node, filter: Filter) -> Result<(), ErrorCode> {
    let request = WriteRequest { delete_filter: Some(filter), ..WriteRequest::default() };
    node.write(&SCOPE, request).await.map(drop).map_err(|error| error.code)
}

#[tokio::test(start_paused = true)]
async fn concurrent_requests_with_one_resume_key_open_one_import() {
    let deployment = Deployment::start().await;
    let results =
        join_all((0..3).map(|_| deployment.node.begin_import(&SCOPE, SchemaUpdate::default(), Some(7))))
            .await;
    assert_eq!(results, vec![Ok(1); 3]);
}

#[tokio::test(start_paused = true)]
async fn a_second_commit_succeeds_only_with_equal_parameters() {
    let deployment = Deployment::start().await;
    let node = &deployment.node;
    let job_id = upload_import(node, SchemaUpdate::default(), &[create_upsert(0..5, 1.0).upserts]).await;
    for _ in 0..2 {
        let commits =
            join_all((0..2).map(|_| node.commit_import(&SCOPE, job_id, 1, ConflictPolicy::Replace)));
        assert_eq!(commits.await, [Ok(()), Ok(())]);
        for (part_count, policy) in [(2, ConflictPolicy::Replace), (1, ConflictPolicy::Fail)] {
            assert_eq!(
                node.commit_import(&SCOPE, job_id, part_count, policy).await.unwrap_err().code,
                ErrorCode::Conflict
            );
        }
        sleep(MAINTENANCE_DURATION).await;
        assert_eq!(deployment.count_rows().await, 5);
    }
}

#[tokio::test(start_paused = true)]
async fn an_import_cannot_declare_an_attribute_filterable_after_a_concurrent_update() {
    let deployment = Deployment::start().await;
    let mut update = create_upsert(0..1, 1.0);
    update
        .schema
        .attributes
        .insert("matter".into(), AttributeSchema { filterable: false, ..ScalarType::Text.into() });
    let request = ImportRequest { filterable_names: vec!["matter".into()], ..ImportRequest::default() };
    let (write, import) = futures::join!(
        deployment.node.write(&SCOPE, update),
        deployment.node.get_import_service().begin_import(NAME, request, None)
    );
    assert_eq!((write.is_ok(), import.unwrap_err().code), (true, ErrorCode::InvalidInput));
}

#[tokio::test(start_paused = true)]
async fn only_the_rows_at_its_commit_conflict_with_an_import() {
    let (upsert, delete) = (create_upsert(0..1, 2.0), create_delete(0));
    let filter_delete =
        WriteRequest { delete_filter: Some(Filter::id_in(vec![0.into()])), ..WriteRequest::default() };
    for later_write in [&upsert, &delete, &filter_delete] {
        for (has_conflict, is_indexed) in [(true, true), (true, false), (false, true), (false, false)] {
            let mut deployment = start_without_indexer().await;
            deployment.node.write(&SCOPE, create_upsert(0..1, 3.0)).await.unwrap();
            if is_indexed {
                start_indexer(&mut deployment).await;
            }
            let node = deployment.node.clone();
            let job_id =
                upload_import(&node, SchemaUpdate::default(), &[create_upsert(0..5, 1.0).upserts]).await;
            // The check waits for the flush of this entry, which includes `later_write`.
            node.write(&SCOPE, create_delete(u64::from(has_conflict))).await.unwrap();
            node.commit_import(&SCOPE, job_id, 1, ConflictPolicy::Fail).await.unwrap();
            node.write(&SCOPE, later_write.clone()).await.unwrap();
            start_indexer(&mut deployment).await;
            let status = deployment.node.get_import(&SCOPE, job_id).await;
            let is_done = status.map(|status| matches!(status, ImportStatus::Done { .. }));
            let expected = if has_conflict { Err(ErrorCode::InvalidInput) } else { Ok(true) };
            assert_eq!(is_done.map_err(|error| error.code), expected, "{is_indexed}, {later_write:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_first_import_leaves_no_schema() {
    for has_other_row in [false, true] {
        let mut deployment = start_without_indexer().await;
        let node = &deployment.node;
        let declaration = SchemaUpdate { metric: Some(Metric::EuclideanSquared), ..SchemaUpdate::default() };
        let job_id = upload_import(node, declaration, &[create_rows(0..5, "year", Value::Int(1))]).await;
        node.commit_import(&SCOPE, job_id, 1, ConflictPolicy::Replace).await.unwrap();
        node.write(&SCOPE, if has_other_row { create_upsert(9..10, 1.0) } else { create_delete(9) })
            .await
            .unwrap();
        assert!(node.describe_namespace(&SCOPE).await.unwrap().schema.attributes.is_empty());
        node.cancel_job(&SCOPE, job_id).await.unwrap();
        start_indexer(&mut deployment).await;
        let description = deployment.node.describe_namespace(&SCOPE).await.map_err(|error| error.code);
        let expected = if has_other_row { Ok((1, 0)) } else { Err(ErrorCode::NamespaceNotFound) };
        assert_eq!(
            description.map(|found| (found.approximate_row_count, found.schema.attributes.len())),
            expected
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_open_import_keeps_only_the_discarded_options_that_its_rows_need() {
    let deployment = Deployment::start().await;
    let (node, service) = (&deployment.node, deployment.node.get_retention_service());
    node.write(
        &SCOPE,
        WriteRequest { upserts: create_rows(0..3, "matter", "m7".into()), ..WriteRequest::default() },
    )
    .await
    .unwrap();
    service.create_snapshot(NAME, "before", None).await.unwrap();
    let mut update = WriteRequest::default();
    let unfilterable = AttributeSchema { filterable: false, ..ScalarType::Text.into() };
    update.schema.attributes = ["matter", "text", "unused"].map(|name| (name.into(), unfilterable)).into();
    node.write(&SCOPE, update).await.unwrap();
    let parts = [
        create_rows(3..5, "matter", "m7".into()),
        create_rows(5..6, "text", "x".repeat(5000).as_str().into()),
    ];
    let job_id = upload_import(node, SchemaUpdate::default(), &parts).await;
    service.restore_snapshot(NAME, "before", None).await.unwrap();
    node.commit_import(&SCOPE, job_id, 2, ConflictPolicy::Replace).await.unwrap();
    sleep(MAINTENANCE_DURATION).await;
    let attributes = node.describe_namespace(&SCOPE).await.unwrap().schema.attributes;
    let options =
        Vec::from_iter(attributes.iter().map(|(name, attribute)| (name.as_str(), attribute.filterable)));
    assert_eq!(options, [("matter", true), ("text", false)]);
    assert_eq!(
        node.count(&SCOPE, Some(Filter::compare("matter", Operator::Eq, "m7"))).await.unwrap().count,
        5
    );
}

#[tokio::test(start_paused = true)]
async fn a_range_delete_waits_only_if_it_can_match_an_imported_row_without_its_attribute() {
    let compare = |operator, year: Option<i64>| Filter::Compare {
        attribute: "year".into(),
        operator,
        value: year.map(Value::Int),
    };
    let is_old = compare(Operator::Lt, Some(2000));
    for (filter, undated_count, expected) in [
        (is_old.clone(), 0, Ok(2)),
        (is_old.clone(), 4, Err(ErrorCode::WriteBacklog)),
        (!compare(Operator::Gte, Some(2000)), 4, Err(ErrorCode::WriteBacklog)),
        (Filter::And(vec![is_old.clone(), compare(Operator::NotEq, None)]), 4, Ok(6)),
        (Filter::And(vec![is_old.clone(), compare(Operator::Gt, Some(0))]), 4, Ok(6)),
        (Filter::Or(vec![is_old.clone(), compare(Operator::Eq, None)]), 4, Ok(2)),
    ] {
        let mut deployment = start_without_indexer().await;
        let parts = [
            create_rows(0..1, "year", Value::Int(1990)),
            create_upsert(10..10 + undated_count, 1.0).upserts,
            create_rows(1..3, "year", Value::Int(2020)),
        ];
        let job_id = upload_import(&deployment.node, SchemaUpdate::default(), &parts).await;
        deployment.node.commit_import(&SCOPE, job_id, 3, ConflictPolicy::Replace).await.unwrap();
        let result = delete_by_filter(&deployment.node, filter.clone()).await;
        start_indexer(&mut deployment).await;
        let row_count = deployment.count_rows().await;
        assert_eq!(result.map(|()| row_count), expected, "{filter:?}");
        if result.is_err() {
            assert_eq!(
                (row_count, delete_by_filter(&deployment.node, filter).await),
                (7, Err(ErrorCode::InvalidInput))
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_part_adds_no_attribute() {
    let deployment = Deployment::start().await;
    let node = &deployment.node;
    let job_id = upload_import(node, SchemaUpdate::default(), &[create_upsert(0..5, 1.0).upserts]).await;
    let result = node.put_import_part(&SCOPE, job_id, 0, create_rows(5..9, "year", Value::Int(1))).await;
    assert_eq!(result.unwrap_err().code, ErrorCode::PartMismatch);
    node.commit_import(&SCOPE, job_id, 1, ConflictPolicy::Replace).await.unwrap();
    sleep(MAINTENANCE_DURATION).await;
    let description = node.describe_namespace(&SCOPE).await.unwrap();
    assert_eq!((description.approximate_row_count, description.schema.attributes.len()), (5, 0));
}

#[tokio::test(start_paused = true)]
async fn a_long_string_is_valid_after_the_commit_of_an_import_that_declares_it_unfilterable() {
    let create_write = |id, length| WriteRequest {
        upserts: create_rows(id..id + 1, "text", "x".repeat(length).as_str().into()),
        ..WriteRequest::default()
    };
    for (has_filterable_row, expected) in [(false, Ok(())), (true, Err(ErrorCode::WriteBacklog))] {
        let mut deployment = start_without_indexer().await;
        let node = &deployment.node;
        let unfilterable = AttributeSchema { filterable: false, ..ScalarType::Text.into() };
        let declaration =
            SchemaUpdate { attributes: [("text".into(), unfilterable)].into(), ..SchemaUpdate::default() };
        for (id, declaration) in (0..).zip([declaration, SchemaUpdate::default()]) {
            let job_id = upload_import(node, declaration, &[create_write(id, 5000).upserts]).await;
            node.commit_import(&SCOPE, job_id, 1, ConflictPolicy::Replace).await.unwrap();
        }
        if has_filterable_row {
            node.write(&SCOPE, create_write(2, 5)).await.unwrap();
        }
        let result = node.write(&SCOPE, create_write(2, 5000)).await;
        assert_eq!(result.map(drop).map_err(|error| error.code), expected);
        start_indexer(&mut deployment).await;
        deployment.node.write(&SCOPE, create_write(3, 5000)).await.unwrap();
        assert_eq!(deployment.count_rows().await, 4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_part_is_conformed_to_the_types_that_a_concurrent_part_has_fixed() {
    for (value, expected) in [(Value::Int(2), Ok(())), ("two".into(), Err(ErrorCode::InvalidInput))] {
        let deployment = Deployment::start().await;
        let node = &deployment.node;
        let job_id = upload_import(node, SchemaUpdate::default(), &[]).await;
        deployment.bucket.config_mut(|config| config.wait_put_per_call = Duration::from_millis(50));
        let put_part = async |index: u32, value| {
            let id = u64::from(index);
            sleep(Duration::from_millis(10 * id)).await;
            let result =
                node.put_import_part(&SCOPE, job_id, index, create_rows(id..id + 1, "score", value)).await;
            result.map_err(|error| error.code)
        };
        assert_eq!(futures::join!(put_part(0, Value::Float(1.5)), put_part(1, value)), (Ok(()), expected));
        assert_eq!(put_part(1, Value::Int(2)).await, Ok(()));
        assert_eq!(put_part(1, Value::Int(3)).await, Err(ErrorCode::PartMismatch));
        node.commit_import(&SCOPE, job_id, 2, ConflictPolicy::Replace).await.unwrap();
        sleep(MAINTENANCE_DURATION).await;
        let filter = Filter::compare("score", Operator::Eq, Value::Float(2.0));
        assert_eq!(node.count(&SCOPE, Some(filter)).await.unwrap().count, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_delete_before_its_commit_ends_the_conflict_of_an_import_with_an_earlier_one() {
    let create_filter_delete = |id: u64| WriteRequest {
        delete_filter: Some(Filter::id_in(vec![id.into()])),
        ..WriteRequest::default()
    };
    for (earlier_write, has_conflict) in [
        (create_delete(0), true),
        (create_filter_delete(0), true),
        (create_upsert(1..2, 3.0), true),
        (create_delete(1), false),
        (create_filter_delete(1), false),
    ] {
        for later_write in [create_delete(1), create_filter_delete(1), create_upsert(1..2, 3.0)] {
            let mut deployment = start_without_indexer().await;
            let (node, mut job_id) = (&deployment.node, 0);
            for (ids, policy, write) in
                [(0..2, ConflictPolicy::Replace, &earlier_write), (1..3, ConflictPolicy::Fail, &later_write)]
            {
                job_id =
                    upload_import(node, SchemaUpdate::default(), &[create_upsert(ids, 1.0).upserts]).await;
                node.commit_import(&SCOPE, job_id, 1, policy).await.unwrap();
                node.write(&SCOPE, write.clone()).await.unwrap();
            }
            start_indexer(&mut deployment).await;
            let status = deployment.node.get_import(&SCOPE, job_id).await.map_err(|error| error.code);
            let expected = if has_conflict { Err(ErrorCode::InvalidInput) } else { Ok(true) };
            let is_done = status.map(|status| matches!(status, ImportStatus::Done { .. }));
            assert_eq!(is_done, expected, "{earlier_write:?}, {later_write:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_key_of_a_resumed_import_repeats_its_id_after_the_import_has_ended() {
    let deployment = Deployment::start().await;
    let (service, identity) =
        (deployment.node.get_import_service(), Some(deployment.create_identity(Some(6), 1, false)));
    let request = ImportRequest { resume_key: Some(7), ..ImportRequest::default() };
    let job_id = service.begin_import(NAME, request.clone(), None).await.unwrap();
    assert_eq!(service.begin_import(NAME, request.clone(), identity).await, Ok(job_id));
    deployment.node.cancel_job(&SCOPE, job_id).await.unwrap();
    assert_eq!(service.begin_import(NAME, request, identity).await, Ok(job_id));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the key of a released export must repeat its result")]
async fn the_key_of_a_released_export_repeats_its_result() {
    let deployment = Deployment::start().await;
    deployment.node.write(&SCOPE, create_upsert(0..5, 1.0)).await.unwrap();
    let (service, identity) =
        (deployment.node.get_export_service(), Some(deployment.create_identity(Some(6), 1, false)));
    let job_id = service.begin_export(NAME, None, identity).await.unwrap().job_id;
    service.finish_export(NAME, job_id, None).await.unwrap();
    let result = service.begin_export(NAME, None, identity).await.map(|export| export.job_id);
    assert_eq!(result, Ok(job_id), "the key of a released export must repeat its result");
}

#[tokio::test(start_paused = true)]
async fn only_the_declaration_of_its_own_import_lets_a_part_disable_a_filter() {
    let deployment = start_without_indexer().await;
    let node = &deployment.node;
    let create_text_rows = |length| create_rows(0..1, "text", "x".repeat(length).as_str().into());
    node.write(&SCOPE, WriteRequest { upserts: create_text_rows(5), ..WriteRequest::default() })
        .await
        .unwrap();
    let unfilterable = AttributeSchema { filterable: false, ..ScalarType::Text.into() };
    let declaration =
        SchemaUpdate { attributes: [("text".into(), unfilterable)].into(), ..SchemaUpdate::default() };
    let job_id = upload_import(node, declaration.clone(), &[]).await;
    node.commit_import(&SCOPE, job_id, 0, ConflictPolicy::Replace).await.unwrap();
    for (declaration, expected) in
        [(SchemaUpdate::default(), Err(ErrorCode::WriteBacklog)), (declaration, Ok(()))]
    {
        let job_id = upload_import(node, declaration, &[]).await;
        let result = node.put_import_part(&SCOPE, job_id, 0, create_text_rows(5000)).await;
        assert_eq!(result.map(drop).map_err(|error| error.code), expected);
    }
}

/// Returns the status of an import of id 1 with `on_conflict: fail`. Before its commit, each of `years` is imported
/// for that id, and a filter deletes the last one. `later_write` follows the commit.
async fn import_filtered_id(years: &[i64], later_write: WriteRequest) -> Result<ImportStatus, ErrorCode> {
    let mut deployment = start_without_indexer().await;
    let (node, create_row) = (&deployment.node, |year| create_rows(1..2, "year", Value::Int(year)));
    node.write(&SCOPE, WriteRequest { upserts: create_row(0), ..WriteRequest::default() }).await.unwrap();
    for &year in years {
        let job_id = upload_import(node, SchemaUpdate::default(), &[create_row(year)]).await;
        commit_confirmed_import(node, job_id, 1, ConflictPolicy::Replace).await;
    }
    let filter = Filter::compare("year", Operator::Eq, Value::Int(years[years.len() - 1]));
    delete_by_filter(node, filter).await.unwrap();
    let job_id = upload_import(node, SchemaUpdate::default(), &[create_row(9)]).await;
    commit_confirmed_import(node, job_id, 1, ConflictPolicy::Fail).await;
    node.write(&SCOPE, later_write).await.unwrap();
    start_indexer(&mut deployment).await;
    deployment.node.get_import(&SCOPE, job_id).await.map_err(|error| error.code)
}

#[tokio::test(start_paused = true)]
async fn an_id_that_a_filter_deletes_from_one_pending_import_is_no_conflict() {
    assert!(matches!(import_filtered_id(&[1], create_delete(5)).await, Ok(ImportStatus::Done { .. })));
}

#[tokio::test(start_paused = true)]
async fn an_id_that_a_filter_deletes_from_the_last_of_two_pending_imports_is_no_conflict() {
    import_filtered_id(&[1, 2], create_delete(5)).await.expect("id 1 had no row at the commit");
}

#[tokio::test(start_paused = true)]
async fn an_id_that_a_filter_deletes_from_a_pending_import_is_no_conflict_despite_a_later_write() {
    import_filtered_id(&[1], create_delete(1)).await.expect("id 1 had no row at the commit");
}

/// An operation on id 1.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Import(i64),
    /// An import that is cancelled after the last step.
    CancelledImport(i64),
    Upsert(i64),
    DeleteYear(i64),
    Delete,
    /// The import under test, with `on_conflict: fail`.
    FailingImport,
}

/// Executes `steps` without an indexer, and compares the outcome of the import with a serial execution.
async fn check_conflict_history(steps: &[Step]) {
    let mut deployment = start_without_indexer().await;
    let (node, create_row) = (&deployment.node, |year| create_rows(1..2, "year", Value::Int(year)));
    let other_row = create_rows(5..6, "year", Value::Int(5));
    node.write(&SCOPE, WriteRequest { upserts: other_row, ..WriteRequest::default() }).await.unwrap();
    let commit_row = async |year, policy| {
        let job_id = upload_import(node, SchemaUpdate::default(), &[create_row(year)]).await;
        commit_confirmed_import(node, job_id, 1, policy).await;
        job_id
    };
    let (mut stored_year, mut cancelled_ids, mut job_id, mut has_conflict) = (None, Vec::new(), 0, false);
    for &step in steps {
        match step {
            Step::Import(year) => _ = commit_row(*stored_year.insert(year), ConflictPolicy::Replace).await,
            Step::CancelledImport(year) => {
                cancelled_ids.push(commit_row(year, ConflictPolicy::Replace).await)
            }
            Step::Upsert(year) => {
                let upserts = create_row(*stored_year.insert(year));
                node.write(&SCOPE, WriteRequest { upserts, ..WriteRequest::default() }).await.unwrap();
            }
            Step::DeleteYear(year) => {
                delete_by_filter(node, Filter::compare("year", Operator::Eq, Value::Int(year)))
                    .await
                    .unwrap();
                stored_year.take_if(|stored| *stored == year);
            }
            Step::Delete => {
                node.write(&SCOPE, create_delete(1)).await.unwrap();
                stored_year = None;
            }
            Step::FailingImport => {
                (job_id, has_conflict) = (commit_row(9, ConflictPolicy::Fail).await, stored_year.is_some());
            }
        }
    }
    for job_id in cancelled_ids {
        node.cancel_job(&SCOPE, job_id).await.unwrap();
    }
    start_indexer(&mut deployment).await;
    let status = deployment.node.get_import(&SCOPE, job_id).await.map_err(|error| error.code);
    let expected = if has_conflict { Err(ErrorCode::InvalidInput) } else { Ok(true) };
    assert_eq!(status.map(|status| matches!(status, ImportStatus::Done { .. })), expected, "{steps:?}");
}

#[tokio::test(start_paused = true)]
async fn conflicts_behind_pending_imports_and_filters_equal_those_of_a_serial_execution() {
    use Step::*;
    let mut last_steps = [Delete, DeleteYear(1), Upsert(3), Delete].into_iter().cycle();
    for first in [Upsert(1), Import(1)] {
        for second in [Import(2), CancelledImport(2), DeleteYear(1), Upsert(2)] {
            for third in [Import(1), DeleteYear(1), DeleteYear(2), Delete] {
                for fourth in [DeleteYear(1), DeleteYear(2), Import(2)] {
                    let last = last_steps.next().unwrap();
                    check_conflict_history(&[first, second, third, fourth, FailingImport, last]).await;
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_conflict_remains_if_the_import_whose_row_a_filter_deletes_is_cancelled() {
    use Step::*;
    for first in [Upsert(1), Import(1)] {
        for last in [Delete, DeleteYear(1), Upsert(3)] {
            check_conflict_history(&[first, CancelledImport(2), DeleteYear(2), FailingImport, last]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn any_number_of_ids_that_a_filter_deletes_from_a_pending_import_are_no_conflict() {
    let mut deployment = start_without_indexer().await;
    let (node, mut job_id) = (&deployment.node, 0);
    for (year, policy) in
        [(1, ConflictPolicy::Replace), (2, ConflictPolicy::Replace), (3, ConflictPolicy::Fail)]
    {
        job_id = upload_import(node, SchemaUpdate::default(), &[create_rows(0..5, "year", Value::Int(year))])
            .await;
        commit_confirmed_import(node, job_id, 1, policy).await;
        if year == 2 {
            delete_by_filter(node, Filter::compare("year", Operator::Eq, Value::Int(year))).await.unwrap();
        }
    }
    deployment.configure = |config| config.indexer.max_select_id_count = 2;
    deployment.replace_node().await;
    sleep(MAINTENANCE_DURATION).await;
    let status = deployment.node.get_import(&SCOPE, job_id).await.expect("no id had a row at the commit");
    assert!(matches!(status, ImportStatus::Done { .. }), "{status:?}");
}

#[tokio::test(start_paused = true)]
async fn one_live_id_in_any_page_of_deleted_ones_is_a_conflict() {
    for live_id in [None, Some(0), Some(3), Some(6)] {
        let mut deployment = start_without_indexer().await;
        let (node, mut job_id) = (&deployment.node, 0);
        for (year, policy) in
            [(1, ConflictPolicy::Replace), (2, ConflictPolicy::Replace), (3, ConflictPolicy::Fail)]
        {
            let ids = (0..7).filter(|id| year != 2 || Some(*id) != live_id);
            let parts = Vec::from_iter(ids.map(|id| create_rows(id..id + 1, "year", Value::Int(year))));
            job_id = upload_import(node, SchemaUpdate::default(), &parts).await;
            commit_confirmed_import(node, job_id, parts.len() as u32, policy).await;
            if year == 2 {
                delete_by_filter(node, Filter::compare("year", Operator::Eq, Value::Int(2))).await.unwrap();
            }
        }
        // After this delete, only the checkpoints show the conflict.
        node.write(&SCOPE, create_delete(live_id.unwrap_or(0))).await.unwrap();
        deployment.configure = |config| config.indexer.max_select_id_count = 2;
        deployment.replace_node().await;
        sleep(MAINTENANCE_DURATION).await;
        let status = deployment.node.get_import(&SCOPE, job_id).await.map_err(|error| error.code);
        let expected = if live_id.is_some() { Err(ErrorCode::InvalidInput) } else { Ok(true) };
        assert_eq!(status.map(|status| matches!(status, ImportStatus::Done { .. })), expected, "{live_id:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_namespace_is_not_queried_before_its_first_import_is_published() {
    let mut deployment = start_without_indexer().await;
    let node = &deployment.node;
    let rows = create_upsert(0..5, 1.0).upserts;
    let search = pagevec_index::SearchRequest { vector: vec![1.0; rows.dimension], ..Default::default() };
    let job_id = upload_import(node, SchemaUpdate::default(), &[rows]).await;
    node.commit_import(&SCOPE, job_id, 1, ConflictPolicy::Replace).await.unwrap();
    let errors = [
        node.count(&SCOPE, None).await.err(),
        node.query(&SCOPE, search).await.err(),
        node.get_export_service().begin_export(NAME, None, None).await.err(),
    ];
    let codes = errors.map(|error| error.map(|error| error.code));
    assert_eq!(codes, [Some(ErrorCode::NamespaceNotFound); 3], "the namespace is visible without its rows");
    node.write(&SCOPE, create_delete(0)).await.unwrap();
    assert_eq!(node.count(&SCOPE, None).await.expect("a write was acknowledged").count, 0);
    start_indexer(&mut deployment).await;
    assert_eq!(deployment.count_rows().await, 4);
}

#[tokio::test(start_paused = true)]
async fn a_conflict_is_found_although_format_3_has_flushed_a_later_write_of_its_id() {
    let mut deployment = start_without_indexer().await;
    let node = &deployment.node;
    node.write(&SCOPE, create_upsert(0..1, 3.0)).await.unwrap();
    let job_id = upload_import(node, SchemaUpdate::default(), &[create_upsert(0..5, 1.0).upserts]).await;
    node.commit_import(&SCOPE, job_id, 1, ConflictPolicy::Fail).await.unwrap();
    node.write(&SCOPE, create_delete(0)).await.unwrap();
    // With `is_additive`, the write sets lack `preexisting_ids`, like all of format 3.
    let mark_additive = |head: &mut Head| {
        let JobKind::Import(import) = &mut head.jobs[0].kind else { panic!("the job is no import") };
        import.commit.as_mut().unwrap().is_additive = true;
    };
    deployment.edit_head(mark_additive).await;
    start_indexer(&mut deployment).await;
    let count = deployment.node.count(&SCOPE, Some(Filter::id_in(vec![0.into()]))).await.unwrap().count;
    assert_eq!(count, 0, "the import has undone the later delete");
    let status = deployment.node.get_import(&SCOPE, job_id).await;
    assert!(matches!(status, Ok(ImportStatus::Done { .. }) | Err(_)), "the import is still pending");
    status.expect_err("id 0 had a row at the commit");
}
