//! Child processes and requests.

use std::process::Stdio;
use std::time::Duration;

use pagevec_store::{StoreOptions, TestStore};
use reqwest::header::HeaderMap;
use reqwest::{Method, RequestBuilder};
use rustix::process::{Pid, Signal};
use serde_json::{Value as Json, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

/// Bounds a wait that only a defect exhausts.
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub fn start_store() -> TestStore {
    TestStore::start(StoreOptions::default()).unwrap()
}

/// Returns a command for the executable that inherits no variable.
pub fn create_command() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_pagevec"));
    command.env_clear().envs([("PAGEVEC_THREADS", "2"), ("PAGEVEC_MEMORY", "1GiB")]);
    command.stdin(Stdio::null()).kill_on_drop(true);
    command
}

pub fn create_serve_command(store: &TestStore, flags: &[&str]) -> Command {
    let mut command = create_command();
    command.args(["serve", "--store", "s3://pagevec/test", "--endpoint", &store.get_endpoint()]).args(flags);
    command.envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")]);
    command.envs([
        ("PAGEVEC_LISTEN", "127.0.0.1:0"),
        ("PAGEVEC_FLUSH_INTERVAL", "200ms"),
        ("PAGEVEC_LOG", "warn"),
    ]);
    command
}

/// Runs a command that must fail, and returns its stderr.
pub async fn expect_failure(command: &mut Command) -> String {
    let output = tokio::time::timeout(TIMEOUT, command.output()).await.unwrap().unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll)
        .await
        .unwrap_or_else(|_| panic!("timeout waiting until {description}"));
}

pub fn send_signal(child: &Child, signal: Signal) {
    let id = Pid::from_raw(child.id().unwrap().try_into().unwrap()).unwrap();
    rustix::process::kill_process(id, signal).unwrap();
}

/// A response with its body parsed.
#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Json,
}

impl Reply {
    pub async fn receive(request: RequestBuilder) -> Self {
        let response = request.send().await.unwrap();
        let (status, headers) = (response.status().as_u16(), response.headers().clone());
        let text = response.text().await.unwrap();
        Self { status, headers, body: serde_json::from_str(&text).unwrap_or(Json::String(text)) }
    }

    #[track_caller]
    pub fn expect_success(self) -> Json {
        assert!((200..300).contains(&self.status), "{self:?}");
        self.body
    }

    #[track_caller]
    pub fn expect_error(&self, status: u16, code: &str, cause: &str) {
        assert_eq!((self.status, self.body["code"].as_str()), (status, Some(code)), "{}", self.body);
        assert!(self.body["error"].as_str().unwrap().contains(cause), "expected {cause:?} in {}", self.body);
    }
}

/// A client of one node.
#[derive(Clone)]
pub struct Api {
    pub url: String,
    pub http: reqwest::Client,
    pub key: Option<&'static str>,
}

impl Api {
    pub fn new(url: &str) -> Self {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(TIMEOUT).build().unwrap();
        Self { url: url.to_owned(), http, key: None }
    }

    pub fn with_key(&self, key: &'static str) -> Self {
        Self { key: Some(key), ..self.clone() }
    }

    pub fn create_request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{}{path}", self.url));
        self.key.into_iter().fold(request, RequestBuilder::bearer_auth)
    }

    pub async fn get_path(&self, path: &str) -> Reply {
        Reply::receive(self.create_request(Method::GET, path)).await
    }

    /// Posts `body` to `/v2/namespaces/{path}`.
    pub async fn post_body(&self, path: &str, body: impl ToString) -> Reply {
        Reply::receive(
            self.create_request(Method::POST, &format!("/v2/namespaces/{path}")).body(body.to_string()),
        )
        .await
    }

    pub async fn upsert_row(&self, namespace: &str, id: u64) -> Reply {
        self.post_body(namespace, json!({"upsert_rows": [{"id": id, "vector": [1.0, id]}]})).await
    }

    pub async fn count_rows(&self, namespace: &str) -> Reply {
        self.post_body(&format!("{namespace}/query"), json!({"aggregate_by": {"count": ["Count"]}})).await
    }

    pub async fn is_listening(&self) -> bool {
        self.create_request(Method::GET, "/healthz").send().await.is_ok()
    }
}

/// A `pagevec serve` process, killed on drop.
pub struct Node {
    pub child: Child,
    pub api: Api,
}

impl Node {
    pub async fn start(store: &TestStore, flags: &[&str]) -> Self {
        let node = Self::spawn(&mut create_serve_command(store, flags)).await;
        wait_until("the node is ready", async || node.api.get_path("/readyz").await.status == 200).await;
        node
    }

    pub async fn spawn(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let line = tokio::time::timeout(TIMEOUT, lines.next_line())
            .await
            .unwrap()
            .unwrap()
            .expect("the node exited");
        Self { child, api: Api::new(line.strip_prefix("listening on ").unwrap()) }
    }
}
