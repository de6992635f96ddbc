//! HTTPS: the node's certificate, and its renewal without a restart.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::{ByteStream, ReadAheadStream};
use dunlin_core::{Result, format_error};
use parking_lot::RwLock;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::ParsedExtension;

use super::read_meter::{MeteredStream, ReadMeter};

const RELOAD_INTERVAL: Duration = Duration::from_secs(5);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The first byte of a TLS connection. No HTTP method starts with it.
const HANDSHAKE_RECORD_TYPE: u8 = 0x16;

pub struct TlsIdentity(RwLock<TlsAcceptor>);

/// The contents of the certificate file and the key file.
type PemFiles = [Vec<u8>; 2];

impl TlsIdentity {
    /// Loads a certificate chain and its key from PEM files, and again whenever their contents change.
    pub async fn load_and_watch(certificate_path: PathBuf, key_path: PathBuf) -> Result<Arc<Self>> {
        let mut files = read_files(&certificate_path, &key_path).await?;
        let identity = Arc::new(Self(RwLock::new(create_acceptor(&files)?)));
        let weak_identity = Arc::downgrade(&identity);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(RELOAD_INTERVAL).await;
                let Some(identity) = weak_identity.upgrade() else { return };
                let reload = async {
                    let new_files = read_files(&certificate_path, &key_path).await?;
                    if new_files != files {
                        let acceptor = create_acceptor(&new_files)?;
                        check_replacement(&files, &new_files)?;
                        *identity.0.write() = acceptor;
                        files = new_files;
                        tracing::info!("reloaded --tls-cert and --tls-key");
                    }
                    Ok::<_, dunlin_core::Error>(())
                };
                if let Err(error) = reload.await {
                    tracing::warn!(%error, "keeping the previous TLS certificate");
                }
            }
        });
        Ok(identity)
    }

    /// Runs the handshake if the client starts one. Returns the stream, and whether it is encrypted.
    pub(super) async fn accept_stream<'a>(
        &self,
        stream: &'a mut TcpStream,
        meter: &Arc<ReadMeter>,
    ) -> std::io::Result<(Box<dyn ByteStream + 'a>, bool)> {
        let mut first_byte = [0];
        stream.peek(&mut first_byte).await?;
        if first_byte != [HANDSHAKE_RECORD_TYPE] {
            return Ok((Box::new(stream), false));
        }
        let (reader, writer) = stream.split();
        let stream = tokio::io::join(
            MeteredStream { stream: reader, meter: meter.clone(), is_encrypted: true },
            writer,
        );
        let handshake = self.0.read().accept(ReadAheadStream::new(stream));
        Ok((Box::new(tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await??), true))
    }
}

async fn read_files(certificate_path: &Path, key_path: &Path) -> Result<PemFiles> {
    let read_file = async |flag, path: &Path| {
        let create_error =
            |error| format_error!(InvalidArgument, "cannot read {flag} {}: {error}", path.display());
        tokio::fs::read(path).await.map_err(create_error)
    };
    Ok([read_file("--tls-cert", certificate_path).await?, read_file("--tls-key", key_path).await?])
}

/// Only a replacement is checked, so that an expired certificate does not prevent a node's restart.
/// Clients may trust an expired issuer as a root, so it is accepted if `files` has the same one or an expired leaf.
fn check_replacement(files: &PemFiles, new_files: &PemFiles) -> Result<()> {
    match (check_validity_period(new_files)?, check_validity_period(files)) {
        (Some(issuer), Ok(previous_issuer)) if previous_issuer.as_ref() != Some(&issuer) => {
            Err(format_error!(
                InvalidArgument,
                "the intermediate certificate [{issuer}] in --tls-cert is outside its validity period"
            ))
        }
        _ => Ok(()),
    }
}

/// Fails if the leaf is outside its validity period. Returns the name of its issuer if that one is.
fn check_validity_period([certificate_file, _]: &PemFiles) -> Result<Option<String>> {
    let create_error =
        |error: &dyn std::error::Error| format_error!(InvalidArgument, "cannot parse --tls-cert: {error}");
    let der = CertificateDer::from_pem_slice(certificate_file).map_err(|error| create_error(&error))?;
    let (_, certificate) = x509_parser::parse_x509_certificate(&der).map_err(|error| create_error(&error))?;
    let validity = certificate.validity();
    if !validity.is_valid() {
        let (start, end) = (validity.not_before, validity.not_after);
        return Err(format_error!(InvalidArgument, "--tls-cert is valid only from {start} to {end}"));
    }
    // Clients have their own roots, so a root or a cross-signed certificate above the issuer may have expired.
    let chain = Vec::from_iter(CertificateDer::pem_slice_iter(certificate_file).flatten());
    let has_valid_issuer = chain
        .iter()
        .filter_map(|der| x509_parser::parse_x509_certificate(der).ok())
        .filter(|(_, other)| other.subject() == certificate.issuer())
        .filter(|(_, issuer)| issuer.subject() != issuer.issuer() || issuer.validity().is_valid())
        .map(|(_, issuer)| (may_have_signing_key(&issuer, &certificate), issuer.validity().is_valid()))
        .max()
        .map(|(_, is_valid)| is_valid);
    Ok((has_valid_issuer == Some(false)).then(|| certificate.issuer().to_string()))
}

/// A CA may keep its name when it changes its key, so the key identifiers must match if both are present.
fn may_have_signing_key(candidate: &X509Certificate, certificate: &X509Certificate) -> bool {
    let authority_key_id =
        certificate.iter_extensions().find_map(|extension| match extension.parsed_extension() {
            ParsedExtension::AuthorityKeyIdentifier(authority) => {
                authority.key_identifier.as_ref().map(|id| id.0)
            }
            _ => None,
        });
    let subject_key_id =
        candidate.iter_extensions().find_map(|extension| match extension.parsed_extension() {
            ParsedExtension::SubjectKeyIdentifier(id) => Some(id.0),
            _ => None,
        });
    authority_key_id.zip(subject_key_id).is_none_or(|(expected, actual)| expected == actual)
}

fn create_acceptor([certificate_file, key_file]: &PemFiles) -> Result<TlsAcceptor> {
    let chain = CertificateDer::pem_slice_iter(certificate_file).collect::<Result<Vec<_>, _>>().ok();
    let chain = chain
        .filter(|chain| !chain.is_empty())
        .ok_or_else(|| format_error!(InvalidArgument, "--tls-cert holds no valid PEM certificate"))?;
    // rustls parses only the first certificate, and clients fail on a damaged later one. This parser also takes old roots.
    for (index, certificate) in chain.iter().enumerate().skip(1) {
        rustls::RootCertStore::empty().add(certificate.clone()).map_err(|error| {
            format_error!(InvalidArgument, "certificate {} of --tls-cert is damaged: {error}", index + 1)
        })?;
    }
    // The parser's error may quote the file, so it is not reported.
    let key = PrivateKeyDer::from_pem_slice(key_file)
        .map_err(|_| format_error!(InvalidArgument, "--tls-key holds no unencrypted PEM private key"))?;
    let mut config =
        ServerConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|error| {
                format_error!(InvalidArgument, "cannot use --tls-cert with --tls-key: {error}")
            })?;
    // In order of preference. HTTP/2 carries only gRPC, so a client that offers both gets HTTP/1.1.
    config.alpn_protocols = ["http/1.1", "http/1.0", "h2"].map(Vec::from).into();
    Ok(Arc::new(config).into())
}
