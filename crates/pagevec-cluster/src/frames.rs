//! Multiplexes messages over one stream.
//!
//! A message is cut into frames of at most [`MAX_FRAME_BYTES`]. The shortest unsent message goes
//! first, so a query call waits for at most one frame of a large write batch.

use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::io::AsyncReadExt;
use tokio::sync::Notify;

use crate::transport::{StreamReader, StreamWriter};

/// The largest payload of one frame.
pub const MAX_FRAME_BYTES: usize = 64 << 10;
/// The largest request or reply.
pub const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// Payload length (4), kind (1), last-frame flag (1), call id (8).
const HEADER_BYTES: usize = 14;
const READ_BUFFER_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageKind {
    Request,
    Reply,
    /// The caller no longer waits for the reply.
    Cancel,
    Ping,
    Pong,
}

impl MessageKind {
    const ALL: [Self; 5] = [Self::Request, Self::Reply, Self::Cancel, Self::Ping, Self::Pong];
}

#[derive(Debug)]
pub struct Message {
    pub kind: MessageKind,
    pub call_id: u64,
    pub payload: Bytes,
}

impl Message {
    pub fn without_payload(kind: MessageKind, call_id: u64) -> Self {
        Self { kind, call_id, payload: Bytes::new() }
    }
}

/// The outgoing side of a connection. It queues messages until [`Self::run`] supplies the stream.
#[derive(Default)]
pub struct MessageSender {
    state: Mutex<SenderState>,
    has_backlog: Notify,
}

#[derive(Default)]
struct SenderState {
    writer: Option<StreamWriter>,
    /// Whole frames, in the order of transmission.
    encoded: BytesMut,
    /// Whether `writer` may have buffered bytes, as TLS does when the socket is full.
    needs_flush: bool,
    /// The unsent remainders of messages that need several frames.
    large_messages: Vec<Message>,
}

impl MessageSender {
    /// Sends or queues `message`. A failure surfaces in [`Self::run`].
    pub fn send(&self, mut message: Message) {
        let mut state = self.state.lock();
        if message.payload.len() > MAX_FRAME_BYTES {
            state.large_messages.push(message);
        } else {
            let was_idle = state.encoded.is_empty() && !state.needs_flush;
            encode_next_frame(&mut message, &mut state.encoded);
            // Writing from the calling task saves a task wake-up per message. `run` waits on the
            // stream only while bytes are unsent, so the no-op waker never replaces its waker.
            let mut context = Context::from_waker(Waker::noop());
            if was_idle && matches!(state.poll_write(&mut context), Poll::Ready(Ok(()))) {
                return;
            }
        }
        drop(state);
        self.has_backlog.notify_one();
    }

    /// Drops the unsent remainder of a large message.
    pub fn discard(&self, call_id: u64) {
        self.state.lock().large_messages.retain(|message| message.call_id != call_id);
    }

    /// Writes queued messages to `writer` until it fails. The stream is closed when this future ends.
    pub async fn run(&self, writer: StreamWriter) -> io::Error {
        self.state.lock().writer = Some(writer);
        let _close_stream = scopeguard::guard((), |()| self.state.lock().writer = None);
        loop {
            if let Err(error) = poll_fn(|context| self.state.lock().poll_write(context)).await {
                return error;
            }
            if self.state.lock().encode_shortest_large_message() {
                tokio::task::yield_now().await;
            } else {
                self.has_backlog.notified().await;
            }
        }
    }
}

impl SenderState {
    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Some(writer) = &mut self.writer else { return Poll::Pending };
        while !self.encoded.is_empty() {
            self.needs_flush = true;
            match ready!(writer.as_mut().poll_write(context, &self.encoded))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written_bytes => self.encoded.advance(written_bytes),
            }
        }
        if self.needs_flush {
            ready!(writer.as_mut().poll_flush(context))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }

    /// Encodes one more frame. Returns false if no large message is queued.
    fn encode_shortest_large_message(&mut self) -> bool {
        let messages = &mut self.large_messages;
        let Some(index) = (0..messages.len()).min_by_key(|&index| messages[index].payload.len()) else {
            return false;
        };
        encode_next_frame(&mut messages[index], &mut self.encoded);
        if messages[index].payload.is_empty() {
            messages.remove(index);
        }
        true
    }
}

