//! S3 semantics. The `check_*` functions also run against a sharded store.

use futures::StreamExt;
use futures::future::join_all;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::multipart::MultipartStore;
use object_store::{Error, GetOptions, GetRange, UpdateVersion};
use pagevec_store::Counters;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::*;

pub async fn check_reads(client: &AmazonS3) {
    let content = generate_bytes(3_000_000);
    let path = Path::parse("reads/a b+c&d=é<>%20").unwrap();
    let etag = client.put(&path, content.clone().into()).await.unwrap().e_tag;
    assert_eq!(get_object(client, path.as_ref()).await.unwrap(), content);
    assert_eq!(list_keys(client, "reads").await.unwrap(), [path.as_ref()]);
    let metadata = client.head(&path).await.unwrap();
    assert_eq!((metadata.size, &metadata.e_tag), (3_000_000, &etag));

    for (range, expected) in [
        (GetRange::Bounded(7..8), 7..8),
        (GetRange::Bounded(1_000..900_000), 1_000..900_000),
        (GetRange::Bounded(2_999_990..4_000_000), 2_999_990..3_000_000),
        (GetRange::Offset(2_500_000), 2_500_000..3_000_000),
        (GetRange::Suffix(10), 2_999_990..3_000_000),
    ] {
        let result = client.get_opts(&path, GetOptions::new().with_range(Some(range))).await.unwrap();
        assert_eq!(result.bytes().await.unwrap(), content.slice(expected));
    }
    assert_error_contains(client.get_range(&path, 3_000_000..3_000_001).await, "InvalidRange");

    let get_conditionally = async |options| client.get_opts(&path, options).await;
    let modified_time = Some(metadata.last_modified);
    assert!(get_conditionally(GetOptions::new().with_if_match(etag.clone())).await.is_ok());
    assert!(get_conditionally(GetOptions::new().with_if_unmodified_since(modified_time)).await.is_ok());
    let result = get_conditionally(GetOptions::new().with_if_match(Some("\"other\""))).await;
    assert!(matches!(result, Err(Error::Precondition { .. })));
    let result = get_conditionally(GetOptions::new().with_if_none_match(etag)).await;
    assert!(matches!(result, Err(Error::NotModified { .. })));
    let result = get_conditionally(GetOptions::new().with_if_modified_since(modified_time)).await;
    assert!(matches!(result, Err(Error::NotModified { .. })));

    assert!(matches!(get_object(client, "reads/absent").await, Err(Error::NotFound { .. })));
    put_object(client, "reads/empty", "", PutMode::Create).await.unwrap();
    assert_eq!(get_object(client, "reads/empty").await.unwrap(), "");
}

pub async fn check_conditional_writes(client: &AmazonS3) {
    let mut mode = PutMode::Create;
    for round in 0..20 {
        let writes =
            (0..16).map(|writer| put_object(client, "head", format!("{round} {writer}"), mode.clone()));
        let mut winners = Vec::new();
        for (writer, result) in join_all(writes).await.into_iter().enumerate() {
            match result {
                Ok(result) => winners.push((writer, result)),
                Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => {}
                Err(error) => panic!("{error}"),
            }
        }
        let [(writer, result)] = winners.try_into().expect("exactly one writer succeeds");
        assert_eq!(get_object(client, "head").await.unwrap(), format!("{round} {writer}"));
        mode = PutMode::Update(UpdateVersion::from(result));
    }
    assert!(matches!(put_object(client, "absent", "x", mode).await, Err(Error::Precondition { .. })));
}

