//! One term of a namespace's maintenance leader, as the head records it.
//!
//! A term gets every version from here, and only durable ones that this build may change: see [`is_durable_head`].

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use pagevec_cluster::NodeId;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_serving::state::{Head, create_missing_job_error};
use pagevec_serving::{
    Artifacts, CommitClient, Control, HeadReader, IndexVersion, LoadedVersion, Namespace, NamespaceRegistry,
    VersionCache, is_durable_head,
};
use pagevec_storage::{Priority, Store};
use parking_lot::Mutex;

use crate::scheduling::log_budget::{LogBudget, LogShare};

use super::read_failures::ReadFailures;

/// Reads and commits versions of namespaces.
#[derive(Clone)]
pub struct CatalogClient {
    pub store: Store,
    pub namespaces: Arc<NamespaceRegistry>,
    pub head_reader: Arc<HeadReader>,
    pub version_cache: Arc<VersionCache>,
    pub commit_client: Arc<CommitClient>,
    pub log_budget: Arc<LogBudget>,
}

pub struct Term {
    pub catalog: CatalogClient,
    pub namespace: Arc<Namespace>,
    /// The id of the maintenance job in the head.
    pub id: u64,
    log_share: Mutex<LogShare>,
    /// The newest version that [`Self::confirm_head_and_version`] has returned.
    confirmed_version: AtomicU64,
}

impl Drop for Term {
    fn drop(&mut self) {
        self.catalog.version_cache.release_unqueried_log(&self.namespace);
    }
}

impl Term {
    /// Registers the maintenance job, which ends the term of any other leader.
    pub async fn begin_term(
        catalog: CatalogClient,
        namespace: Arc<Namespace>,
        leader_id: NodeId,
    ) -> Result<Self> {
        let has_mirror = catalog.store.get_mirror().is_some();
        let control = Control::BeginMaintenance { leader_id: leader_id.0, has_mirror };
        let id = catalog.commit_client.commit_control(&namespace, control).await?.version;
        let log_share = LogShare::new(catalog.log_budget.clone()).into();
        Ok(Self { catalog, namespace, id, log_share, confirmed_version: AtomicU64::new(0) })
    }

    pub fn open_artifacts(&self, priority: Priority) -> Artifacts {
        Artifacts::new(&self.catalog.store, &self.namespace.name, priority)
    }

    pub fn get_read_failures(&self) -> &ReadFailures {
        self.namespace.get_state()
    }

    /// Returns the version that committed `control`.
    pub async fn commit_control(&self, control: Control) -> Result<u64> {
        Ok(self.catalog.commit_client.commit_control(&self.namespace, control).await?.version)
    }

    pub async fn confirm_head(&self) -> Result<Arc<Head>> {
        let head = self.catalog.head_reader.confirm_durable_head(&self.namespace).await?;
        head.features.check_writer_support(&self.namespace.name)?;
        Ok(head)
    }

    /// Returns the loaded snapshot, which may be stale, if it is durable, belongs to this term, and is no older than any
    /// that the term has confirmed.
    pub fn get_loaded_version(&self) -> Option<Arc<LoadedVersion>> {
        self.catalog.version_cache.get_loaded_version(&self.namespace).filter(|snapshot| {
            snapshot.head.find_job(self.id).is_some()
                && snapshot.head.version >= self.confirmed_version.load(Ordering::SeqCst)
                && snapshot.head.features.check_writer_support(&self.namespace.name).is_ok()
                && is_durable_head(&self.namespace, &snapshot.head)
        })
    }

    /// Returns the current head, and its snapshot if the namespace exists. Fails if the term has ended.
    pub async fn confirm_head_and_version(&self) -> Result<(Arc<Head>, Option<Arc<IndexVersion>>)> {
        let admit_log = |head: &Head| self.log_share.lock().try_resize(head.get_log_index_bytes());
        loop {
            let (head, snapshot) =
                match self.catalog.version_cache.confirm_index_version(&self.namespace, admit_log).await {
                    Ok(snapshot) => (snapshot.head.clone(), Some(Arc::new(snapshot))),
                    Err(error) if error.code == ErrorCode::NamespaceNotFound => {
                        let head = self.namespace.get_newest_head();
                        if head.schema.is_some() {
                            let message =
                                format!("namespace {:?} has just been created", self.namespace.name);
                            return Err(Error::new(ErrorCode::VersionRetired, message));
                        }
                        (head, None)
                    }
                    Err(error) => return Err(error),
                };
            head.features.check_writer_support(&self.namespace.name)?;
            head.find_job(self.id).ok_or_else(|| create_missing_job_error(self.id))?;
            if self.catalog.head_reader.wait_for_durability(&self.namespace, &head).await? {
                self.confirmed_version.fetch_max(head.version, Ordering::SeqCst);
                return Ok((head, snapshot));
            }
        }
    }

    /// Returns the current snapshot. Fails if the term has ended.
    pub async fn confirm_version(&self) -> Result<Arc<IndexVersion>> {
        self.confirm_head_and_version().await?.1.ok_or_else(|| create_missing_job_error(self.id))
    }

    /// Returns `version` with the content of its log.
    pub async fn load_log(&self, version: &IndexVersion) -> Result<Arc<LoadedVersion>> {
        let cache = &self.catalog.version_cache;
        match cache.get_loaded_version(&self.namespace) {
            Some(loaded) if Arc::ptr_eq(&loaded.head, &version.head) => Ok(loaded),
            _ => Ok(cache.load_version(&self.namespace, version.head.clone()).await?.into()),
        }
    }
}
