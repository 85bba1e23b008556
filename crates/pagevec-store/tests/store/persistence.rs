//! The binary and its data directory.

use std::process::Stdio;

use object_store::UpdateVersion;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::*;

async fn spawn_store(data_directory: &std::path::Path) -> (Child, AmazonS3) {
    let mut child = Command::new(env!("CARGO_BIN_EXE_pagevec-store"))
        .args(["--listen", "127.0.0.1:0", "--profile", "instant", "--data-dir"])
        .arg(data_directory)
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next_line().await.unwrap().unwrap();
    (child, create_client(&format!("http://{}", line.strip_prefix("listening on ").unwrap())))
}

#[tokio::test]
async fn acknowledged_changes_survive_sigkill() {
    let directory = tempfile::tempdir().unwrap();
    let data_directory = directory.path().join("new/data");
    let (mut child, client) = spawn_store(&data_directory).await;
    put_keys(&client, &["deleted", "kept", "overwritten"]).await;
    client.delete(&"deleted".into()).await.unwrap();
    let mut result = put_object(&client, "overwritten", "0", PutMode::Overwrite).await.unwrap();
    for restart_count in 1..=2 {
        child.kill().await.unwrap();
        let client;
        (child, client) = spawn_store(&data_directory).await;
        assert_eq!(list_keys(&client, "").await.unwrap(), ["kept", "overwritten"]);
        assert_eq!(get_object(&client, "kept").await.unwrap(), "kept");
        let mode = PutMode::Update(UpdateVersion::from(result));
        result = put_object(&client, "overwritten", restart_count.to_string(), mode).await.unwrap();
    }
}

#[test]
fn data_directory_admits_one_store() {
    let directory = tempfile::tempdir().unwrap();
    let options = StoreOptions { data_directory: Some(directory.path().into()), ..StoreOptions::default() };
    let _store = TestStore::start(options.clone()).unwrap();
    assert!(TestStore::start(options).err().unwrap().to_string().contains("another store is using"));
}

#[test]
fn foreign_files_in_the_data_directory_are_kept() {
    for name in ["staging/rows.npy", "staging/2026/rows.npy", "staging/.tmpAbC123", "objects/1"] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(&path, "content").unwrap();
        let options =
            StoreOptions { data_directory: Some(directory.path().into()), ..StoreOptions::default() };
        assert_eq!(TestStore::start(options).is_ok(), name.starts_with("staging"), "{name}");
        assert_eq!(std::fs::read_to_string(path).unwrap(), "content");
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn reads_are_correct_across_page_cache_hits_and_misses() {
    let directory = tempfile::tempdir().unwrap();
    let (_child, client) = spawn_store(directory.path()).await;
    let content = generate_bytes(16 << 20);
    put_object(&client, "key", content.clone(), PutMode::Create).await.unwrap();
    let file = std::fs::File::open(directory.path().join("objects/0")).unwrap();
    for offset in [0, 8 << 20] {
        rustix::fs::fadvise(&file, offset, std::num::NonZero::new(4 << 20), rustix::fs::Advice::DontNeed)
            .unwrap();
    }
    assert!(get_object(&client, "key").await.unwrap() == content);
}
