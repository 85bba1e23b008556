//! The response to a write.

use std::time::Duration;

use pagevec_index::{RowId, WriteRequest};
use pagevec_node::WriteOutcome;
use serde_json::{Value as Json, json};

/// What the response needs to know of its request, which the node consumes.
pub struct WriteSummary {
    written_bytes: usize,
    has_filter: bool,
    /// The upserts, the patches and the deletes.
    operations: [OperationSummary; 3],
    returns_affected_ids: bool,
}

struct OperationSummary {
    /// Whether the count depends on the stored rows, and is therefore reported even if it is 0.
    has_variable_count: bool,
    /// The ids that the operation changes by name, if the request alone determines them.
    ids: Option<Vec<RowId>>,
}

impl WriteSummary {
    pub fn new(request: &WriteRequest, returns_affected_ids: bool) -> Self {
        let WriteRequest { upserts, deletes, conditions, .. } = request;
        let values = upserts.attributes.iter().chain(request.list_patches().map(|patch| &patch.values));
        let written_bytes = size_of_val(upserts.vectors.as_slice())
            + request.list_named_ids().count() * size_of::<u64>()
            + values.map(|attributes| attributes.get_logical_bytes()).sum::<usize>();
        let summarize = |ids: &[RowId], is_conditional: bool, has_filter: bool| OperationSummary {
            has_variable_count: is_conditional || has_filter,
            ids: (returns_affected_ids && !is_conditional).then(|| ids.to_vec()),
        };
        let operations = [
            summarize(&upserts.ids, conditions.upsert.is_some(), false),
            summarize(&[], request.list_patches().next().is_some(), false),
            summarize(deletes, conditions.delete.is_some(), request.delete_filter.is_some()),
        ];
        Self { written_bytes, has_filter: request.has_filter(), operations, returns_affected_ids }
    }

    /// Returns the body, and the number of ids in it. A list of ids that would be incomplete is omitted.
    pub fn build_response(self, outcome: WriteOutcome, duration: Duration) -> (Json, usize) {
        let counts = [outcome.upserted_count, outcome.patched_count, outcome.deleted_count];
        let mut body = json!({
            "status": "OK",
            "message": "the write is committed",
            "index_version": outcome.version,
            "rows_affected": counts.iter().sum::<u64>(),
            "billing": {"billable_logical_bytes_written": self.written_bytes},
            "performance": {"server_total_ms": duration.as_millis() as u64 + 1},
        });
        let verbs = ["upserted", "patched", "deleted"];
        for ((verb, count), operation) in verbs.iter().zip(counts).zip(&self.operations) {
            if count > 0 || operation.has_variable_count {
                body[format!("rows_{verb}")] = count.into();
            }
        }
        if self.has_filter {
            body["rows_remaining"] = outcome.has_remaining_rows.into();
        }
        if outcome.has_remaining_rows && counts == [0; 3] {
            body["message"] =
                "this retry has changed no row, and does not count those of an earlier attempt".into();
        }
        if !self.returns_affected_ids {
            return (body, 0);
        }

        let [upserted_ids, patched_ids, deleted_ids] = match outcome.targets {
            None => self.operations.map(|operation| operation.ids),
            Some(targets) => [
                targets.upserted_ids.get_ids().to_vec(),
                unite_ids(
                    targets.patched_ids.get_ids().to_vec(),
                    targets.filter_patched_ids.get_ids().to_vec(),
                ),
                targets.deleted_ids.get_ids().to_vec(),
            ]
            .map(Some),
        };
        let deleted_ids = deleted_ids
            .zip(outcome.matched_ids)
            .map(|(named, matched)| unite_ids(matched.iter().collect(), named));
        let (mut id_count, mut omissions) = (0, Vec::new());
        for (verb, ids) in verbs.iter().zip([upserted_ids, patched_ids, deleted_ids]) {
            match ids {
                None => omissions.push(format!("{verb}_ids is omitted")),
                Some(ids) if ids.is_empty() => {}
                Some(ids) => {
                    id_count += ids.len();
                    body[format!("{verb}_ids")] = ids.iter().map(RowId::to_json).collect();
                }
            }
        }
        if !omissions.is_empty() {
            let omissions = omissions.join(" and ");
            let cause = "the ids were lost with the reply to an earlier attempt";
            body["message"] = format!("the write is committed, but {omissions}: {cause}").into();
        }
        (body, id_count)
    }
}

/// `ids` have the type of the namespace. `other_ids` can be those of the request, in which a UUID is a string.
fn unite_ids(mut ids: Vec<RowId>, mut other_ids: Vec<RowId>) -> Vec<RowId> {
    if let Some(id_type) = ids.first().map(RowId::get_id_type) {
        other_ids.iter_mut().for_each(|id| id.conform(id_type).expect("the committer has accepted the id"));
    }
    ids.extend(other_ids);
    ids.sort_unstable();
    ids.dedup();
    ids
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::parse_write;

    #[test]
    fn affected_ids_are_complete_or_omitted() {
        let request = json!({
            "upsert_rows": [{"id": 9, "vector": [1]}], "patch_rows": [{"id": 7}],
            "deletes": [5], "delete_by_filter": ["id", "Lt", 6],
        });
        let request = parse_write(request.to_string().as_bytes()).unwrap().request;
        let create_body = |matched_ids| {
            let (upserted_count, patched_count, deleted_count) = (1, 1, 3);
            let outcome = WriteOutcome {
                version: 1,
                upserted_count,
                patched_count,
                deleted_count,
                matched_ids,
                targets: None,
                has_remaining_rows: false,
            };
            WriteSummary::new(&request, true).build_response(outcome, Duration::ZERO).0
        };
        let complete = create_body(Some([1, 5].into_iter().map(RowId::Integer).collect()));
        assert_eq!((&complete["upserted_ids"], &complete["deleted_ids"]), (&json!([9]), &json!([1, 5])));
        let incomplete = create_body(None);
        assert_eq!(incomplete["upserted_ids"], json!([9]));
        for name in ["patched_ids", "deleted_ids"] {
            assert_eq!(incomplete.get(name), None);
            assert!(incomplete["message"].as_str().unwrap().contains(&format!("{name} is omitted")));
        }
    }
}