fn encode_next_frame(message: &mut Message, output: &mut BytesMut) {
    let length = message.payload.len().min(MAX_FRAME_BYTES);
    output.reserve(HEADER_BYTES + length);
    output.put_u32_le(length as u32);
    output.put_u8(message.kind as u8);
    output.put_u8(u8::from(length == message.payload.len()));
    output.put_u64_le(message.call_id);
    output.put_slice(&message.payload[..length]);
    message.payload.advance(length);
}

/// The incoming side of a connection.
pub struct MessageReceiver {
    reader: StreamReader,
    buffer: BytesMut,
    /// The frames received so far of each incomplete message, by call id.
    incomplete: FxHashMap<u64, Vec<u8>>,
}

impl MessageReceiver {
    pub fn new(reader: StreamReader) -> Self {
        Self { reader, buffer: BytesMut::new(), incomplete: FxHashMap::default() }
    }

    /// Receives one frame, and returns the message that it completes, if any. Cancellation-safe.
    pub async fn receive_frame(&mut self) -> io::Result<Option<Message>> {
        self.fill_buffer(HEADER_BYTES).await?;
        let mut header = &self.buffer[..HEADER_BYTES];
        let length = header.get_u32_le() as usize;
        let kind_index = usize::from(header.get_u8());
        let is_last = header.get_u8() != 0;
        let call_id = header.get_u64_le();
        let Some(&kind) = MessageKind::ALL.get(kind_index).filter(|_| length <= MAX_FRAME_BYTES) else {
            return Err(io::Error::other(format!("invalid frame of kind {kind_index} and length {length}")));
        };
        self.fill_buffer(HEADER_BYTES + length).await?;
        self.buffer.advance(HEADER_BYTES);
        let frame = self.buffer.split_to(length).freeze();

        let earlier_frames = self.incomplete.remove(&call_id);
        if kind == MessageKind::Cancel || (is_last && earlier_frames.is_none()) {
            return Ok(Some(Message { kind, call_id, payload: frame }));
        }
        let mut payload = earlier_frames.unwrap_or_default();
        if payload.len() + length > MAX_MESSAGE_BYTES {
            return Err(io::Error::other(format!("message exceeds {MAX_MESSAGE_BYTES} bytes")));
        }
        payload.extend_from_slice(&frame);
        if is_last {
            return Ok(Some(Message { kind, call_id, payload: payload.into() }));
        }
        self.incomplete.insert(call_id, payload);
        // A long transfer must not keep the worker thread from query tasks.
        tokio::task::yield_now().await;
        Ok(None)
    }

    async fn fill_buffer(&mut self, byte_count: usize) -> io::Result<()> {
        while self.buffer.len() < byte_count {
            self.buffer.reserve((byte_count - self.buffer.len()).max(READ_BUFFER_BYTES));
            let is_closed = match self.reader.read_buf(&mut self.buffer).await {
                // Nodes close a connection without a TLS alert, because frames have their own lengths.
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => true,
                result => result? == 0,
            };
            if is_closed {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the connection"));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    async fn receive_message(receiver: &mut MessageReceiver) -> Message {
        loop {
            if let Some(message) = receiver.receive_frame().await.unwrap() {
                return message;
            }
        }
    }

    #[tokio::test]
    async fn short_messages_overtake_a_large_one_in_transit() {
        let (near, far) = tokio::io::duplex(4096);
        let sender = MessageSender::default();
        let mut receiver = MessageReceiver::new(Box::pin(far));
        let payloads = [50 * MAX_FRAME_BYTES + 1, 2 * MAX_FRAME_BYTES, 10]
            .map(|length| (0..length).map(|index| (index % 251) as u8).collect::<Bytes>());
        let send = |index: usize| {
            let payload = payloads[index].clone();
            sender.send(Message { kind: MessageKind::Request, call_id: index as u64, payload });
        };
        let exchange = async {
            send(0);
            assert!(receiver.receive_frame().await.unwrap().is_none());
            send(1);
            send(2);
            for expected_index in [2, 1, 0] {
                let message = receive_message(&mut receiver).await;
                assert_eq!(message.call_id, expected_index as u64);
                assert_eq!(message.payload, payloads[expected_index]);
            }
        };
        tokio::select! {
            error = sender.run(Box::pin(near)) => panic!("{error}"),
            () = exchange => {}
        }
    }

    #[tokio::test]
    async fn an_oversized_frame_is_an_error() {
        let (mut near, far) = tokio::io::duplex(4096);
        near.write_all(&[0xff; HEADER_BYTES]).await.unwrap();
        let error = MessageReceiver::new(Box::pin(far)).receive_frame().await.unwrap_err();
        assert!(error.to_string().contains("length 4294967295"), "{error}");
    }
}
