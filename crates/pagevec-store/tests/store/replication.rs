//! A bucket with `--replicate` that loses shards.

use std::net::TcpListener;

use object_store::UpdateVersion;
use pagevec_store::ShardOptions;
use tempfile::TempDir;

use crate::*;

const SHARD_COUNT: usize = 4;

/// Shards and then a gateway. The listener of a stopped shard stays open, so that requests to it get no response.
struct Bucket {
    standby_count: usize,
    listeners: Vec<TcpListener>,
    directories: Vec<TempDir>,
    stores: Vec<Option<TestStore>>,
}

impl Bucket {
    async fn start(standby_count: usize) -> (Self, AmazonS3) {
        let mut bucket = Self {
            standby_count,
            listeners: (0..=SHARD_COUNT).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect(),
            directories: (0..=SHARD_COUNT).map(|_| TempDir::new().unwrap()).collect(),
            stores: (0..=SHARD_COUNT).map(|_| None).collect(),
        };
        (0..=SHARD_COUNT).for_each(|index| bucket.start_store(index));
        bucket.wait_for_states().await;
        let client = create_client(&bucket.stores[SHARD_COUNT].as_ref().unwrap().get_endpoint());
        (bucket, client)
    }

    fn start_store(&mut self, index: usize) {
        let addresses = self.listeners[..SHARD_COUNT].iter().map(|listener| listener.local_addr().unwrap());
        let sharding = ShardOptions {
            shards: addresses.map(|address| address.to_string().parse().unwrap()).collect(),
            shard_index: (index < SHARD_COUNT).then_some(index),
            colocated_substrings: vec!["nodes/".into()],
            failover_substrings: vec!["data/".into(), "nodes/".into()],
            reserved_substrings: Vec::new(),
            standby_count: self.standby_count,
            proxy_reads: false,
        };
        let options = StoreOptions {
            sharding,
            data_directory: Some(self.directories[index].path().into()),
            thread_count: Some(2.try_into().unwrap()),
            ..StoreOptions::default()
        };
        let listener = self.listeners[index].try_clone().unwrap();
        self.stores[index] = Some(TestStore::start_with_listener(listener, options).unwrap());
    }

    async fn stop_shard(&mut self, index: usize) {
        self.stores[index] = None;
        self.wait_for_states().await;
    }

    fn replace_shard(&mut self, index: usize) {
        self.stores[index] = None;
        self.directories[index] = TempDir::new().unwrap();
        self.start_store(index);
    }

    /// Waits until every process sees the running shards as ready and the others as unreachable.
    async fn wait_for_states(&self) {
        let shards = self.stores[..SHARD_COUNT].iter();
        let expected: Vec<_> =
            shards.map(|store| if store.is_some() { "ready" } else { "unreachable" }).collect();
        for store in self.stores.iter().flatten() {
            let url = format!("{}/_shard/states", store.get_endpoint());
            wait_until(async || {
                reqwest::get(&url).await.unwrap().json::<Vec<String>>().await.unwrap() == expected
            })
            .await;
        }
    }

    fn count_files(&self) -> usize {
        let count_files = |directory: &TempDir| directory.path().join("objects").read_dir().unwrap().count();
        self.directories.iter().map(count_files).sum()
    }
}

fn generate_keys(directory: &str, generation: usize) -> Vec<String> {
    (0..20).map(|index| format!("{directory}/{generation}-{index:02}")).collect()
}

async fn assert_objects(client: &AmazonS3, directory: &str, expected_keys: &[String]) {
    assert_eq!(list_keys(client, directory).await.unwrap(), expected_keys);
    for key in expected_keys {
        assert_eq!(get_object(client, key).await.unwrap(), key.as_bytes());
    }
}

#[tokio::test]
async fn replicated_shards_behave_as_one_bucket() {
    let (_bucket, client) = Bucket::start(0).await;
    api::check_reads(&client).await;
    api::check_conditional_writes(&client).await;
    api::check_listing(&client).await;
    api::check_deletes(&client).await;
    api::check_multipart(&client).await;
}

