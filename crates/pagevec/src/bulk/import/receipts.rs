//! The content digests of the files, and what their receipts mean for the user.

use std::collections::BTreeSet;
use std::sync::Arc;

use pagevec_index::ContentDigest;
use pagevec_node::MatchingReceipts;

use super::builder::Part;
use crate::bulk::node_pool::NodePool;
use crate::bulk::protocol::FindReceiptsRequest;

const MAX_LISTED_FILE_COUNT: usize = 20;
/// The files of an import share this many samples. They miss an overlap of 10% of one file with a probability of 3%.
const SAMPLE_COUNT: usize = 32;
const MIN_FILE_SAMPLE_COUNT: usize = 2;

#[derive(Default)]
struct FileDigests {
    path: Arc<str>,
    rows: ContentDigest,
    /// See [`Part::vector_digest`].
    vectors: ContentDigest,
    /// See [`Part::id_digest`].
    ids: ContentDigest,
    /// Those of the rows with the smallest digests, so that overlapping files choose the same rows.
    samples: BTreeSet<ContentDigest>,
}

/// The digests of the files that have rows. They do not depend on the division into parts.
#[derive(Default)]
pub struct InputDigests {
    files: Vec<FileDigests>,
    last_file_index: Option<usize>,
}

impl InputDigests {
    /// Adds the next part of the input.
    pub fn add_part(&mut self, part: &Part) {
        if part.rows.is_empty() {
            return;
        }
        if self.last_file_index.replace(part.file_index) != Some(part.file_index) {
            self.files.push(FileDigests { path: part.path.clone(), ..FileDigests::default() });
        }
        let Some(file) = self.files.last_mut() else { return };
        file.vectors += part.vector_digest;
        file.ids += part.id_digest;
        for &digest in &part.row_digests {
            file.rows += digest;
            file.samples.insert(digest.to_sample());
            if file.samples.len() > SAMPLE_COUNT {
                file.samples.pop_last();
            }
        }
    }

    /// Returns the digests of each file, its samples, and the digests of all files, which match any division of the same rows.
    pub fn list_digests(&self) -> BTreeSet<ContentDigest> {
        let mut digests = BTreeSet::new();
        let mut all_rows = ContentDigest::EMPTY;
        let mut all_vectors = ContentDigest::EMPTY;
        for file in &self.files {
            digests.extend([file.rows, file.vectors]);
            digests.extend(
                file.samples.iter().take((SAMPLE_COUNT / self.files.len()).max(MIN_FILE_SAMPLE_COUNT)),
            );
            all_rows += file.rows;
            all_vectors += file.vectors;
        }
        digests.extend([all_rows, all_vectors]);
        // These recognize other vectors for the same ids. The digest of a single id would keep it beyond a purge.
        let id_digests = self.files.iter().filter(|file| file.samples.len() > 1).map(|file| file.ids);
        let has_several_rows = self.files.iter().map(|file| file.samples.len()).sum::<usize>() > 1;
        let all_ids = has_several_rows.then(|| self.files.iter().map(|file| file.ids).sum());
        let id_digests = id_digests.chain(all_ids).filter(|&digest| digest != ContentDigest::EMPTY);
        digests.extend(id_digests.map(ContentDigest::to_id_sample));
        digests.remove(&ContentDigest::EMPTY);
        digests
    }

    /// Explains which files of a refused import the namespace already has.
    pub async fn describe_receipts(&self, pool: &NodePool, imports_path: &str) -> anyhow::Result<String> {
        let digests = self.files.iter().flat_map(|file| [file.rows, file.vectors]).collect();
        let MatchingReceipts { receipts, .. } = find_receipts(pool, imports_path, digests).await?;
        let mut new_paths = Vec::new();
        for (file, receipts) in self.files.iter().zip(receipts.chunks(2)) {
            if receipts.iter().flatten().all(|receipt| receipt.was_discarded) {
                new_paths.push(&*file.path);
            }
        }
        if new_paths.is_empty() {
            return Ok(
                "Every file is already imported, possibly with other attributes. If this command repeats an interrupted \
                 one, nothing remains to be done"
                    .into(),
            );
        }
        Ok(format!(
            "{} of {} files have no receipt of their own, or only that of a cancelled or failed import: {}{}",
            new_paths.len(),
            self.files.len(),
            new_paths[..new_paths.len().min(MAX_LISTED_FILE_COUNT)].join(", "),
            if new_paths.len() > MAX_LISTED_FILE_COUNT { ", ..." } else { "" }
        ))
    }
}

async fn find_receipts(
    pool: &NodePool,
    imports_path: &str,
    content_digests: Vec<ContentDigest>,
) -> anyhow::Result<MatchingReceipts> {
    pool.post_json(&format!("{imports_path}/receipts"), &FindReceiptsRequest { content_digests }).await
}

/// Fails before the upload if the committer would refuse any content.
pub async fn check_wildcard_receipt(
    pool: &NodePool,
    namespace_path: &str,
    reimport_after: Option<u64>,
) -> anyhow::Result<()> {
    let matches = find_receipts(pool, &format!("{namespace_path}/imports"), Vec::new()).await?;
    match matches.wildcard_version {
        Some(version) if reimport_after != Some(version) => anyhow::bail!(
            "nothing was imported: an earlier release has imported rows without a receipt\nIf it has imported these \
             files, a second import undoes later writes and deletes of their rows. To import them regardless, pass \
             --reimport-after {version}"
        ),
        _ => Ok(()),
    }
}
