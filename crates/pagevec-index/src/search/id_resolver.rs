//! Requests the ids of the candidates whose hashes do not prove that they are visible.

use rustc_hash::FxHashMap;

use super::context::Context;
use super::protocol::{Candidate, CandidateId, RowKey, Work};
use super::walk::{create_row_tasks, run_stage};
use super::{ScanQuery, SearchBackend, SearchOutput};
use crate::{FormatError, RowId};

/// The ids that one search has requested from the segments' replicas.
#[derive(Debug, Default)]
pub(super) struct IdResolver {
    ids: FxHashMap<RowKey, RowId>,
}

impl IdResolver {
    /// Replaces a candidate's hash with its id if `request` excludes, or `log` masks, any id with that hash. So a
    /// candidate that keeps its hash is visible. It takes one stage, or none if no hash matches.
    pub async fn resolve_matching_hashes<B: SearchBackend>(
        &mut self,
        &Context { index, log, request, backend }: &Context<'_, B>,
        query: &ScanQuery,
        candidates: &mut [Candidate],
        work: &mut SearchOutput,
    ) -> Result<(), B::Error> {
        let may_be_masked = |row: &&mut Candidate| match row.id {
            CandidateId::Known(_) => false,
            CandidateId::Hashed(hash) => {
                log.may_mask(hash) || request.excluded_id.as_ref().is_some_and(|id| hash.may_match(id))
            }
        };
        let rows: Vec<&mut Candidate> = candidates.iter_mut().filter(may_be_masked).collect();
        if rows.is_empty() {
            return Ok(());
        }
        // The stage counts even if it is cached, so that the output equals that of a fresh search.
        work.scan_stages += 1;
        let keys = rows.iter().map(|row| row.get_key()).filter(|key| !self.ids.contains_key(key)).collect();
        let tasks = create_row_tasks(index, keys, Work::Identify)?;
        let query = ScanQuery { filter: None, log_mask: None, ..query.clone() };
        for reply in run_stage(index, query, tasks, backend, &mut SearchOutput::default()).await? {
            self.ids.extend(reply.ids.into_iter().map(|(position, id)| ((reply.run_index, position), id)));
        }
        for row in rows {
            let id = self.ids.get(&row.get_key()).ok_or_else(|| {
                let message = format!("the id pages lack position {}", row.position);
                FormatError::new(&index.get_runs()[row.source as usize].page, message)
            })?;
            row.id = CandidateId::Known(id.clone());
        }
        Ok(())
    }
}