pub async fn check_listing(client: &AmazonS3) {
    let keys = ["list/a", "list/b/1", "list/b/2", "list/b/3/x", "list/b0", "list/c/1", "list/d"];
    put_keys(client, &keys).await;
    put_keys(client, &["list0", "lisa"]).await;
    assert_eq!(list_keys(client, "list").await.unwrap(), keys);
    let suffix = client.list_with_offset(Some(&"list".into()), &"list/b/2".into());
    let suffix: Vec<_> = suffix.map_ok(|object| object.location.to_string()).try_collect().await.unwrap();
    assert_eq!(suffix, keys[3..]);

    for page_size in 1..=6 {
        let (mut names, mut page_token) = (Vec::new(), None);
        loop {
            let (delimiter, max_keys) = (Some("/".into()), Some(page_size));
            let options = PaginatedListOptions { delimiter, max_keys, page_token, ..Default::default() };
            let page = client.list_paginated(Some("list/"), options).await.unwrap();
            let entry_count = page.result.objects.len() + page.result.common_prefixes.len();
            assert_eq!(entry_count, page_size.min(5 - names.len()));
            names.extend(page.result.objects.iter().map(|object| object.location.to_string()));
            names.extend(page.result.common_prefixes.iter().map(|prefix| format!("{prefix}/")));
            page_token = page.page_token;
            if page_token.is_none() {
                break;
            }
        }
        names.sort();
        assert_eq!(names, ["list/a", "list/b/", "list/b0", "list/c/", "list/d"]);
    }
}

pub async fn check_deletes(client: &AmazonS3) {
    let keys: Vec<_> = (0..1_100).map(|index| format!("many/{index:04}&")).collect();
    put_keys(client, &keys).await;
    assert_eq!(list_keys(client, "many").await.unwrap(), keys);
    let mut paths: Vec<_> = keys[1..].iter().map(|key| Ok(Path::parse(key).unwrap())).collect();
    paths.push(Ok("many/absent".into()));
    let _: Vec<_> = client.delete_stream(futures::stream::iter(paths).boxed()).try_collect().await.unwrap();
    assert_eq!(list_keys(client, "many").await.unwrap(), keys[..1]);
}

pub async fn check_multipart(client: &AmazonS3) {
    let content = generate_bytes(11 << 20);
    let path = Path::from("multipart/object");
    let upload_id = client.create_multipart(&path).await.unwrap();
    let mut parts = Vec::new();
    for (index, part) in content.chunks(5 << 20).enumerate().rev() {
        parts.insert(0, client.put_part(&path, &upload_id, index, part.to_vec().into()).await.unwrap());
    }
    assert!(matches!(client.head(&path).await, Err(Error::NotFound { .. })));
    assert_error_contains(
        client.complete_multipart(&path, &upload_id, parts[1..].to_vec()).await,
        "InvalidPart",
    );
    client.complete_multipart(&path, &upload_id, parts).await.unwrap();
    assert_eq!(get_object(client, path.as_ref()).await.unwrap(), content);

    let upload_id = client.create_multipart(&path).await.unwrap();
    let uploads = (0..2).map(|index| client.put_part(&path, &upload_id, index, "small".into()));
    let parts: Vec<_> = join_all(uploads).await.into_iter().map(Result::unwrap).collect();
    assert_error_contains(
        client.complete_multipart(&path, &upload_id, parts.clone()).await,
        "EntityTooSmall",
    );
    client.abort_multipart(&path, &upload_id).await.unwrap();
    assert_error_contains(client.complete_multipart(&path, &upload_id, parts).await, "NoSuchUpload");
}

#[tokio::test]
async fn reads_honor_ranges_and_conditions() {
    check_reads(&start_store().1).await;
}

#[tokio::test]
async fn concurrent_conditional_writes_have_one_winner() {
    check_conditional_writes(&start_store().1).await;
}

#[tokio::test]
async fn listing_pages_through_keys_and_common_prefixes() {
    check_listing(&start_store().1).await;
}

#[tokio::test]
async fn batch_delete_removes_the_named_keys() {
    check_deletes(&start_store().1).await;
}

#[tokio::test]
async fn multipart_upload_is_atomic_and_validated() {
    check_multipart(&start_store().1).await;
}

