//! Mutual authentication of two nodes by challenge and response.
//!
//! The secret is in the bucket, so whoever may read the data may join the cluster, and nothing has to
//! be configured. The secret never crosses a node-to-node connection. The traffic is not encrypted.

use std::io;

use pagevec_storage::{
    Environment, Priority, Store, StoreError, SwapOutcome, retry_on_corruption, seal, unseal,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::member::NodeId;
use crate::transport::Stream;
use pagevec_error::{Error, ErrorCode};

const SECRET_KEY: &str = "cluster/secret";
const SECRET_ATTEMPT_COUNT: usize = 10;
/// Starts every connection. The last byte is the protocol version.
const PREAMBLE: [u8; 8] = *b"pagevec\x01";

type Nonce = [u8; 32];

/// Proves the identity of the local node and checks that of its peers.
pub struct Authenticator {
    secret: [u8; 32],
    local_id: NodeId,
    environment: Environment,
}

impl Authenticator {
    /// Reads the cluster secret, or creates it if this is the first node.
    pub async fn load(store: &Store, local_id: NodeId, environment: Environment) -> Result<Self, Error> {
        for _ in 0..SECRET_ATTEMPT_COUNT {
            let read_secret = || async {
                let object = store.get(SECRET_KEY, Priority::Background).await?;
                object.map(|(bytes, _)| unseal(SECRET_KEY, &bytes)).transpose()
            };
            if let Some(secret) = retry_on_corruption(StoreError::is_corrupt, read_secret).await? {
                return Ok(Self { secret, local_id, environment });
            }
            let secret = generate_nonce(&environment);
            // After a conflict or an unknown outcome, the next read shows which secret won.
            if let SwapOutcome::Applied(_) = store.swap(SECRET_KEY, seal(SECRET_KEY, &secret), None).await {
                return Ok(Self { secret, local_id, environment });
            }
        }
        let message = format!("could not create {SECRET_KEY} in {SECRET_ATTEMPT_COUNT} attempts");
        Err(Error::new(ErrorCode::StoreUnavailable, message))
    }

    /// The connecting side. Another process at the address of `expected_id` counts as a refused
    /// connection, because it shows that the expected process has ended.
    pub async fn initiate(&self, stream: &mut Stream, expected_id: NodeId) -> io::Result<()> {
        let client_nonce = generate_nonce(&self.environment);
        stream.writer.write_all(&[&PREAMBLE[..], &client_nonce].concat()).await?;
        let server_id = NodeId(u64::from_le_bytes(read_array(stream).await?));
        if server_id != expected_id {
            let message = format!("expected node {expected_id}, but node {server_id} answered");
            return Err(io::Error::new(io::ErrorKind::ConnectionRefused, message));
        }
        let nonces = [client_nonce, read_array(stream).await?];
        check_proof(stream, self.compute_proof("server", server_id, &nonces)).await?;
        stream.writer.write_all(self.compute_proof("client", server_id, &nonces).as_bytes()).await
    }

    /// The accepting side.
    pub async fn respond(&self, stream: &mut Stream) -> io::Result<()> {
        let preamble = read_array(stream).await?;
        if preamble != PREAMBLE {
            let (expected, received) = (PREAMBLE.escape_ascii(), preamble.escape_ascii());
            return Err(io::Error::other(format!("expected the preamble {expected}, received {received}")));
        }
        let nonces = [read_array(stream).await?, generate_nonce(&self.environment)];
        let proof = self.compute_proof("server", self.local_id, &nonces);
        let response = [&self.local_id.0.to_le_bytes()[..], &nonces[1], proof.as_bytes()].concat();
        stream.writer.write_all(&response).await?;
        check_proof(stream, self.compute_proof("client", self.local_id, &nonces)).await
    }

    /// `side` keeps one side's proof from being replayed as the other's, and `server_id` keeps a proof
    /// from being relayed to another node.
    fn compute_proof(&self, side: &str, server_id: NodeId, nonces: &[Nonce; 2]) -> blake3::Hash {
        let transcript = [side.as_bytes(), &server_id.0.to_le_bytes(), nonces.as_flattened()].concat();
        blake3::keyed_hash(&self.secret, &transcript)
    }
}

async fn check_proof(stream: &mut Stream, expected: blake3::Hash) -> io::Result<()> {
    // Comparison of `blake3::Hash` values takes constant time.
    if blake3::Hash::from_bytes(read_array(stream).await?) == expected {
        return Ok(());
    }
    Err(io::Error::new(io::ErrorKind::PermissionDenied, format!("the peer does not know {SECRET_KEY}")))
}

async fn read_array<const LENGTH: usize>(stream: &mut Stream) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    stream.reader.read_exact(&mut bytes).await?;
    Ok(bytes)
}

fn generate_nonce(environment: &Environment) -> Nonce {
    let mut nonce = Nonce::default();
    for word in nonce.as_chunks_mut().0 {
        *word = environment.draw_u64().to_le_bytes();
    }
    nonce
}
