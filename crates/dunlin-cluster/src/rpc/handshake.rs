//! The protocol-version check and mutual authentication that open a connection.
//!
//! Each side sends `magic (4) | version (u16 LE) | nonce (16)`, the server first. The client then proves that
//! it knows the cluster secret with an HMAC of both greetings, and only then does the server. The secret never
//! travels. The server then sends its node id (u64 LE) and monotonic time. The client refuses any id but the one that it has called.
//! The frames that follow are not protected: that is the transport's job.

use std::io;
use std::time::Duration;

use dunlin_core::{Environment, NodeId};
use dunlin_protocol::PROTOCOL_VERSION;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::ByteStream;
use super::peer_clock::{EncodedTime, PeerClock, decode_time, encode_time};

pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
const MAGIC: [u8; 4] = *b"DLRP";
type Greeting = [u8; 22];
type Proof = [u8; 32];

pub(super) async fn run_client_handshake(
    environment: &Environment,
    stream: &mut dyn ByteStream,
    secret: &str,
    expected_id: Option<NodeId>,
) -> io::Result<PeerClock> {
    let server_greeting = read_greeting(stream).await?;
    let client_greeting = create_greeting()?;
    let compute_mac = |side| compute_mac(secret, side, &server_greeting, &client_greeting);
    write_bytes(stream, &[&client_greeting[..], &compute_mac("client")?.finalize().into_bytes()].concat())
        .await?;
    verify_proof(stream, compute_mac("server")?).await?;
    let actual_id = NodeId(stream.read_u64_le().await?);
    let mut time = EncodedTime::default();
    stream.read_exact(&mut time).await?;
    match expected_id {
        Some(expected_id) if expected_id != actual_id => {
            let message = format!("the peer is node {actual_id}, not node {expected_id}");
            Err(io::Error::new(io::ErrorKind::ConnectionRefused, message))
        }
        _ => Ok(PeerClock { peer_time: decode_time(time), arrival_time: environment.get_monotonic_time() }),
    }
}

pub(super) async fn run_server_handshake(
    environment: &Environment,
    stream: &mut dyn ByteStream,
    secret: &str,
    node_id: NodeId,
) -> io::Result<()> {
    let server_greeting = create_greeting()?;
    write_bytes(stream, &server_greeting).await?;
    let client_greeting = read_greeting(stream).await?;
    let compute_mac = |side| compute_mac(secret, side, &server_greeting, &client_greeting);
    if let Err(error) = verify_proof(stream, compute_mac("client")?).await {
        // An invalid proof lets the client name the cause.
        write_bytes(stream, &Proof::default()).await?;
        return Err(error);
    }
    let proof = compute_mac("server")?.finalize().into_bytes();
    let time = encode_time(environment.get_monotonic_time());
    write_bytes(stream, &[&proof[..], &node_id.0.to_le_bytes(), &time].concat()).await
}

/// The nonce must be unpredictable, so it does not come from the `Environment`. No behavior depends on its value.
fn create_greeting() -> io::Result<Greeting> {
    let mut greeting = Greeting::default();
    greeting[..4].copy_from_slice(&MAGIC);
    greeting[4..6].copy_from_slice(&PROTOCOL_VERSION.to_le_bytes());
    getrandom::fill(&mut greeting[6..]).map_err(|error| io::Error::other(error.to_string()))?;
    Ok(greeting)
}

async fn read_greeting(stream: &mut dyn ByteStream) -> io::Result<Greeting> {
    let mut greeting = Greeting::default();
    stream.read_exact(&mut greeting).await?;
    if greeting[..4] != MAGIC {
        return Err(io::Error::other("the peer does not speak Dunlin's internal protocol"));
    }
    match u16::from_le_bytes([greeting[4], greeting[5]]) {
        PROTOCOL_VERSION => Ok(greeting),
        version => Err(io::Error::other(format!(
            "the peer speaks protocol version {version}, but this release speaks version {PROTOCOL_VERSION}"
        ))),
    }
}

fn compute_mac(secret: &str, side: &str, server: &Greeting, client: &Greeting) -> io::Result<Hmac<Sha256>> {
    let mac = Hmac::<Sha256>::new_from_slice(secret.as_bytes()).map_err(io::Error::other)?;
    Ok(mac.chain_update(side).chain_update(server).chain_update(client))
}

async fn verify_proof(stream: &mut dyn ByteStream, mac: Hmac<Sha256>) -> io::Result<()> {
    let mut proof = Proof::default();
    stream.read_exact(&mut proof).await?;
    mac.verify_slice(&proof).map_err(|_| io::Error::other("the peer has a different cluster secret"))
}

async fn write_bytes(stream: &mut dyn ByteStream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}
