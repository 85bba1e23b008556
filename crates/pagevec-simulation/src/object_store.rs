//! One node's view of the simulated bucket, as an `ObjectStore`.

use std::ops::Bound;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use md5::{Digest, Md5};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::bucket::{Access, Bucket, Content, create_server_error};

#[derive(Clone)]
pub struct BucketClient {
    pub bucket: Arc<Bucket>,
    pub node: usize,
}

/// As on S3, the ETag is a hash of the content. Only those of a head and its copy have to be the slower MD5.
fn compute_e_tag(key: &str, bytes: &Bytes) -> Option<String> {
    Some(match key.starts_with("heads/") || key.starts_with("head-copies/") {
        true => format!("{:032x}", u128::from_be_bytes(Md5::digest(bytes).into())),
        false => xxh3_64(bytes).to_string(),
    })
}

fn describe_object(location: Path, bytes: &Bytes) -> ObjectMeta {
    let (size, e_tag) = (bytes.len() as u64, compute_e_tag(location.as_ref(), bytes));
    ObjectMeta { location, last_modified: UNIX_EPOCH.into(), size, e_tag, version: None }
}

fn wrap_error(source: impl std::error::Error + Send + Sync + 'static) -> Error {
    Error::Generic { store: "simulation", source: Box::new(source) }
}

fn refuse_operation<T>(operation: &str) -> Result<T> {
    Err(Error::NotImplemented { operation: operation.to_owned(), implementer: "simulation".to_owned() })
}

impl BucketClient {
    async fn execute<T: Send + 'static>(
        &self,
        access: Access,
        location: &Path,
        effect: impl FnOnce(&mut Content) -> T + Send + 'static,
    ) -> Result<T> {
        self.bucket.execute(self.node, access, location.as_ref(), effect).await.map_err(wrap_error)
    }
}

#[async_trait]
impl ObjectStore for BucketClient {
    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let (path, bytes) = (location.to_string(), Bytes::from(payload));
        let upload_limit = self.bucket.faults.lock().upload_limit;
        if upload_limit.is_some_and(|(node, max_bytes)| node == self.node && bytes.len() > max_bytes) {
            return Err(wrap_error(create_server_error()));
        }
        let access = match options.mode {
            PutMode::Overwrite => Access::Put,
            _ if path.starts_with("created/") => Access::Put,
            _ if path.starts_with("head-copies/") => Access::CopySwap,
            _ => Access::Swap,
        };
        // MinIO creates a missing object despite `If-Match`. Every second node sees that behavior.
        let requires_object = self.node.is_multiple_of(2);
        let put = move |content: &mut Content| {
            let stored = content.objects.get(&path);
            match options.mode {
                PutMode::Create if stored.is_some() => {
                    Err(Error::AlreadyExists { path, source: "412".into() })
                }
                PutMode::Update(expected)
                    if stored
                        .map_or(requires_object, |stored| compute_e_tag(&path, stored) != expected.e_tag) =>
                {
                    Err(Error::Precondition { path, source: "412".into() })
                }
                _ => {
                    let e_tag = compute_e_tag(&path, &bytes);
                    content.put(&path, bytes);
                    Ok(PutResult { e_tag, version: None, extensions: Default::default() })
                }
            }
        };
        self.execute(access, location, put).await?
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let key = location.to_string();
        let object =
            self.execute(Access::Get, location, move |content| content.objects.get(&key).cloned()).await?;
        let object =
            object.ok_or_else(|| Error::NotFound { path: location.to_string(), source: "404".into() })?;
        let meta = describe_object(location.clone(), &object);
        let range =
            options.range.map_or(Ok(0..meta.size), |range| range.as_range(meta.size)).map_err(wrap_error)?;
        let body = self.bucket.transmit(
            self.node,
            location.as_ref(),
            object.slice(range.start as usize..range.end as usize),
        );
        let payload = GetResultPayload::Stream(stream::iter([Ok(body)]).boxed());
        Ok(GetResult { payload, meta, range, attributes: Default::default(), extensions: Default::default() })
    }

    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let client = self.clone();
        let delete = async move {
            let paths: Vec<Path> = locations.try_collect().await?;
            let first = paths.first().cloned().unwrap_or_default();
            let delete_all = move |content: &mut Content| {
                paths.iter().for_each(|path| content.delete(path.as_ref()));
                stream::iter(paths).map(Ok)
            };
            client.execute(Access::Delete, &first, delete_all).await
        };
        delete.try_flatten_stream().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_with_offset(prefix, &Path::default())
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let (client, directory) = (self.clone(), prefix.cloned().unwrap_or_default());
        let prefix = if directory.is_root() { String::new() } else { format!("{directory}/") };
        let start = Bound::Excluded(prefix.clone().max(offset.to_string()));
        let list = move |content: &mut Content| {
            let objects = content.objects.range((start, Bound::Unbounded));
            let entries = objects
                .take_while(|(key, _)| key.starts_with(&prefix))
                .map(|(key, bytes)| Ok(describe_object(Path::parse(key)?, bytes)));
            stream::iter(entries.collect::<Vec<_>>())
        };
        let directory = if directory.is_root() { offset.clone() } else { directory };
        async move { client.execute(Access::List, &directory, list).await }.try_flatten_stream().boxed()
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        refuse_operation("put_multipart_opts")
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        refuse_operation("list_with_delimiter")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        refuse_operation("copy_opts")
    }
}

impl std::fmt::Display for BucketClient {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "simulated bucket client of node {}", self.node)
    }
}

impl std::fmt::Debug for BucketClient {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        std::fmt::Display::fmt(self, formatter)
    }
}
