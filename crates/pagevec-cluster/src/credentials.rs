//! The certificates of a node, derived from the secret in the bucket so that nothing has to be configured.
//!
//! Every node derives the same certificate authority from the secret, and issues itself a certificate for a
//! random key that never leaves the process. The node id is a hash of that certificate.

use pagevec_error::{Error, ErrorCode};
use pagevec_storage::{
    Environment, ObjectVersion, Priority, Store, StoreError, SwapOutcome, retry_on_corruption, seal, unseal,
};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer};

use crate::member::NodeId;

pub const SECRET_KEY: &str = "cluster/secret";
/// The name in every node certificate. Nodes are distinguished by [`compute_node_id`].
pub const SERVER_NAME: &str = "node.pagevec.invalid";
const SECRET_ATTEMPT_COUNT: usize = 10;
/// The DER bytes that precede the 32-byte seed in the PKCS #8 encoding of an Ed25519 key (RFC 8410).
const ED25519_PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

type Seed = [u8; 32];

pub struct Credentials {
    pub authority: CertificateDer<'static>,
    pub certificate: CertificateDer<'static>,
    pub private_key: PrivateKeyDer<'static>,
}

impl Credentials {
    /// `stored` is the result of [`read_secret`]. With `is_standby`, the object stays as it is.
    pub async fn load(
        store: &Store,
        environment: &Environment,
        stored: Option<StoredSecret>,
        is_standby: bool,
    ) -> Result<Self, Error> {
        let secret = match (is_standby, stored) {
            (true, Some(stored)) => stored.secret,
            (true, None) => {
                let message = format!(
                    "the store has no {SECRET_KEY}, so it has no fleet to replace: start without --standby"
                );
                return Err(Error::new(ErrorCode::InvalidInput, message));
            }
            (false, stored) => store_secret(store, environment, stored).await?,
        };
        Self::issue(&secret, &generate_seed(environment)).map_err(|error| {
            Error::new(ErrorCode::Internal, format!("cannot issue the node certificate: {error}"))
        })
    }

    /// Ed25519 signatures use no randomness, so a simulation's seed determines its node ids.
    fn issue(secret: &Seed, node_seed: &Seed) -> Result<Self, rcgen::Error> {
        let authority_key = create_key_pair(&blake3::derive_key("pagevec cluster authority", secret))?;
        let mut authority_parameters = create_certificate_parameters("authority.pagevec.invalid")?;
        authority_parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let authority = CertifiedIssuer::self_signed(authority_parameters, authority_key)?;
        let node_key = create_key_pair(node_seed)?;
        Ok(Self {
            authority: authority.der().clone(),
            certificate: create_certificate_parameters(SERVER_NAME)?.signed_by(&node_key, &authority)?.into(),
            private_key: PrivatePkcs8KeyDer::from(node_key.serialize_der()).into(),
        })
    }
}

pub fn compute_node_id(certificate: &CertificateDer<'_>) -> NodeId {
    let hash = blake3::hash(certificate);
    NodeId(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
}

pub struct StoredSecret {
    secret: Seed,
    has_current_format: bool,
    object_version: ObjectVersion,
}

pub async fn read_secret(store: &Store) -> Result<Option<StoredSecret>, StoreError> {
    retry_on_corruption(StoreError::is_corrupt, || async {
        let Some((bytes, object_version)) = store.get(SECRET_KEY, Priority::Background).await? else {
            return Ok(None);
        };
        let secret = unseal(SECRET_KEY, &bytes)?;
        Ok(Some(StoredSecret {
            secret,
            has_current_format: bytes == seal(SECRET_KEY, &secret),
            object_version,
        }))
    })
    .await
}

/// Returns the cluster secret, which it creates for the first node. A secret in an earlier format is rewritten in
/// the current one, so that nodes of earlier formats no longer start on this bucket.
pub async fn store_secret(
    store: &Store,
    environment: &Environment,
    mut stored: Option<StoredSecret>,
) -> Result<Seed, Error> {
    let mut failure = String::new();
    for _ in 0..SECRET_ATTEMPT_COUNT {
        let (secret, version) = match stored {
            Some(stored) if stored.has_current_format => return Ok(stored.secret),
            Some(stored) => (stored.secret, Some(stored.object_version)),
            None => (generate_seed(environment), None),
        };
        let bytes = seal(SECRET_KEY, &secret);
        // After a conflict or an unknown outcome, the next read returns the secret that was stored.
        failure = match store.swap(SECRET_KEY, bytes, version.as_ref()).await {
            SwapOutcome::Applied(_) => return Ok(secret),
            SwapOutcome::Conflict => "the conditional write conflicted".to_owned(),
            SwapOutcome::Refused(error) | SwapOutcome::Unknown(error) => error.to_string(),
        };
        stored = read_secret(store).await?;
    }
    let message = format!("could not write {SECRET_KEY} in {SECRET_ATTEMPT_COUNT} attempts: {failure}");
    Err(Error::new(ErrorCode::StoreUnavailable, message))
}

/// The validity period spans every plausible clock value, so clock skew fails no handshake.
fn create_certificate_parameters(name: &str) -> Result<CertificateParams, rcgen::Error> {
    let mut parameters = CertificateParams::new([name.to_owned()])?;
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
    parameters.not_after = rcgen::date_time_ymd(9999, 1, 1);
    Ok(parameters)
}

fn create_key_pair(seed: &Seed) -> Result<KeyPair, rcgen::Error> {
    let der = PrivatePkcs8KeyDer::from([ED25519_PKCS8_PREFIX, seed].concat());
    KeyPair::from_pkcs8_der_and_sign_algo(&der, &rcgen::PKCS_ED25519)
}

fn generate_seed(environment: &Environment) -> Seed {
    let mut seed = Seed::default();
    for word in seed.as_chunks_mut().0 {
        *word = environment.draw_u64().to_le_bytes();
    }
    seed
}