#[tokio::test]
async fn objects_survive_the_replacement_of_every_shard_in_turn() {
    let (mut bucket, client) = Bucket::start(0).await;
    let mut version = UpdateVersion::from(put_object(&client, "head", "0", PutMode::Create).await.unwrap());
    let mut keys = [("data", Vec::new()), ("nodes", Vec::new())];
    for index in 0..SHARD_COUNT {
        bucket.stop_shard(index).await;
        for (directory, keys) in &mut keys {
            put_keys(&client, &generate_keys(directory, index)).await;
            keys.extend(generate_keys(directory, index));
            assert_objects(&client, directory, keys).await;
        }
        assert_eq!(get_object(&client, "head").await.is_ok(), index != 0);

        bucket.replace_shard(index);
        // The empty shard's own endpoint is used at once, while it is being restored.
        let new_client = create_client(&bucket.stores[index].as_ref().unwrap().get_endpoint());
        let swap = put_object(&new_client, "head", format!("{}", index + 1), PutMode::Update(version));
        version = swap.await.unwrap().into();
        for key in &keys[0].1 {
            assert_error_contains(
                put_object(&new_client, key, "other", PutMode::Create).await,
                "already exists",
            );
        }
        bucket.wait_for_states().await;
        wait_until(async || bucket.count_files() == 2 * (1 + keys[0].1.len() + keys[1].1.len())).await;
    }
}

#[tokio::test]
async fn restarted_shard_receives_the_writes_and_deletes_that_it_missed() {
    let (mut bucket, client) = Bucket::start(0).await;
    let (old_keys, new_keys) = (generate_keys("data", 0), generate_keys("data", 1));
    put_keys(&client, &old_keys).await;
    put_object(&client, "head", "old", PutMode::Overwrite).await.unwrap();
    bucket.stop_shard(1).await;
    put_keys(&client, &new_keys).await;
    put_object(&client, "head", "new", PutMode::Overwrite).await.unwrap();
    for key in &old_keys {
        client.delete(&Path::parse(key).unwrap()).await.unwrap();
    }
    bucket.start_store(1);
    bucket.wait_for_states().await;
    wait_until(async || bucket.count_files() == 2 * (new_keys.len() + 1)).await;

    bucket.replace_shard(0);
    bucket.wait_for_states().await;
    assert_objects(&client, "data", &new_keys).await;
    assert_eq!(get_object(&client, "head").await.unwrap(), "new");
}

#[tokio::test]
async fn empty_shard_reports_no_absence_while_the_copy_is_unreachable() {
    let (mut bucket, client) = Bucket::start(0).await;
    put_keys(&client, &["head"]).await;
    bucket.stores[1] = None;
    bucket.replace_shard(0);
    bucket.wait_for_states().await;
    assert_error_contains(get_object(&client, "head").await, "unreachable");
    assert_error_contains(put_object(&client, "head", "other", PutMode::Create).await, "unreachable");
    bucket.stop_shard(2).await;
    assert_error_contains(list_keys(&client, "data").await, "unreachable");
}

#[tokio::test]
async fn standbys_serve_only_the_keys_of_a_lost_shard() {
    for lost_indexes in [&[1][..], &[2, 3]] {
        let (mut bucket, client) = Bucket::start(2).await;
        let keys = generate_keys("data", 0);
        put_keys(&client, &keys).await;
        assert_objects(&client, "data", &keys).await;
        assert_eq!(bucket.count_files(), 2 * keys.len());
        for standby in bucket.stores[2..SHARD_COUNT].iter().flatten() {
            assert_eq!(standby.get_stats().total, Default::default());
        }
        lost_indexes.iter().for_each(|&index| bucket.stores[index] = None);
        bucket.wait_for_states().await;
        assert_objects(&client, "data", &keys).await;
    }
}

#[tokio::test]
async fn shards_serve_as_soon_as_they_have_started() {
    let (mut bucket, client) = Bucket::start(0).await;
    bucket.stores[..SHARD_COUNT].fill_with(|| None);
    bucket.wait_for_states().await;
    bucket.start_store(0);
    put_keys(&client, &["marker"]).await;
    bucket.wait_for_states().await;
    (1..SHARD_COUNT).for_each(|index| bucket.start_store(index));
    put_object(&client, "head", "0", PutMode::Create).await.unwrap();
    assert_objects(&client, "data", &[]).await;
    put_keys(&client, &generate_keys("data", 0)).await;
    assert_objects(&client, "data", &generate_keys("data", 0)).await;
}
