//! `pagevec serve`: one node, from startup to graceful shutdown.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Context;
use pagevec_cluster::{Role, TcpTransport};
use pagevec_node::Node;
use pagevec_storage::{Environment, RecordMirror, Store};
use pagevec_vector::Cpu;
use tokio_util::sync::CancellationToken;

use super::credentials::Credentials;
use super::process::{announce_url, listen_for_stop};
use super::serve_arguments::ServeArguments;
use crate::http::{self, Api, BodyReader, CodecPool, QueryObserver};

pub async fn run_serve(arguments: ServeArguments) -> anyhow::Result<()> {
    let ServeArguments { network, requests, .. } = &arguments;
    arguments.log.install_subscriber()?;
    let Credentials { keys, tls } = arguments.credentials.watch_credentials()?;
    network.check_exposure(&keys.borrow())?;
    let audit_log = arguments.audit.open_audit_log()?;
    let store_config = arguments.store.create_store_config()?;
    let mirror_config = arguments.store.create_mirror_config()?;
    let metrics = http::install_metrics_recorder()?;
    let mut stop = std::pin::pin!(listen_for_stop()?);

    let listener = http::bind_listener(network.listen)
        .with_context(|| format!("cannot listen on {}", network.listen))?;
    let address = listener.local_addr()?;
    let rpc_address = network.rpc_listen.unwrap_or(SocketAddr::new(address.ip(), 0));
    let transport = TcpTransport::bind(rpc_address, network.advertise_host.as_deref())
        .await
        .with_context(|| format!("cannot listen for other nodes on {rpc_address}"))?;
    let http_address = match &network.advertise_host {
        Some(host) if address.ip().is_unspecified() => format!("{host}:{}", address.port()),
        _ => address.to_string(),
    };
    let thread_count = arguments.get_thread_count().get();
    let start_node = async {
        let config = arguments.create_node_config(http_address);
        let environment = match config.cluster.role.includes(Role::Query) {
            true => Environment::with_query_priority(thread_count),
            false => Environment::system(thread_count),
        };
        let store = Store::connect(&store_config, environment.clone()).await?;
        if let Some(config) = &mirror_config {
            store.attach_mirror(RecordMirror::open(config, environment.clone()).context("--record-mirror")?);
        }
        super::allocator::configure_allocator(config.cluster.role, config.cluster.memory_bytes)?;
        tokio::spawn(super::allocator::release_idle_memory(environment.clone()));
        anyhow::Ok(Node::start(config, store, environment, Arc::new(transport)).await?)
    };
    let node = tokio::select! {
        node = start_node => node.with_context(|| format!("cannot start a node on the store {}", store_config.url))?,
        () = &mut stop => return Ok(()),
    };

    // Half of the threads at most, so that large bodies leave CPU time for queries.
    let codec_pool = CodecPool::new(thread_count / 2);
    let body_reader = BodyReader::new(
        requests.max_body_size.as_u64().try_into()?,
        node.get_memory_pool().clone(),
        codec_pool.clone(),
    );
    let stopping = CancellationToken::new();
    let query_observer = QueryObserver::new(requests.slow_query_threshold.into());
    let api = Api {
        node: node.clone(),
        bucket_id: node.compute_bucket_id(&format!("{:?}", (&store_config.endpoint, &store_config.url))),
        keys,
        audit_log: audit_log.clone(),
        requires_idempotency_key: requests.require_idempotency_key,
        query_body_reader: body_reader.with_separate_permits(),
        body_reader,
        codec_pool,
        metrics,
        query_observer,
        stopping: stopping.clone(),
    };
    let url = format!("{}://{address}", if tls.borrow().is_some() { "https" } else { "http" });
    let (version, instruction_set) = (env!("CARGO_PKG_VERSION"), Cpu::detect().get_instruction_set());
    tracing::info!(url, store = store_config.url, version, ?instruction_set, "serving");
    announce_url(&url);

    let leave = async {
        stop.await;
        tracing::info!("leaving the cluster");
        stopping.cancel();
        tokio::join!(node.drain(), tokio::time::sleep(requests.drain_delay.into()));
    };
    let router = http::create_router(Arc::new(api));
    http::serve_connections(listener, tls, router, leave, requests.write_timeout.into()).await;
    node.stop();
    if let Some(log) = audit_log
        && log.flush_records().await.is_err()
    {
        tracing::error!("exiting with unwritten audit records");
    }
    tracing::info!("stopped");
    Ok(())
}
