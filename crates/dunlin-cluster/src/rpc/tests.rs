use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{Environment, ErrorKind, RequestIdentity, format_error, run_with_identity};
use dunlin_protocol::{Rpc, declare_rpc};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::sync::Semaphore;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
enum TestRequest {
    Echo(Bytes),
    Sleep(Duration),
    Fail,
    Panic,
}

declare_rpc!(99, TestRequest => Bytes);

/// Returns a semaphore of one permit, which a sleeping handler holds.
fn register_test_handler(environment: &Environment, server: &RpcServer) -> Arc<Semaphore> {
    let semaphore = Arc::new(Semaphore::new(1));
    let (environment, handler_semaphore) = (environment.clone(), semaphore.clone());
    server.register_handler(move |request: TestRequest| {
        let (environment, semaphore) = (environment.clone(), handler_semaphore.clone());
        async move {
            match request {
                TestRequest::Echo(bytes) => Ok(bytes),
                TestRequest::Sleep(duration) => {
                    let _permit = semaphore.acquire().await;
                    environment.sleep(duration).await;
                    Ok(Bytes::new())
                }
                TestRequest::Fail => Err(format_error!(NotOwner, "expected failure")),
                TestRequest::Panic => panic!("expected panic"),
            }
        }
    });
    semaphore
}

struct Fixture {
    environment: Environment,
    network: MemoryNetwork,
    server: RpcServer,
    client: RpcClient,
    semaphore: Arc<Semaphore>,
}

impl Fixture {
    async fn start() -> Self {
        let (environment, network) = (Environment::create_seeded(1), MemoryNetwork::new());
        let server = network.start_server(&Environment::create_seeded(2), "server:1").await.unwrap();
        let client = network.start_server(&environment, "client:1").await.unwrap().get_client();
        let semaphore = register_test_handler(&environment, &server);
        Self { environment, network, server, client, semaphore }
    }

    async fn call(&self, request: TestRequest, timeout: Duration) -> Result<Bytes, ErrorKind> {
        self.client.call(self.server.get_address(), &request, timeout).await.map_err(|error| error.kind)
    }