#[tokio::test]
async fn reads_during_overwrites_return_one_version() {
    let (_store, client) = start_store();
    let write_version =
        async |version| put_object(&client, "key", vec![version; 600_000], PutMode::Overwrite).await;
    write_version(0).await.unwrap();
    let writer = async {
        for version in 1..=100 {
            write_version(version).await.unwrap();
        }
    };
    let reader = async {
        let mut version = 0;
        while version < 100 {
            let content = get_object(&client, "key").await.unwrap();
            assert!(content[0] >= version && content.iter().all(|byte| *byte == content[0]));
            version = content[0];
        }
    };
    tokio::join!(writer, reader);
}

#[tokio::test]
async fn truncated_upload_stores_nothing() {
    let (store, client) = start_store();
    let mut stream = tokio::net::TcpStream::connect(store.get_address()).await.unwrap();
    stream
        .write_all(b"PUT /pagevec/key HTTP/1.1\r\nHost: test\r\nContent-Length: 10\r\n\r\nhalf")
        .await
        .unwrap();
    stream.shutdown().await.unwrap();
    let _ = stream.read_to_end(&mut Vec::new()).await;
    assert!(matches!(get_object(&client, "key").await, Err(Error::NotFound { .. })));
}

#[tokio::test]
async fn unsupported_requests_are_refused() {
    let (store, client) = start_store();
    put_keys(&client, &["key"]).await;
    assert_error_contains(client.copy(&"key".into(), &"copy".into()).await, "NotImplemented");
    for (path, expected_status) in [("/pagevec/key?acl", 501), ("/other/key", 404), ("/pagevec/%ff", 400)] {
        assert_eq!(
            reqwest::get(store.get_endpoint() + path).await.unwrap().status(),
            expected_status,
            "{path}"
        );
    }
}

#[tokio::test]
async fn stats_count_requests_and_bytes_by_prefix() {
    let (store, client) = start_store();
    put_object(&client, "a/b/key", generate_bytes(100), PutMode::Create).await.unwrap();
    client.get_range(&"a/b/key".into(), 10..40).await.unwrap();
    client.head(&"a/b/key".into()).await.unwrap();
    list_keys(&client, "a").await.unwrap();
    reqwest::Client::new().delete(store.get_endpoint() + "/pagevec/a/b/key").send().await.unwrap();
    let stats = fetch_stats(&store).await;
    let expected =
        Counters { read_count: 2, read_bytes: 30, write_count: 2, write_bytes: 100, ..Counters::default() };
    assert_eq!(stats.prefixes["a/b/"], expected);
    assert_eq!(stats.total, Counters { read_count: 3, list_count: 1, ..expected });
    assert!(list_keys(&client, "a").await.unwrap().is_empty());
}

#[tokio::test]
async fn directory_bucket_refuses_a_signed_request_without_a_valid_session() {
    const BUCKET: &str = "records--use1-az4--x-s3";
    let store = TestStore::start(StoreOptions { bucket: BUCKET.into(), ..StoreOptions::default() }).unwrap();
    let send_request = async |path: &str, token: &str| {
        let request = reqwest::Client::new()
            .get(format!("{}/{BUCKET}{path}", store.get_endpoint()))
            .header("authorization", "AWS4-HMAC-SHA256 Credential=test/scope")
            .header("x-amz-s3session-token", token);
        request.send().await.unwrap().text().await.unwrap()
    };
    let session = send_request("?session", "").await;
    let token = session.split("SessionToken>").nth(1).unwrap().trim_end_matches("</");
    for (path, token, expected_code) in [
        ("/key", "", "AccessDenied"),
        ("/key", "1", "ExpiredToken"),
        ("/key", token, "NoSuchKey"),
        ("?list-type=2&prefix=a", token, "InvalidRequest"),
    ] {
        let body = send_request(path, token).await;
        assert!(body.contains(expected_code), "expected {expected_code} in {body}");
    }
}
