//! The accepting side of connections: runs one task per request.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use pagevec_error::{Error, ErrorCode, catch_panic};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::task::AbortHandle;
use tokio::time::sleep;

use crate::frames::{Message, MessageKind, MessageReceiver, MessageSender};
use crate::handshake::Connector;
use crate::rpc::{HandlerTable, encode_error};
use crate::tasks::TaskScope;
use crate::transport::Stream;

/// The pause after a failed accept, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_CALLS_PER_CONNECTION: usize = 16_384;

pub struct Server {
    pub connector: Arc<Connector>,
    pub handlers: Arc<HandlerTable>,
    pub tasks: TaskScope,
}

pub async fn accept_connections(server: Arc<Server>) {
    loop {
        match server.connector.transport.accept().await {
            Ok(stream) => {
                let connection = serve_connection(server.clone(), stream);
                server
                    .tasks
                    .spawn(connection.map(|error| tracing::debug!(%error, "incoming connection ended")));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

#[derive(Default)]
struct Connection {
    sender: MessageSender,
    running_calls: Mutex<FxHashMap<u64, AbortHandle>>,
}

/// Returns the reason why the connection ended.
async fn serve_connection(server: Arc<Server>, stream: Stream) -> io::Error {
    let stream = match server.connector.accept_session(stream).await {
        Ok(stream) => stream,
        Err(error) => return error,
    };
    let connection = scopeguard::guard(Arc::new(Connection::default()), |connection| {
        let running_calls = std::mem::take(&mut *connection.running_calls.lock());
        running_calls.values().for_each(AbortHandle::abort);
    });
    tokio::select! {
        biased;
        error = connection.sender.run(stream.writer) => error,
        error = receive_requests(&server, &connection, MessageReceiver::new(stream.reader)) => error,
    }
}

async fn receive_requests(
    server: &Arc<Server>,
    connection: &Arc<Connection>,
    mut receiver: MessageReceiver,
) -> io::Error {
    loop {
        let message = match receiver.receive_frame().await {
            Ok(Some(message)) => message,
            Ok(None) => continue,
            Err(error) => return error,
        };
        match message.kind {
            MessageKind::Request => start_call(server, connection, message),
            MessageKind::Cancel => {
                let task = connection.running_calls.lock().remove(&message.call_id);
                task.inspect(|task| task.abort());
            }
            MessageKind::Ping => connection.sender.send(Message { kind: MessageKind::Pong, ..message }),
            kind => return io::Error::other(format!("a caller sent a {kind:?} message")),
        }
    }
}

fn start_call(server: &Arc<Server>, connection: &Arc<Connection>, request: Message) {
    let call_id = request.call_id;
    // The lock is held until the task is recorded, so the task cannot remove its entry earlier.
    let mut running_calls = connection.running_calls.lock();
    if running_calls.len() >= MAX_CALLS_PER_CONNECTION {
        let message = format!("{MAX_CALLS_PER_CONNECTION} calls from this node are already running");
        let payload = encode_error(Error::new(ErrorCode::Overloaded, message));
        return connection.sender.send(Message { kind: MessageKind::Reply, call_id, payload });
    }
    let (server, connection) = (server.clone(), connection.clone());
    let environment = server.tasks.environment.clone();
    let task = tokio::spawn(environment.bind_task(async move {
        let reply = catch_panic("the handler", server.handlers.handle_remote(request.payload)).await;
        let payload = reply.unwrap_or_else(encode_error);
        connection.sender.send(Message { kind: MessageKind::Reply, call_id, payload });
        connection.running_calls.lock().remove(&call_id);
    }));
    running_calls.insert(call_id, task.abort_handle());
}
