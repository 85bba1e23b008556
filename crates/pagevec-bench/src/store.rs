//! The test store with a codec that keeps the index of a generated row instead of its vector.

use std::fmt;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Result, ensure};
use pagevec_dataset::{RowDictionary, RowEncoder, read_slice};
use pagevec_store::{Codec, Encoder, StoreOptions, TestStore};

use crate::dataset::DatasetOptions;

/// Options of the `store` command.
#[derive(Clone, Debug, clap::Args)]
pub struct CodecStoreOptions {
    #[command(flatten)]
    store: StoreOptions,
    #[command(flatten)]
    dataset: DatasetOptions,
}

impl CodecStoreOptions {
    fn into_store_options(self) -> Result<StoreOptions> {
        ensure!(self.dataset.mark_rows, "the store command needs --mark-rows, as do its clients");
        let codec = RowCodec(Arc::new(RowDictionary::new(self.dataset.create_generator()?)));
        Ok(StoreOptions { codec: Some(Arc::new(codec)), ..self.store })
    }
}

/// Starts a store, prints `listening on ADDRESS` to stdout, and serves until the future is dropped.
pub async fn run_store(options: CodecStoreOptions) -> Result<()> {
    let store = TestStore::start(options.into_store_options()?)?;
    println!("listening on {}", store.get_address());
    std::future::pending().await
}

struct RowCodec(Arc<RowDictionary>);

impl fmt::Debug for RowCodec {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("RowCodec").finish_non_exhaustive()
    }
}

impl Codec for RowCodec {
    fn create_encoder(&self) -> Box<dyn Encoder> {
        Box::new(EncoderAdapter(RowEncoder::new(self.0.clone())))
    }

    fn read_slice(&self, file: &File, range: Range<u64>) -> io::Result<Vec<u8>> {
        read_slice(|buffer, offset| file.read_exact_at(buffer, offset), range)
    }

    fn decode_slice(&self, slice: &[u8]) -> io::Result<Vec<u8>> {
        self.0.decode_slice(slice)
    }
}

struct EncoderAdapter(RowEncoder);

impl Encoder for EncoderAdapter {
    fn append_bytes(&mut self, bytes: &[u8]) {
        self.0.append_bytes(bytes);
    }

    fn into_bytes(self: Box<Self>) -> Vec<u8> {
        self.0.into_bytes()
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use clap::{Args, FromArgMatches};
    use pagevec_store::Profile;
    use reqwest::header::{ETAG, RANGE};

    use super::*;

    #[tokio::test]
    async fn shards_compress_rows_and_return_the_same_bytes_after_a_restart() -> Result<()> {
        let matches = CodecStoreOptions::augment_args(clap::Command::new("store")).try_get_matches_from([
            "store",
            "--mark-rows",
            "--dimension=200",
            "--threads=1",
        ])?;
        let options = CodecStoreOptions::from_arg_matches(&matches)?;
        let rows = options.dataset.create_generator()?.generate_rows(500..2500);
        let content = [b"header:", bytemuck::cast_slice::<f32, u8>(&rows), b"footer"].concat();
        let options = options.into_store_options()?;
        let directory = tempfile::tempdir()?;
        let start_shards = |options: &StoreOptions| {
            let listeners = [TcpListener::bind("127.0.0.1:0")?, TcpListener::bind("127.0.0.1:0")?];
            let mut options = options.clone();
            for listener in &listeners {
                options.sharding.shards.push(listener.local_addr()?.to_string().parse()?);
            }
            let start_shard = |(index, listener): (usize, _)| {
                options.sharding.shard_index = Some(index);
                options.data_directory = Some(directory.path().join(index.to_string()));
                TestStore::start_with_listener(listener, options.clone())
            };
            listeners.into_iter().enumerate().map(start_shard).collect::<Result<Vec<_>>>()
        };
        let format_url = |store: &TestStore, key| format!("{}/pagevec/{key}", store.get_endpoint());
        let client = reqwest::Client::builder().no_proxy().build()?;
        let put_content = async |url| {
            let response = client.put(url).body(content.clone()).send().await?.error_for_status()?;
            anyhow::Ok(response.headers()[ETAG].clone())
        };
        let plain_store = TestStore::start(StoreOptions::default())?;
        let expected_etag = put_content(format_url(&plain_store, "key")).await?;

        // One shard owns the key. The other transfers the encoding under `Instant`, and else the content.
        for (profile, shard_index) in
            [Profile::Instant, Profile::Brief].into_iter().flat_map(|it| [(it, 0), (it, 1)])
        {
            let shards = start_shards(&StoreOptions { profile, ..options.clone() })?;
            assert_eq!(put_content(format_url(&shards[shard_index], "key")).await?, expected_etag);
            drop(shards);
            let files =
                walkdir::WalkDir::new(&directory).into_iter().flatten().filter(|it| it.path().is_file());
            let stored_bytes: u64 = files.map(|file| file.metadata().unwrap().len()).sum();
            assert!(stored_bytes < 21_000, "stored_bytes is {stored_bytes}");

            let shards = start_shards(&StoreOptions { profile, ..options.clone() })?;
            let url = format_url(&shards[shard_index], "key");
            assert!(client.get(&url).send().await?.bytes().await? == content);
            let response = client.get(&url).header(RANGE, "bytes=1234-700000").send().await?;
            assert!(response.bytes().await? == content[1234..=700_000]);
        }

        let shards = start_shards(&StoreOptions { codec: None, ..options })?;
        let error = client.get(format_url(&shards[0], "key")).send().await?.text().await?;
        assert!(error.contains("has no codec"), "the response is {error}");
        Ok(())
    }
}
