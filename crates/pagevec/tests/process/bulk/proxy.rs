//! An HTTP proxy in front of a node, through which a test observes and changes a command's requests.

use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode};
use bytes::Bytes;
use reqwest::Method;

use crate::support::Api;

pub type ProxyResponse = (StatusCode, Bytes);

pub struct ProxyRequest {
    pub method: Method,
    pub path: String,
    idempotency_key: Option<HeaderValue>,
    pub body: Bytes,
    upstream: Api,
}

impl ProxyRequest {
    pub async fn forward_to(self, upstream: Api) -> ProxyResponse {
        Self { upstream, ..self }.forward().await
    }

    pub async fn forward(self) -> ProxyResponse {
        let mut request = self.upstream.create_request(self.method, &self.path).body(self.body);
        if let Some(key) = self.idempotency_key {
            request = request.header("idempotency-key", key);
        }
        let response = request.send().await.unwrap();
        (response.status(), response.bytes().await.unwrap())
    }
}

/// Returns a client of the proxy, which runs until the test ends.
pub async fn start_proxy<F: Future<Output = ProxyResponse> + Send>(
    upstream: &Api,
    handle: impl Fn(ProxyRequest) -> F + Clone + Send + Sync + 'static,
) -> Api {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (api, upstream) = (Api::new(&format!("http://{}", listener.local_addr().unwrap())), upstream.clone());
    let router = axum::Router::new().fallback(async move |request: Request| {
        let (method, path) = (request.method().clone(), request.uri().to_string());
        let idempotency_key = request.headers().get("idempotency-key").cloned();
        let body = axum::body::to_bytes(request.into_body(), usize::MAX).await.unwrap_or_default();
        handle(ProxyRequest { method, path, idempotency_key, body, upstream }).await
    });
    tokio::spawn(async { axum::serve(listener, router).await });
    api
}

/// Answers `status` to each request whose path ends with `suffix`, without forwarding it.
pub async fn start_refusing_proxy(upstream: &Api, suffix: &'static str, status: StatusCode) -> Api {
    start_proxy(upstream, move |request| async move {
        if request.path.ends_with(suffix) { (status, Bytes::new()) } else { request.forward().await }
    })
    .await
}
