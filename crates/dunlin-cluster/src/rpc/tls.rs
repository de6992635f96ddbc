//! Mutual TLS 1.3 between nodes, with no certificates to manage.
//!
//! Every node derives the same Ed25519 key from the cluster secret, presents it as a raw public key (RFC 7250)
//! and accepts no other. Session keys are ephemeral, so a leaked secret does not decrypt recorded traffic.

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;
use std::sync::Arc;

use async_trait::async_trait;
use aws_lc_rs::pbkdf2;
use aws_lc_rs::signature::Ed25519KeyPair;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, DigitallySignedStruct, DistinguishedName, ServerConfig, SignatureScheme};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::{Address, ByteStream, Listener, ReadAheadStream, TcpTransport, Transport};

/// Part of the protocol: nodes with different counts derive different keys.
const KEY_DERIVATION_ITERATIONS: NonZeroU32 = NonZeroU32::new(50_000).unwrap();

/// Derives the key for `purpose`. It takes milliseconds, because anyone who sees a public key or a signature can
/// test guesses of `cluster_secret` offline.
pub fn derive_key(cluster_secret: &str, purpose: &str) -> [u8; 32] {
    let (mut key, salt) = ([0; 32], format!("dunlin {purpose}"));
    let algorithm = pbkdf2::PBKDF2_HMAC_SHA256;
    pbkdf2::derive(
        algorithm,
        KEY_DERIVATION_ITERATIONS,
        salt.as_bytes(),
        cluster_secret.as_bytes(),
        &mut key,
    );
    key
}

pub struct TlsTransport {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl TlsTransport {
    pub fn new(cluster_secret: &str) -> io::Result<Self> {
        Self::create_from_seed(&derive_key(cluster_secret, "internal TLS")).map_err(io::Error::other)
    }

    fn create_from_seed(seed: &[u8]) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let private_key = Ed25519KeyPair::from_seed_unchecked(seed)?.to_pkcs8v1()?;
        let private_key = PrivatePkcs8KeyDer::from(private_key.as_ref().to_vec());
        let signing_key = provider.key_provider.load_private_key(private_key.into())?;
        let public_key = signing_key.public_key().ok_or("the signing key has no public key")?.to_vec();
        let identity = Arc::new(CertifiedKey::new(vec![public_key.clone().into()], signing_key));
        let algorithms = provider.signature_verification_algorithms;
        let verifier = Arc::new(ClusterKeyVerifier { public_key, algorithms });

        let mut client_config = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity.clone())));
        client_config.resumption = Resumption::disabled();
        let mut server_config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        server_config.send_tls13_tickets = 0;
        Ok(Self { connector: Arc::new(client_config).into(), acceptor: Arc::new(server_config).into() })
    }
}

#[async_trait]
impl Transport for TlsTransport {
    async fn connect(&self, address: &Address) -> io::Result<Box<dyn ByteStream>> {
        TcpTransport.connect(address).await
    }

    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        TcpTransport.listen(address).await
    }

    async fn secure_outbound_stream(&self, stream: Box<dyn ByteStream>) -> io::Result<Box<dyn ByteStream>> {
        // The key identifies the cluster, so the name is neither sent nor checked.
        let name = IpAddr::from(Ipv4Addr::UNSPECIFIED).into();
        let handshake = self.connector.connect(name, ReadAheadStream::new(stream));
        Ok(Box::new(handshake.await.map_err(describe_handshake_error)?))
    }

    async fn secure_inbound_stream(&self, stream: Box<dyn ByteStream>) -> io::Result<Box<dyn ByteStream>> {
        let handshake = self.acceptor.accept(ReadAheadStream::new(stream));
        Ok(Box::new(handshake.await.map_err(describe_handshake_error)?))
    }
}

/// rustls reports a protocol or key mismatch as `InvalidData`.
fn describe_handshake_error(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::InvalidData => {
            io::Error::other(format!("the peer has a different cluster secret or none (TLS: {error})"))
        }
        _ => error,
    }
}

