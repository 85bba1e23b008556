//! Loads the top layers of a manifest, and one copy of each basis that they name.

use std::future::ready;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_error::{Error, Result};
use pagevec_index::{BasisId, BasisInfo, RunInfo, RunTop};
use rustc_hash::FxHashMap;

use super::loaded::{LoadedIndex, ReservedBasis, ReservedTop};
use crate::artifacts::Artifacts;
use crate::segments::PageLoader;
use crate::state::Run;

const LOAD_CONCURRENCY: usize = 256;

/// Returns the top of each of `runs`, reusing the tops and bases of `loaded`.
pub(super) async fn load_tops(
    artifacts: &Artifacts,
    page_loader: &PageLoader,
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
        .map(|(key, info)| async move { Ok::<_, Error>((key, read_top(artifacts, info).await?)) })
        .buffered(LOAD_CONCURRENCY)
        .try_collect()
        .await?;
    for (key, mut top) in decoded {
        let mut basis = None;
        if let Some(info) = top.get_basis_info() {
            let shared = match bases.get(&info.id) {
                Some(shared) => shared.clone(),
                None => read_basis(artifacts, page_loader, info).await?,
            };
            top.set_basis(shared.basis.clone())?;
            bases.insert(info.id, basis.insert(shared).clone());
        }
        let _reservation = page_loader.cache.reserve(top.get_memory_bytes() as u64);
        tops.insert(key, Arc::new(ReservedTop { top: Arc::new(top), basis, _reservation }));
    }
    Ok(runs.iter().map(|run| tops[&(run.id, run.info.code_width)].clone()).collect())
}

async fn read_top(artifacts: &Artifacts, info: RunInfo) -> Result<RunTop> {
    let decode = |bytes| ready(RunTop::decode(&info.top, bytes).map_err(Error::from));
    Ok(artifacts
        .read_decoded(info.top, decode)
        .await?
        .with_mirrored_records(info.is_mirrored)
        .with_code_width(info.code_width, info.get_omitted_row_bytes(info.code_width)))
}

async fn read_basis(
    artifacts: &Artifacts,
    page_loader: &PageLoader,
    info: BasisInfo,
) -> Result<Arc<ReservedBasis>> {
    let decode = |bytes| ready(info.decode_basis(bytes).map_err(Error::from));
    let basis = Arc::new(artifacts.read_decoded(info.page, decode).await?);
    let _reservation = page_loader.cache.reserve(basis.get_memory_bytes() as u64);
    Ok(Arc::new(ReservedBasis { basis, _reservation }))
}
