//! The S3 client over a connector that records requests and opens no socket.

use std::sync::Arc;

use bytes::Bytes;
use object_store::ClientOptions;
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService};
use parking_lot::Mutex;

use crate::{
    Credentials, Environment, Priority, S3Settings, Store, StoreConfig, StoreError, SwapOutcome,
    retry_on_corruption,
};

const ENDPOINT: &str = "http://127.0.0.1:9";

#[derive(Debug, Default)]
struct Recording {
    status: u16,
    body: &'static str,
    header: Option<(&'static str, &'static str)>,
    requests: Vec<HttpRequest>,
    client_count: usize,
}

#[derive(Debug, Clone, Default)]
struct RecordingConnector(Arc<Mutex<Recording>>);

impl RecordingConnector {
    fn set_response(&self, status: u16, body: &'static str) {
        let mut recording = self.0.lock();
        (recording.status, recording.body) = (status, body);
    }

    fn take_request_count(&self) -> usize {
        std::mem::take(&mut self.0.lock().requests).len()
    }
}

impl HttpConnector for RecordingConnector {
    fn connect(&self, _options: &ClientOptions) -> object_store::Result<HttpClient> {
        self.0.lock().client_count += 1;
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for RecordingConnector {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        self.0.lock().requests.push(request);
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        let Recording { status, body, header, .. } = *self.0.lock();
        let response = http::Response::builder()
            .status(status)
            .header("etag", "\"1\"")
            .header("content-length", body.len())
            .header("content-range", "bytes 0-3/4");
        let response =
            header.into_iter().fold(response, |response, (name, value)| response.header(name, value));
        Ok(response.body(Bytes::from(body).into()).unwrap())
    }
}

fn create_config(url: &str) -> StoreConfig {
    StoreConfig::new(url, Some(ENDPOINT.to_owned()), Credentials::from_keys("test-id", "test-secret"))
}

fn create_s3_config(endpoint: &str, variables: &[(&str, &str)]) -> StoreConfig {
    let get_variable = |name: &str| Some(variables.iter().find(|variable| variable.0 == name)?.1.to_owned());
    StoreConfig {
        endpoint: Some(endpoint.to_owned()),
        s3_settings: S3Settings::from_variables(get_variable),
        ..create_config("s3://bucket")
    }
}

/// Returns the requests of a PUT and of a swap.
async fn record_writes(config: StoreConfig) -> [HttpRequest; 2] {
    let connector = RecordingConnector::default();
    connector.set_response(200, "");
    let backend = config.build_backend(connector.clone()).unwrap();
    backend.put("key", "123456789".into()).await.unwrap();
    backend.swap("key", "123456789".into(), None).await.unwrap();
    std::mem::take(&mut connector.0.lock().requests).try_into().unwrap()
}

fn open_store(status: u16, body: &'static str, block_cache_bytes: u64) -> (Store, RecordingConnector) {
    let connector = RecordingConnector::default();
    connector.set_response(status, body);
    let backend = create_config("s3://bucket/a/b/").build_backend(connector.clone()).unwrap();
    (
        Store::from_backend(backend, block_cache_bytes, Default::default(), Environment::simulated(1)),
        connector,
    )
}

#[tokio::test(start_paused = true)]
async fn static_credentials_contact_only_the_endpoint() {
    let (store, connector) = open_store(200, "", 0);
    store.put("c/d", Bytes::new(), Priority::Head).await.unwrap();
    let recording = connector.0.lock();
    // Every credential provider that sends requests creates a second client.
    assert_eq!((recording.client_count, recording.requests.len()), (1, 1));
    assert_eq!(recording.requests[0].uri().to_string(), format!("{ENDPOINT}/bucket/a/b/c/d"));
    assert!(
        recording.requests[0].headers()["authorization"].to_str().unwrap().contains("Credential=test-id/")
    );
}

#[test]
fn invalid_settings_are_refused_before_a_client_exists() {
    let valid = create_config("s3://bucket");
    let cases = [
        (StoreConfig { credentials: Credentials::from_keys("", ""), ..valid.clone() }, "is empty"),
        (
            StoreConfig { endpoint: Some("127.0.0.1:9".to_owned()), ..valid.clone() },
            "must start with http://",
        ),
        (
            create_s3_config(ENDPOINT, &[("AWS_SSE_KMS_KEY_ID", "key")]),
            "unless AWS_SERVER_SIDE_ENCRYPTION is set",
        ),
        (create_s3_config(ENDPOINT, &[("AWS_SERVER_SIDE_ENCRYPTION", "rot13")]), "rot13"),
        (create_s3_config(ENDPOINT, &[("AWS_CHECKSUM_ALGORITHM", "md5")]), "md5"),
        (
            create_s3_config(ENDPOINT, &[("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "path")]),
            "expected false or true",
        ),
        (StoreConfig { ca_bundle: Some("text".into()), ..valid.clone() }, "has no PEM certificate"),
        (create_config("bucket/prefix"), "expected s3://BUCKET/PREFIX"),
        (create_config("s3:///prefix"), "bucket name"),
        (create_config("s3://bucket/../other"), "illegal"),
        (create_config("ftp://bucket"), "the scheme is ftp"),
        (create_config("gs://bucket"), "requires ambient credentials"),
    ];
    for (config, expected) in cases {
        let connector = RecordingConnector::default();
        let message = config.build_backend(connector.clone()).err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
        assert_eq!(connector.0.lock().client_count, 0);
    }
    // The cases show that this bundle fails before a client exists, so an earlier error does too.
    let config =
        StoreConfig { ca_bundle: Some("text".into()), ..create_config("s3://bucket--use1-az4--x-s3") };
    let error = Store::open(&config, Environment::simulated(1)).err();
    assert!(error.unwrap().to_string().contains("does not list keys in order"));
    assert!(!format!("{valid:?}").contains("test-secret"));
}

#[tokio::test(start_paused = true)]
async fn swap_is_sent_once_and_only_412_is_a_conflict() {
    for status in [400, 401, 403, 408, 409, 412, 429, 500, 503] {
        let (store, connector) = open_store(status, "<Code>RequestTimeout</Code>", 0);
        let outcome = store.swap("head", Bytes::new(), None).await;
        assert_eq!(outcome == SwapOutcome::Conflict, status == 412, "{outcome:?}");
        assert_eq!(
            matches!(outcome, SwapOutcome::Unknown(_)),
            [400, 408, 409, 429, 500, 503].contains(&status)
        );
        assert_eq!(matches!(outcome, SwapOutcome::Refused(_)), [401, 403].contains(&status));
        assert_eq!(connector.take_request_count(), 1);
    }
    assert!(matches!(
        open_store(400, "", 0).0.swap("head", Bytes::new(), None).await,
        SwapOutcome::Refused(_)
    ));
}

#[tokio::test(start_paused = true)]
async fn the_409_of_azure_for_an_existing_object_is_a_conflict() {
    let (store, _) = open_store(409, "<Code>BlobAlreadyExists</Code>", 0);
    assert_eq!(store.swap("head", Bytes::new(), None).await, SwapOutcome::Conflict);
}

#[tokio::test(start_paused = true)]
async fn only_transient_statuses_are_retried() {
    for (status, body, expected) in [
        (301, "<Code>PermanentRedirect</Code>", "Configuration"),
        (400, "<Code>AuthorizationHeaderMalformed</Code>", "Configuration"),
        (400, "<Code>RequestTimeout</Code>", "Unavailable"),
        (400, "<Code>KMS.ThrottlingException</Code>", "Throttled"),
        (403, "", "Configuration"),
        (404, "<Code>ContainerNotFound</Code>", "Configuration"),
        (404, "<Code>NoSuchBucket</Code>", "Configuration"),
        (404, "<Code>NoSuchKey</Code>", "NotFound"),
        (416, "", "Corrupt"),
        (500, "", "Unavailable"),
        (503, "", "Throttled"),
    ] {
        let (store, connector) = open_store(status, body, 0);
        let error = store.get_range("part", 0..4, Priority::Background).await.unwrap_err();
        assert!(format!("{error:?}").starts_with(expected), "{error:?}");
        assert_eq!(connector.take_request_count(), if error.is_transient() { 10 } else { 1 });
    }
}

#[tokio::test(start_paused = true)]
async fn store_that_ignores_conditions_is_refused() {
    let error = open_store(200, "", 0).0.verify_conditional_writes().await.unwrap_err();
    assert!(error.to_string().contains("lacks atomic conditional writes: 4 of 4"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn only_concurrent_identical_range_reads_are_merged() {
    let (store, connector) = open_store(206, "good", 0);
    let read = |key| store.get_range(key, 0..4, Priority::Query);
    let cancelled = tokio::time::timeout(std::time::Duration::from_millis(1), read("a"));
    let (cancelled, second, _) = tokio::join!(biased; cancelled, read("a"), read("b"));
    assert!(cancelled.is_err() && second.unwrap() == "good");
    assert_eq!(connector.take_request_count(), 2);
    read("a").await.unwrap();
    assert_eq!(connector.take_request_count(), 1);
    let _ = tokio::join!(store.get("head", Priority::Head), store.get("head", Priority::Head));
    assert_eq!(connector.take_request_count(), 2);
}

#[tokio::test(start_paused = true)]
async fn corrupt_bytes_do_not_stay_in_the_block_cache() {
    let (store, connector) = open_store(206, "flip", 1 << 20);
    let read_and_decode = || async {
        let bytes = store.get_range("part", 0..4, Priority::Query).await?;
        (bytes == "good")
            .then_some(())
            .ok_or(StoreError::Corrupt { key: "part".into(), message: "checksum".into() })
    };
    assert!(retry_on_corruption(StoreError::is_corrupt, read_and_decode).await.is_err());
    assert_eq!(connector.take_request_count(), 4);
    connector.set_response(206, "good");
    for expected_request_count in [1, 0] {
        retry_on_corruption(StoreError::is_corrupt, read_and_decode).await.unwrap();
        assert_eq!(connector.take_request_count(), expected_request_count);
    }
}

#[tokio::test(start_paused = true)]
async fn response_for_another_range_is_an_error() {
    for (status, range, expected) in [(206, 1..3, "1..3, got 0..4"), (200, 0..4, "Range header")] {
        let error =
            open_store(status, "good", 0).0.get_range("part", range, Priority::Query).await.unwrap_err();
        assert!(error.to_string().contains(expected) && !error.to_string().contains("good"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn missing_bucket_is_not_a_missing_object() {
    let (store, _) = open_store(404, "<Code>NoSuchBucket</Code>", 0);
    assert!(matches!(store.get("head", Priority::Head).await, Err(StoreError::Configuration { .. })));
}

#[tokio::test(start_paused = true)]
async fn status_404_of_a_gateway_proves_no_absence() {
    let (_, version) = open_store(200, "", 0).0.get("head", Priority::Head).await.unwrap().unwrap();
    let (store, _) = open_store(404, "404 page not found", 0);
    for result in [
        store.get("head", Priority::Head).await.map(drop),
        store.get_range("part", 0..4, Priority::Query).await.map(drop),
        store.list("heads", None, None, Priority::Query).await.map(drop),
        store.delete(vec!["c".to_owned()]).await,
    ] {
        assert!(matches!(result, Err(StoreError::Unavailable { .. })), "{result:?}");
    }
    assert!(matches!(store.swap("head", Bytes::new(), Some(&version)).await, SwapOutcome::Unknown(_)));
    let (store, _) = open_store(404, "<Code>NoSuchKey</Code>", 0);
    assert!(store.delete(vec!["c".to_owned(), "d".to_owned()]).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn status_200_with_another_body_ends_no_listing_and_confirms_no_write() {
    for body in [
        "<Error><Code>InternalError</Code></Error>",
        "<html><body>maintenance</body></html>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
    ] {
        let (store, _) = open_store(200, body, 0);
        let error = store.list("heads", None, None, Priority::Query).await.unwrap_err();
        assert!(error.is_transient() && error.to_string().contains(body), "{error}");
        assert!(store.put("part", Bytes::new(), Priority::Head).await.unwrap_err().is_transient());
        assert!(matches!(store.swap("head", Bytes::new(), None).await, SwapOutcome::Unknown(_)));
    }
}

#[tokio::test(start_paused = true)]
async fn each_empty_page_of_a_listing_has_its_own_timeout() {
    let body = "<ListBucketResult><NextContinuationToken>1</NextContinuationToken></ListBucketResult>";
    let (store, connector) = open_store(200, body, 0);
    let send_last_page = async {
        tokio::time::sleep(std::time::Duration::from_secs(10)).await;
        let body = "<ListBucketResult><Contents><Key>a/b/nodes/1</Key><Size>0</Size>\
                    <LastModified>2025-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>";
        connector.set_response(200, body);
    };
    let (entries, ()) = tokio::join!(store.list("nodes", None, None, Priority::Head), send_last_page);
    assert_eq!(entries.unwrap()[0].key, "nodes/1");
}

#[tokio::test]
async fn damaged_reads_of_different_objects_do_not_count_together() {
    let mut damaged_keys = ["a", "b", "c", "a", "b", "c", "a"].into_iter();
    let read_objects = || {
        let create_error = |key: &str| StoreError::Corrupt { key: key.into(), message: "checksum".into() };
        std::future::ready(damaged_keys.next().map(create_error).map_or(Ok(()), Err))
    };
    assert_eq!(retry_on_corruption(StoreError::is_corrupt, read_objects).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn denied_key_of_a_bulk_delete_is_not_retried() {
    let body = "<DeleteResult><Error><Key>a/b/c</Key><Code>AccessDenied</Code><Message>no</Message></Error>\
                </DeleteResult>";
    let (store, connector) = open_store(200, body, 0);
    assert!(matches!(store.delete(vec!["c".to_owned()]).await, Err(StoreError::Configuration { .. })));
    assert_eq!(connector.take_request_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn error_inside_the_200_of_a_bulk_delete_is_classified_by_its_code() {
    for (body, expected) in [
        ("<Error><Code>SlowDown</Code></Error>", "Throttled"),
        ("<Error><Code>AccessDenied</Code></Error>", "Configuration"),
        ("<Error><Code>InternalError</Code></Error>", "Unavailable"),
    ] {
        let error = open_store(200, body, 0).0.delete(vec!["c".to_owned()]).await.unwrap_err();
        assert!(format!("{error:?}").starts_with(expected), "{error:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn status_404_of_a_credential_provider_is_not_a_missing_object() {
    let connector = RecordingConnector::default();
    connector.set_response(404, "");
    let backend = create_config("s3://bucket").build_backend(connector).unwrap();
    let result = object_store::ObjectStoreExt::get(&backend.client, &"key".into()).await;
    let Err(object_store::Error::NotFound { source, .. }) = result else { panic!("expected NotFound") };
    // A credential provider wraps its failed request in this way.
    let error = crate::failure::classify_error("key", &object_store::Error::Generic { store: "S3", source });
    assert!(matches!(error, StoreError::Configuration { .. }), "{error:?}");
}

#[tokio::test(start_paused = true)]
async fn error_omits_the_token_that_the_store_repeats() {
    let body =
        "<Error><Code>InvalidToken</Code><Message>malformed</Message><Token-0>secret</Token-0></Error>";
    let (store, _) = open_store(400, body, 0);
    let range_error = store.get_range("part", 0..4, Priority::Query).await.unwrap_err();
    for error in [range_error, store.get("head", Priority::Head).await.unwrap_err()] {
        let message = error.to_string();
        assert!(message.contains("malformed") && !message.contains("secret"), "{message}");
    }
}

#[tokio::test(start_paused = true)]
async fn version_id_or_delete_marker_shows_a_versioned_bucket() {
    for (status, header, expected) in [
        (200, None, false),
        (200, Some(("x-amz-version-id", "null")), true),
        (200, Some(("x-amz-version-id", "v-41")), true),
        (200, Some(("x-ms-version-id", "2026-01-01T00:00:00.0000000Z")), true),
        (200, Some(("x-goog-generation", "41")), false),
        (404, Some(("x-amz-delete-marker", "true")), true),
        (404, Some(("x-amz-delete-marker", "false")), false),
    ] {
        let (store, connector) = open_store(status, "<Error><Code>NoSuchKey</Code></Error>", 0);
        connector.0.lock().header = header;
        store.get("key", Priority::Head).await.unwrap();
        connector.0.lock().header = None;
        connector.0.lock().status = 404;
        assert_eq!(store.is_versioned().await, Ok(expected), "{header:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_provider_that_hides_soft_delete_may_retain_objects() {
    let may_hide_retention = |backend: &crate::backend::Backend| {
        backend.retention_signs.may_hide_retention.load(std::sync::atomic::Ordering::Relaxed)
    };
    let config = StoreConfig::new(
        "az://container",
        Some(ENDPOINT.to_owned()),
        Credentials::from_keys("test", "dGVzdA=="),
    );
    assert!(may_hide_retention(&config.build_backend(RecordingConnector::default()).unwrap()));
    for header in [None, Some(("x-goog-generation", "41"))] {
        let (store, connector) = open_store(200, "", 0);
        connector.0.lock().header = header;
        store.get("key", Priority::Head).await.unwrap();
        assert_eq!(may_hide_retention(store.get_backend()), header.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn writes_carry_a_checksum_and_the_configured_encryption() {
    let kms = [
        ("AWS_SERVER_SIDE_ENCRYPTION", "aws:kms"),
        ("AWS_SSE_KMS_KEY_ID", "alias/rows"),
        ("AWS_SSE_BUCKET_KEY_ENABLED", "true"),
    ];
    let cases: [(&[_], _, _); 6] = [
        // The check value of CRC-64/NVME.
        (&[], "x-amz-checksum-crc64nvme", Some("rosUhgp5mIg=")),
        (
            &[("AWS_CHECKSUM_ALGORITHM", "SHA256")],
            "x-amz-checksum-sha256",
            Some("FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU="),
        ),
        (&[("AWS_REQUEST_CHECKSUM_CALCULATION", "WHEN_REQUIRED")], "x-amz-checksum-crc64nvme", None),
        (&kms, "x-amz-server-side-encryption", Some("aws:kms")),
        (&kms, "x-amz-server-side-encryption-aws-kms-key-id", Some("alias/rows")),
        (&kms, "x-amz-server-side-encryption-bucket-key-enabled", Some("true")),
    ];
    for (variables, header, expected) in cases {
        for request in record_writes(create_s3_config("https://127.0.0.1:9", variables)).await {
            assert_eq!(
                request.headers().get(header).map(|value| value.to_str().unwrap()),
                expected,
                "{header}"
            );
        }
    }
    assert!(!format!("{:?}", create_s3_config(ENDPOINT, &kms)).contains("alias/rows"));
}

#[tokio::test(start_paused = true)]
async fn virtual_hosted_style_names_the_bucket_once() {
    for (endpoint, expected) in [
        ("https://localhost:9/", "https://bucket.localhost:9/key"),
        ("https://bucket.localhost:9", "https://bucket.localhost:9/key"),
        ("https://127.0.0.1:9", "https://127.0.0.1:9/bucket/key"),
        ("https://[::1]:9", "https://[::1]:9/bucket/key"),
    ] {
        let config = create_s3_config(endpoint, &[("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true")]);
        assert_eq!(record_writes(config).await[0].uri(), expected);
    }
}
