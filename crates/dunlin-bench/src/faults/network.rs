//! TCP proxies that cut links between nodes and to the store, without privileges.
//!
//! A cut link holds bytes, as a network that drops packets makes TCP do, and delivers them when it
//! heals. So a request can take effect long after its sender gave up. A lossy link delivers them only at
//! TCP's next retransmission, so they also arrive after requests on newer connections.

use std::collections::HashSet;
use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rustix::net::{AddressFamily, SocketFlags, SocketType, netlink, socket_with};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, watch};

/// Endpoints are node indexes, and this.
pub const STORE: usize = usize::MAX;
/// The sender and the receiver.
pub type Link = (usize, usize);
/// Linux's minimum. Each timeout doubles the next.
const FIRST_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

pub struct Network {
    /// The proxies carry heartbeats, so they must not wait behind the clients.
    runtime: Handle,
    pub cut_links: watch::Sender<HashSet<Link>>,
    /// Those of `cut_links` that drop packets silently.
    pub lossy_links: Mutex<Vec<Link>>,
    /// Pairs of a node index and its process id.
    pub process_ids: Mutex<Vec<(usize, u32)>>,
}

impl Network {
    pub fn new(runtime: Handle) -> Arc<Self> {
        Arc::new(Self {
            runtime,
            cut_links: Default::default(),
            lossy_links: Default::default(),
            process_ids: Default::default(),
        })
    }

    /// Forwards connections to `destination`. If `source` is `None`, it is looked up per connection.
    pub async fn start_proxy(
        self: &Arc<Self>,
        listen_address: SocketAddr,
        target_address: SocketAddr,
        source: Option<usize>,
        destination: usize,
    ) -> Result<()> {
        let (network, listener) =
            (self.clone(), self.runtime.spawn(TcpListener::bind(listen_address)).await??);
        self.runtime.spawn(async move {
            loop {
                if let Ok((client, _)) = listener.accept().await {
                    tokio::spawn(network.clone().forward_connection(
                        client,
                        target_address,
                        source,
                        destination,
                    ));
                }
            }
        });
        Ok(())
    }

    async fn forward_connection(
        self: Arc<Self>,
        mut client: TcpStream,
        target_address: SocketAddr,
        source: Option<usize>,
        destination: usize,
    ) -> Result<()> {
        let mut server = TcpStream::connect(target_address).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ports = (client.peer_addr()?.port(), client.local_addr()?.port());
        let source = OnceCell::new_with(source);
        let find_source = async || {
            let process_ids = self.process_ids.lock().clone();
            tokio::task::spawn_blocking(move || find_socket_owner(ports, &process_ids))
                .await
                .ok()
                .flatten()
                .ok_or(())
        };
        // The look-up can take seconds on a busy machine. It starts at once, and delays only bytes that
        // a cut may apply to.
        let wait_for_link = async |is_response: bool| {
            let may_apply = |&(sender, receiver): &Link| {
                let (other, own) = if is_response { (receiver, sender) } else { (sender, receiver) };
                own == destination && other != STORE
            };
            if !self.cut_links.borrow().iter().any(may_apply) {
                return;
            }
            if let Ok(&source) = source.get_or_try_init(find_source).await {
                let link = if is_response { (destination, source) } else { (source, destination) };
                let mut retransmission_timeout = FIRST_RETRANSMISSION_TIMEOUT;
                while self.lossy_links.lock().contains(&link) {
                    tokio::time::sleep(retransmission_timeout).await;
                    retransmission_timeout *= 2;
                }
                let _ = self.cut_links.subscribe().wait_for(|links| !links.contains(&link)).await;
            }
        };
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (client.split(), server.split());
        // Each direction ends by itself, so that a sender's close does not discard bytes that are held.
        tokio::join!(
            async { source.get_or_try_init(find_source).await.ok() },
            copy_stream(client_reader, server_writer, || wait_for_link(false)),
            copy_stream(server_reader, client_writer, || wait_for_link(true))
        );
        Ok(())
    }
}

