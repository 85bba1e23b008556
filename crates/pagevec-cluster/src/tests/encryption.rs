//! The bytes that a node writes to the network.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::io::AsyncWrite;

use super::*;

const TLS_RECORD_HEADER_BYTES: usize = 5;

#[derive(Default)]
struct Recording {
    writes: Vec<Vec<u8>>,
    /// The byte of the next write in which one bit is inverted.
    corrupted_index: Option<usize>,
}

/// Wraps a transport or a writer, and records the writes to outgoing connections.
struct Recorder<T> {
    inner: T,
    recording: Arc<Mutex<Recording>>,
}

#[async_trait]
impl Transport for Recorder<Arc<dyn Transport>> {
    fn get_address(&self) -> String {
        self.inner.get_address()
    }

    async fn connect(&self, address: &str) -> io::Result<Stream> {
        let Stream { reader, writer } = self.inner.connect(address).await?;
        Ok(Stream { reader, writer: Box::pin(Recorder { inner: writer, recording: self.recording.clone() }) })
    }

    async fn accept(&self) -> io::Result<Stream> {
        self.inner.accept().await
    }
}

impl AsyncWrite for Recorder<StreamWriter> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut bytes = bytes.to_vec();
        if let Some(index) = self.recording.lock().corrupted_index.take() {
            bytes[index] ^= 8;
        }
        let byte_count = ready!(self.inner.as_mut().poll_write(context, &bytes))?;
        self.recording.lock().writes.push(bytes[..byte_count].to_vec());
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.inner.as_mut().poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.inner.as_mut().poll_shutdown(context)
    }
}

async fn start_recorded_node(fixture: &Fixture) -> (Arc<Cluster>, Arc<Mutex<Recording>>) {
    let recording = Arc::<Mutex<Recording>>::default();
    let transport = Recorder { inner: fixture.network.bind("caller:1"), recording: recording.clone() };
    let node = fixture.start_node_with("caller", &fixture.store, Arc::new(transport)).await;
    recording.lock().writes.clear();
    (node, recording)
}

#[tokio::test(start_paused = true)]
async fn a_request_is_one_encrypted_record_in_one_write() {
    let fixture = Fixture::new();
    let callee = fixture.start_node("callee").await;
    let (caller, recording) = start_recorded_node(&fixture).await;
    let marker = b"privileged";
    let request = Echo { payload: marker.repeat(1000).into(), delay: Duration::ZERO };
    caller.call(&callee.get_local_member(), request, TIMEOUT).await.unwrap();
    let writes = std::mem::take(&mut recording.lock().writes);
    let [record] = &writes[..] else { panic!("{} writes, expected 1", writes.len()) };
    let record_length = usize::from(u16::from_be_bytes([record[3], record[4]]));
    assert_eq!(record.len(), TLS_RECORD_HEADER_BYTES + record_length);
    assert!(!record.windows(marker.len()).any(|window| window == marker));
}

#[tokio::test(start_paused = true)]
async fn an_inverted_bit_fails_the_call_and_the_connection_reopens() {
    let fixture = Fixture::new();
    let callee = fixture.start_node("callee").await;
    let (caller, recording) = start_recorded_node(&fixture).await;
    call_echo(&caller, &callee).await.unwrap();
    let request_bytes = recording.lock().writes[0].len();
    for index in TLS_RECORD_HEADER_BYTES..request_bytes {
        recording.lock().corrupted_index = Some(index);
        assert_eq!(call_echo(&caller, &callee).await.unwrap_err().code, ErrorCode::NodeUnreachable);
        sleep(Duration::from_millis(200)).await;
        assert_eq!(call_echo(&caller, &callee).await.unwrap(), "payload");
    }
}

/// The network's pipes hold less than one encrypted frame, so TLS buffers the end of the frame.
#[tokio::test(start_paused = true)]
async fn a_message_that_fills_the_socket_is_flushed_without_a_ping() {
    let fixture = Fixture { network: MemoryNetwork::new(Duration::ZERO), ..Fixture::new() };
    let nodes = fixture.start_nodes(2).await;
    let request = Echo { payload: vec![7; frames::MAX_FRAME_BYTES - 64].into(), delay: Duration::ZERO };
    nodes[0].call(&nodes[1].get_local_member(), request, Duration::from_millis(10)).await.unwrap();
}
