//! Loads the top layers of a manifest, and one copy of each basis that they name. If the store has lost such a page, a
//! query node that holds it supplies it.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::ArtifactId;
use pagevec_cluster::{Role, Rpc};
use pagevec_error::{Error, Result};
use pagevec_index::{BasisId, BasisInfo, CodeWidth, Extent, RunInfo, RunTop};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::cache::VersionCache;
use super::loaded::{LoadedIndex, ReservedBasis, ReservedTop};
use crate::artifacts::Artifacts;
use crate::state::Run;

const LOAD_CONCURRENCY: usize = 256;
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks a node for the top layer or the basis of a run that it has loaded.
#[derive(Clone, Serialize, Deserialize)]
struct FetchRunPage {
    namespace: Arc<str>,
    run: (ArtifactId, CodeWidth),
    extent: Extent,
    is_basis: bool,
}

impl Rpc for FetchRunPage {
    const METHOD: &'static str = "namespace.fetch_run_page";
    type Reply = Option<Bytes>;
}

impl VersionCache {
    pub(crate) fn register_run_page_handler(self: &Arc<Self>) {
        self.cluster.register_method(self, async |cache, request: FetchRunPage| {
            let FetchRunPage { namespace, run, extent, is_basis } = request;
            let namespace = cache.namespaces.open(&namespace)?;
            let head = namespace.get_newest_head();
            let Some(schema) = &head.schema else { return Ok(None) };
            let top = cache.list_loaded_indexes(&namespace, schema, None).iter().find_map(|index| {
                let state = &index.run_set.get_runs()[index.run_set.find_run_index(run.0)?];
                (state.info.code_width == run.1).then(|| state.top.clone())
            });
            let Some(top) = top else { return Ok(None) };
            let encode =
                move || if is_basis { top.encode_basis(extent) } else { Some(top.encode_top(extent)) };
            Ok(cache.store.get_environment().compute(encode).await.map(Bytes::from))
        });
    }

    /// Returns the page and its extent from the first node that has it, or else `read_error`.
    async fn fetch_run_page(&self, request: FetchRunPage, read_error: Error) -> Result<(Extent, Bytes)> {
        for member in self.cluster.list_members_with_role(Role::Query) {
            if let Ok(Some(bytes)) =
                self.cluster.call_if_responsive(&member, request.clone(), FETCH_TIMEOUT).await
            {
                tracing::warn!(error = %read_error, peer = %member.http_address, "using the page of a peer");
                return Ok((Extent { length: bytes.len() as u64, ..request.extent }, bytes));
            }
        }
        Err(read_error)
    }
}

/// Returns the top of each of `runs`, reusing the tops and bases of `loaded`.
pub(super) async fn load_tops(
    cache: &VersionCache,
    artifacts: &Artifacts,
    runs: &[Run],
    loaded: &[Arc<LoadedIndex>],
) -> Result<Vec<Arc<ReservedTop>>> {
    let (mut tops, mut bases) = (FxHashMap::default(), FxHashMap::<BasisId, _>::default());
    for index in loaded {
        for (run, reserved) in index.manifest.runs.iter().zip(&index.tops) {
            tops.entry((run.id, run.info.code_width)).or_insert_with(|| {
                bases.extend(reserved.top.get_basis_info().map(|info| info.id).zip(reserved.basis.clone()));
                reserved.clone()
            });
        }
    }
    let missing: Vec<_> = (runs.iter().map(|run| ((run.id, run.info.code_width), &run.info)))
        .filter(|(key, _)| !tops.contains_key(key))
        .map(|(key, info)| (key, info.clone()))
        .collect();
    let decoded: Vec<_> = stream::iter(missing)
        .map(|(key, info)| async move { Ok::<_, Error>((key, read_top(cache, artifacts, info).await?)) })
        .buffered(LOAD_CONCURRENCY)
        .try_collect()
        .await?;
    for (key, mut top) in decoded {
        let mut basis = None;
        if let Some(info) = top.get_basis_info() {
            let shared = match bases.get(&info.id) {
                Some(shared) => shared.clone(),
                None => read_basis(cache, artifacts, key, info).await?,
            };
            top.set_basis(shared.basis.clone())?;
            bases.insert(info.id, basis.insert(shared).clone());
        }
        let _reservation = cache.page_loader.cache.reserve(top.get_memory_bytes() as u64);
        tops.insert(key, Arc::new(ReservedTop { top: Arc::new(top), basis, _reservation }));
    }
    Ok(runs.iter().map(|run| tops[&(run.id, run.info.code_width)].clone()).collect())
}

async fn read_top(cache: &VersionCache, artifacts: &Artifacts, info: RunInfo) -> Result<RunTop> {
    let decode = |bytes| ready(RunTop::decode(&info.top, bytes).map_err(Error::from));
    let (top, omitted_row_bytes) = match artifacts.read_decoded(info.top, decode).await {
        Err(error) if error.is_missing_or_corrupt() => {
            let (namespace, run) = (artifacts.namespace.clone(), (info.id, info.code_width));
            let request = FetchRunPage { namespace, run, extent: info.top, is_basis: false };
            let (extent, bytes) = cache.fetch_run_page(request, error).await?;
            (RunTop::decode(&extent, bytes)?, 0)
        }
        result => (result?, info.get_omitted_row_bytes(info.code_width)),
    };
    Ok(top.with_mirrored_records(info.is_mirrored).with_code_width(info.code_width, omitted_row_bytes))
}

async fn read_basis(
    cache: &VersionCache,
    artifacts: &Artifacts,
    run: (ArtifactId, CodeWidth),
    info: BasisInfo,
) -> Result<Arc<ReservedBasis>> {
    let decode = |bytes| ready(info.decode_basis(bytes).map_err(Error::from));
    let basis = Arc::new(match artifacts.read_decoded(info.page, decode).await {
        Err(error) if error.is_missing_or_corrupt() => {
            let namespace = artifacts.namespace.clone();
            let request = FetchRunPage { namespace, run, extent: info.page, is_basis: true };
            let (page, bytes) = cache.fetch_run_page(request, error).await?;
            BasisInfo { page, ..info }.decode_basis(bytes)?
        }
        result => result?,
    });
    let _reservation = cache.page_loader.cache.reserve(basis.get_memory_bytes() as u64);
    Ok(Arc::new(ReservedBasis { basis, _reservation }))
}