#[derive(Debug)]
struct ClusterKeyVerifier {
    /// A `SubjectPublicKeyInfo` in DER.
    public_key: Vec<u8>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ClusterKeyVerifier {
    fn check_key(&self, presented_key: &CertificateDer) -> Result<(), rustls::Error> {
        match presented_key.as_ref() == self.public_key {
            true => Ok(()),
            false => Err(rustls::CertificateError::UnknownIssuer.into()),
        }
    }
}

/// The methods that both verifier traits of rustls declare.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            let public_key = self.public_key.as_slice().into();
            verify_tls13_signature_with_raw_key(message, &public_key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for ClusterKeyVerifier {
    implement_signature_verification!();

    fn verify_server_cert(
        &self,
        presented_key: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.check_key(presented_key).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for ClusterKeyVerifier {
    implement_signature_verification!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented_key: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.check_key(presented_key).map(|()| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    const PLAINTEXT: &[u8; 18] = b"a confidential log";

    /// Returns what the server received, and the bytes that the client sent.
    async fn send_through(client: &TlsTransport, server: &TlsTransport) -> (io::Result<[u8; 18]>, Vec<u8>) {
        let ((client_stream, client_side), (server_side, server_stream)) = (duplex(1 << 16), duplex(1 << 16));
        let (mut client_reader, mut client_writer) = tokio::io::split(client_side);
        let (mut server_reader, mut server_writer) = tokio::io::split(server_side);
        let mut wire_bytes = Vec::new();
        let forward_requests = async {
            while let Ok(byte) = client_reader.read_u8().await {
                wire_bytes.push(byte);
                let _ = server_writer.write_u8(byte).await;
            }
            server_writer.shutdown().await
        };
        let forward_responses = tokio::io::copy(&mut server_reader, &mut client_writer);
        let send = async {
            client.secure_outbound_stream(Box::new(client_stream)).await?.write_all(PLAINTEXT).await
        };
        let receive = async {
            let mut received = [0; 18];
            server.secure_inbound_stream(Box::new(server_stream)).await?.read_exact(&mut received).await?;
            Ok(received)
        };
        (tokio::join!(receive, send, forward_requests, forward_responses).0, wire_bytes)
    }

    #[tokio::test]
    async fn encrypts_and_authenticates_both_sides() {
        let [first, second] = ["first", "second"].map(|secret| TlsTransport::new(secret).unwrap());
        let (received, wire_bytes) = send_through(&first, &TlsTransport::new("first").unwrap()).await;
        assert_eq!(&received.unwrap(), PLAINTEXT);
        assert!(!wire_bytes.windows(PLAINTEXT.len()).any(|window| window == PLAINTEXT));

        let error = send_through(&first, &second).await.0.unwrap_err();
        assert!(error.to_string().contains("different cluster secret"), "{error}");

        // A client that accepts the server's key, but proves another one.
        let mut config = ClientConfig::clone(first.connector.config());
        config.client_auth_cert_resolver = second.connector.config().client_auth_cert_resolver.clone();
        let client = TlsTransport { connector: Arc::new(config).into(), ..second };
        let error = send_through(&client, &first).await.0.unwrap_err();
        assert!(error.to_string().contains("UnknownIssuer"), "{error}");
    }

    /// Expected failure: TLS sends the server's public key, which follows from the secret, before it checks the client's.
    #[tokio::test]
    #[should_panic(expected = "a client with another secret received the public key")]
    async fn sends_its_public_key_only_to_members() {
        let [client, server] = ["first", "second"].map(|secret| TlsTransport::new(secret).unwrap());
        let (client_stream, server_stream) = duplex(1 << 16);
        let (result, _) = tokio::join!(
            client.secure_outbound_stream(Box::new(client_stream)),
            server.secure_inbound_stream(Box::new(server_stream))
        );
        let error = result.err().unwrap().to_string();
        assert!(!error.contains("UnknownIssuer"), "a client with another secret received the public key");
    }
}