    async fn call_echo(&self, timeout: Duration) -> Result<(), ErrorKind> {
        self.call(TestRequest::Echo("echo".into()), timeout).await.map(|bytes| assert_eq!(bytes, "echo"))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_calls_over_tls_get_their_own_responses() {
    let environment = Environment::create_seeded(1);
    let transport = Arc::new(TlsTransport::new("secret").unwrap());
    let start = || RpcServer::start(&environment, transport.clone(), RpcConfig::new("127.0.0.1:0".into()));
    let (server, caller) = (start().await.unwrap(), start().await.unwrap());
    register_test_handler(&environment, &server);
    let calls = (0..200usize).map(async |index| {
        let bytes = Bytes::from(vec![index as u8; if index % 20 == 0 { index * 20_000 } else { index }]);
        let response =
            caller.get_client().call(server.get_address(), &TestRequest::Echo(bytes.clone()), TIMEOUT).await;
        assert!(response.unwrap() == bytes, "call {index} got another response");
    });
    futures::future::join_all(calls).await;
}

#[tokio::test(start_paused = true)]
async fn reports_handler_errors_and_panics_locally_and_remotely() {
    let mut fixture = Fixture::start().await;
    for client in [fixture.client.clone(), fixture.server.get_client()] {
        fixture.client = client;
        assert_eq!(fixture.call(TestRequest::Fail, TIMEOUT).await, Err(ErrorKind::NotOwner));
        assert_eq!(fixture.call(TestRequest::Panic, TIMEOUT).await, Err(ErrorKind::Internal));
        assert_eq!(fixture.call_echo(TIMEOUT).await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn timeout_cancels_remote_handler() {
    let fixture = Fixture::start().await;
    let result = fixture.call(TestRequest::Sleep(TIMEOUT), Duration::from_secs(1)).await;
    assert_eq!((result, fixture.semaphore.available_permits()), (Err(ErrorKind::OutcomeUnknown), 0));
    fixture.environment.sleep(Duration::from_millis(1)).await;
    assert_eq!(fixture.semaphore.available_permits(), 1);
}

#[tokio::test(start_paused = true)]
async fn slow_call_outlasts_silence_and_idle_timeouts() {
    let fixture = Fixture::start().await;
    assert_eq!(fixture.call(TestRequest::Sleep(TIMEOUT * 20), TIMEOUT * 21).await, Ok(Bytes::new()));
    assert!(fixture.environment.encode_metrics().unwrap().contains("rpc_outbound_connections 1"));
    fixture.environment.sleep(TIMEOUT * 4).await;
    assert!(fixture.environment.encode_metrics().unwrap().contains("rpc_outbound_connections 1"));
    fixture.environment.sleep(TIMEOUT * 2).await;
    assert!(fixture.environment.encode_metrics().unwrap().contains("rpc_outbound_connections 0"));
    assert_eq!(fixture.call_echo(TIMEOUT).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn stopped_server_fails_running_call_as_unknown_and_later_call_as_unavailable() {
    let fixture = Fixture::start().await;
    let (result, ()) = tokio::join!(fixture.call(TestRequest::Sleep(TIMEOUT), TIMEOUT * 2), async {
        fixture.environment.sleep(Duration::from_secs(1)).await;
        fixture.server.stop();
    });
    assert_eq!(result, Err(ErrorKind::OutcomeUnknown));
    assert_eq!(fixture.call_echo(TIMEOUT).await, Err(ErrorKind::Unavailable));
    assert_eq!(fixture.semaphore.available_permits(), 1);
}

#[tokio::test(start_paused = true)]
async fn replaces_silent_connection_even_if_every_call_times_out_early() {
    let fixture = Fixture::start().await;
    fixture.call_echo(TIMEOUT).await.unwrap();
    fixture.network.block_link(fixture.server.get_address(), fixture.client.get_local_address());
    let timeout = Duration::from_millis(50);
    assert_eq!(fixture.call_echo(timeout).await, Err(ErrorKind::OutcomeUnknown));
    fixture.environment.sleep(Duration::from_secs(5)).await;
    assert_eq!(fixture.call_echo(timeout).await, Err(ErrorKind::Unavailable));
    fixture.network.restore_links();
    assert_eq!(fixture.call_echo(timeout).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn delayed_request_starts_only_before_its_deadline() {
    for (delay_millis, expected_start_count) in [(500, 1), (1_001, 0), (30_000, 0)] {
        let fixture = Fixture::start().await;
        fixture.call_echo(TIMEOUT).await.unwrap();
        let starts = Arc::new(Semaphore::new(0));
        let handler_starts = starts.clone();
        fixture.server.register_handler(move |_: TestRequest| {
            handler_starts.add_permits(1);
            std::future::ready(Ok(Bytes::new()))
        });
        fixture.network.block_link(fixture.client.get_local_address(), fixture.server.get_address());
        let (result, ()) = tokio::join!(fixture.call(TestRequest::Fail, Duration::from_secs(1)), async {
            fixture.environment.sleep(Duration::from_millis(delay_millis)).await;
            fixture.network.restore_links();
            fixture.environment.sleep(Duration::from_secs(1)).await;
        });
        assert_eq!(
            (result.is_ok(), starts.available_permits()),
            (expected_start_count == 1, expected_start_count)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn short_call_succeeds_with_an_old_reading_of_the_peer_clock() {
    let fixture = Fixture::start().await;
    fixture.call_echo(TIMEOUT).await.unwrap();
    fixture.environment.sleep(Duration::from_secs(50)).await;
    assert_eq!(fixture.call_echo(Duration::from_millis(50)).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn small_call_overtakes_large_call() {
    let fixture = Fixture::start().await;
    fixture.call_echo(TIMEOUT).await.unwrap();
    tokio::select! {
        biased;
        _ = fixture.call(TestRequest::Echo(vec![0; 16 << 20].into()), TIMEOUT) => panic!("the large call finished first"),
        result = fixture.call_echo(TIMEOUT) => assert_eq!(result, Ok(())),
    }
    assert_eq!(
        fixture.call(TestRequest::Echo(vec![7; 1 << 20].into()), TIMEOUT).await.unwrap().len(),
        1 << 20
    );
}

#[tokio::test(start_paused = true)]
async fn handshake_names_wrong_secret_and_version() {
    let (environment, network) = (Environment::create_seeded(1), MemoryNetwork::new());
    let start = async |address: &str, secret: Option<&str>| {
        let config = RpcConfig { cluster_secret: secret.map(String::from), ..RpcConfig::new(address.into()) };
        RpcServer::start(&environment, network.create_transport(&address.into()), config).await.unwrap()
    };
    let server = start("server:1", Some("first")).await;
    register_test_handler(&environment, &server);
    let call = async |secret, address: &str| {
        let client = start("client:1", secret).await.get_client();
        client.call(&address.into(), &TestRequest::Fail, TIMEOUT).await.unwrap_err().message
    };
    assert_eq!(call(Some("first"), "server:1").await, "expected failure");
    for secret in [Some("second"), None] {
        assert_eq!(
            call(secret, "server:1").await,
            "cannot connect to server:1: the peer has a different cluster secret"
        );
    }

    let newer_address = Address::new("newer:1");
    let mut listener = network.create_transport(&newer_address).listen(&newer_address).await.unwrap();
    let (message, ()) = tokio::join!(call(None, "newer:1"), async {
        listener.accept().await.unwrap().write_all(&[&b"DLRP\xff\x00"[..], &[0; 16]].concat()).await.unwrap();
    });
    assert!(message.contains("the peer speaks protocol version 255"), "{message}");
}

#[tokio::test(start_paused = true)]
async fn counts_remote_calls_and_bytes_by_method_on_both_sides() {
    let network = MemoryNetwork::new();
    let environments = [1, 2].map(Environment::create_seeded);
    let caller = network.start_server(&environments[0], "caller:1").await.unwrap();
    let server = network.start_server(&environments[1], "server:1").await.unwrap();
    server.register_handler(async |_: TestRequest| Ok(Bytes::from(vec![0; 100])));
    for client in [caller.get_client(), server.get_client()] {
        client.call(server.get_address(), &TestRequest::Fail, TIMEOUT).await.unwrap();
    }
    // Each message has a 12-byte header and a variant tag. The request also has an 8-byte deadline and the tag of its identity, and the response a length.
    for (environment, expected_values) in environments.iter().zip([[1, 22, 114], [0, 114, 22]]) {
        let text = environment.encode_metrics().unwrap();
        for (name, value) in ["calls", "sent_bytes", "received_bytes"].iter().zip(expected_values) {
            let expected_line = format!("dunlin_rpc_{name}_total{{method=\"TestRequest\"}} {value}\n");
            assert!(text.contains(&expected_line), "{expected_line} is not in {text}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn large_request_is_refused_while_others_fill_the_budget() {
    #[derive(Serialize, Deserialize)]
    struct LargeRequest(Bytes);
    declare_rpc!(98, LargeRequest => usize);

    let environment = Environment::create_seeded(1).with_memory_budget(1 << 20);
    let network = MemoryNetwork::new();
    let server = network.start_server(&environment, "server:1").await.unwrap();
    let caller = network.start_server(&Environment::create_seeded(2), "client:1").await.unwrap();
    server.register_handler(move |LargeRequest(bytes)| {
        futures::FutureExt::map(environment.sleep(Duration::from_secs(1)), move |()| Ok(bytes.len() >> 20))
    });
    let send_mib = async |mib: usize, timeout| {
        let request = LargeRequest(vec![0; mib << 20].into());
        caller.get_client().call(server.get_address(), &request, timeout).await.map_err(|error| error.kind)
    };
    let results = futures::future::join_all([30, 30, 30, 3].map(|mib| send_mib(mib, TIMEOUT))).await;
    assert_eq!(results, [Ok(30), Ok(30), Err(ErrorKind::Overloaded), Ok(3)]);
    assert_eq!(send_mib(30, Duration::from_millis(500)).await, Err(ErrorKind::OutcomeUnknown));
    assert_eq!(send_mib(100, TIMEOUT).await, Ok(100));
}

/// Each asks for a response of this many MiB.
#[derive(Serialize, Deserialize)]
struct RequiredRead(usize);
#[derive(Serialize, Deserialize)]
struct RefusableRead(usize);
#[derive(Serialize, Deserialize)]
struct RetainedRead(usize);

declare_rpc!(95, RequiredRead => CountedBytes);
declare_rpc!(96, RefusableRead => CountedBytes, policy = Refusable);
declare_rpc!(97, RetainedRead => CountedBytes, policy = Retained);

/// Records the most responses that were encoded, and not yet decoded.
struct CountedBytes(Bytes);

thread_local! {
    static COPY_COUNTS: std::cell::Cell<(usize, usize)> = const { std::cell::Cell::new((0, 0)) };
}

impl Serialize for CountedBytes {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let output = self.0.serialize(serializer)?;
        COPY_COUNTS.with(|counts| counts.update(|(count, peak)| (count + 1, peak.max(count + 1))));
        Ok(output)
    }
}

impl<'a> Deserialize<'a> for CountedBytes {
    fn deserialize<D: serde::Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        COPY_COUNTS.with(|counts| counts.update(|(count, peak)| (count - 1, peak)));
        Bytes::deserialize(deserializer).map(Self)
    }
}

/// Both nodes have 32 MiB for messages, of which one tenant may hold 24.
async fn start_small_nodes() -> [RpcServer; 2] {
    let network = MemoryNetwork::new();
    let start_node = async |address| {
        let environment = Environment::create_seeded(1).with_memory_budget(1 << 20);
        let server = network.start_server(&environment, address).await.unwrap();
        let respond = |mib: usize| std::future::ready(Ok(CountedBytes(vec![0; mib << 20].into())));
        server.register_handler(move |RequiredRead(mib)| respond(mib));
        server.register_handler(move |RefusableRead(mib)| respond(mib));
        server.register_handler(move |RetainedRead(mib)| respond(mib));
        server
    };
    [start_node("server:1").await, start_node("client:1").await]
}

/// Holds the response for a second, in a request of its own.
async fn read_as_tenant<R: Rpc>(nodes: &[RpcServer; 2], tenant: u64, request: R) -> Result<(), ErrorKind> {
    static REQUEST_COUNT: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
    let request_id = REQUEST_COUNT.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
    let read = async {
        nodes[1]
            .get_client()
            .call(nodes[0].get_address(), &request, TIMEOUT)
            .await
            .map_err(|error| error.kind)?;
        Environment::create_seeded(1).sleep(Duration::from_secs(1)).await;
        Ok(())
    };
    run_with_identity(Some(RequestIdentity { tenant, request_id }), read).await
}

#[tokio::test(start_paused = true)]
async fn queued_responses_count_against_their_tenant() {
    let nodes = start_small_nodes().await;
    let reads = [(1, 10), (1, 10), (1, 10), (1, 10), (2, 5)];
    let results =
        join_all(reads.map(|(tenant, mib)| read_as_tenant(&nodes, tenant, RefusableRead(mib)))).await;
    assert_eq!(results, [Ok(()), Ok(()), Err(ErrorKind::Overloaded), Err(ErrorKind::Overloaded), Ok(())]);
    assert_eq!(read_as_tenant(&nodes, 1, RefusableRead(60)).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn required_responses_wait_instead_of_being_copied() {
    let nodes = start_small_nodes().await;
    let results = join_all((0..10).map(|_| read_as_tenant(&nodes, 1, RequiredRead(10)))).await;
    assert_eq!(results, [Ok(()); 10]);
    // Two fit the share, one has the permit, and the caller has yet to decode one.
    assert!(COPY_COUNTS.get().1 <= 4, "{:?}", COPY_COUNTS.get());
}

#[tokio::test(start_paused = true)]
async fn retained_responses_count_until_their_request_ends() {
    let nodes = start_small_nodes().await;
    let read_after = async |milliseconds| {
        Environment::create_seeded(1).sleep(Duration::from_millis(milliseconds)).await;
        read_as_tenant(&nodes, 1, RetainedRead(10)).await
    };
    let results = join_all([0, 200, 400, 1_100].map(read_after)).await;
    assert_eq!(results, [Ok(()), Ok(()), Err(ErrorKind::Overloaded), Ok(())]);
}