async fn copy_stream<F: Future>(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    wait_for_link: impl Fn() -> F,
) {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let byte_count = reader.read(&mut buffer).await.unwrap_or(0);
        wait_for_link().await;
        if byte_count == 0 || writer.write_all(&buffer[..byte_count]).await.is_err() {
            let _ = writer.shutdown().await;
            return;
        }
    }
}

/// Asks sock_diag(7) for one loopback socket. Reading /proc/net/tcp scans the kernel's whole table, and with the
/// reconnections of a partition that takes the CPU of the nodes.
fn find_socket_inode((local_port, remote_port): (u16, u16)) -> Option<u32> {
    const SOCK_DIAG_BY_FAMILY: [u8; 2] = 20_u16.to_ne_bytes();
    const INODE_OFFSET: usize = 84;
    let address = u128::to_be_bytes(u128::from(Ipv4Addr::LOCALHOST.to_bits()) << 96);
    // The length, the type, NLM_F_REQUEST, and no sequence number or port id.
    let header = [&72_u32.to_ne_bytes()[..], &SOCK_DIAG_BY_FAMILY, &1_u16.to_ne_bytes(), &[0; 8]].concat();
    // AF_INET, IPPROTO_TCP, no extension, and any state.
    let selection = [2, 6, 0, 0, 0xff, 0xff, 0xff, 0xff];
    // After the ports and addresses: any interface, and no cookie.
    let socket_id =
        [&local_port.to_be_bytes()[..], &remote_port.to_be_bytes(), &address, &address, &[0; 4], &[0xff; 8]];
    let (family, protocol) = (AddressFamily::NETLINK, Some(netlink::SOCK_DIAG));
    let mut socket = File::from(socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol).ok()?);
    std::io::Write::write_all(&mut socket, &[&header[..], &selection, &socket_id.concat()].concat()).ok()?;
    let mut response = [0; 1_024];
    let byte_count = std::io::Read::read(&mut socket, &mut response).ok()?;
    let inode = response[..byte_count].get(INODE_OFFSET..)?.first_chunk()?;
    (response[4..6] == SOCK_DIAG_BY_FAMILY).then(|| u32::from_ne_bytes(*inode))
}

/// Finds the node whose process has the loopback socket with these local and remote ports.
fn find_socket_owner(ports: (u16, u16), process_ids: &[(usize, u32)]) -> Option<usize> {
    let inode = find_socket_inode(ports)?;
    let link_target = std::path::PathBuf::from(format!("socket:[{inode}]"));
    let has_socket = |process_id: u32| {
        let mut descriptors =
            std::fs::read_dir(format!("/proc/{process_id}/fd")).into_iter().flatten().flatten();
        descriptors.any(|entry| std::fs::read_link(entry.path()).is_ok_and(|target| target == link_target))
    };
    process_ids.iter().find(|(_, process_id)| has_socket(*process_id)).map(|(node, _)| *node)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::local_cluster::allocate_addresses;

    #[tokio::test]
    async fn holds_only_the_cut_direction_until_it_heals() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy_address = allocate_addresses(1).unwrap()[0].parse().unwrap();
        let network = Network::new(Handle::current());
        network.process_ids.lock().push((1, std::process::id()));
        network.start_proxy(proxy_address, listener.local_addr().unwrap(), None, 2).await.unwrap();
        network.cut_links.send_replace(HashSet::from([(1, 2)]));
        let mut client = TcpStream::connect(proxy_address).await.unwrap();
        let (mut server, _) = listener.accept().await.unwrap();
        client.write_u8(7).await.unwrap();
        server.write_u8(8).await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 8);
        assert!(tokio::time::timeout(Duration::from_millis(300), server.read_u8()).await.is_err());
        network.cut_links.send_replace(HashSet::new());
        assert_eq!(server.read_u8().await.unwrap(), 7);
    }
}
