//! The blob service through real sockets, with the cluster's own S3 client and with plain HTTP.
#![allow(clippy::disallowed_methods)]

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use dunlin_blob::{BlobServer, BlobServerConfig, Profile};
use dunlin_core::{Environment, ErrorKind};
use dunlin_store::*;
use futures::future::join_all;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const CHILD_DIRECTORY_VARIABLE: &str = "BLOB_TEST_DIRECTORY";

fn create_config(directory: &Path) -> BlobServerConfig {
    BlobServerConfig {
        listen: ([127, 0, 0, 1], 0).into(),
        data_directory: directory.to_owned(),
        profile: Profile::None,
        read_limit: None,
        write_limit: None,
        cluster_secret: None,
    }
}

fn create_backend(address: SocketAddr, secret: Option<&str>) -> S3Backend {
    S3Backend::from_url(&format!("http://{address}/dunlin"), secret).unwrap()
}

fn create_store(url: &str) -> Store {
    Store::new(Environment::create_seeded(1), Arc::new(S3Backend::from_url(url, None).unwrap()))
}

struct TestServer {
    address: SocketAddr,
    backend: S3Backend,
    directory: TempDir,
}

impl TestServer {
    async fn start(configure: impl FnOnce(&mut BlobServerConfig)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut config = create_config(directory.path());
        configure(&mut config);
        let server = BlobServer::bind(config.clone()).await.unwrap();
        let address = server.get_address();
        tokio::spawn(server.run(std::future::pending()));
        Self { address, backend: create_backend(address, config.cluster_secret.as_deref()), directory }
    }

    fn create_request(&self, method: Method, path: &str) -> RequestBuilder {
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        client.request(method, format!("http://{}{path}", self.address))
    }

    async fn get_statistics(&self) -> Value {
        let response = self.create_request(Method::GET, "/_admin/stats").send().await.unwrap();
        serde_json::from_slice(&response.bytes().await.unwrap()).unwrap()
    }

    async fn set_faults(&self, faults: Value) {
        assert_eq!(
            get_status(self.create_request(Method::PUT, "/_admin/faults").body(faults.to_string())).await,
            200
        );
    }

    async fn put_text(&self, key: &str, text: &'static str) -> BackendResult<ETag> {
        self.backend.put_object(key, vec![text.into()], PutCondition::None).await
    }
}

async fn get_status(request: RequestBuilder) -> u16 {
    request.send().await.unwrap().status().as_u16()
}

async fn wait_until(condition: impl AsyncFn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition().await {
        assert!(Instant::now() < deadline, "the condition stayed false");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn s3_backend_agrees_with_the_memory_backend() {
    let server = TestServer::start(|_| {}).await;
    let s3 = S3Backend::from_url(&format!("http://{}/dunlin/some/prefix", server.address), None).unwrap();
    let mut transcripts = Vec::new();
    for backend in [&s3 as &dyn StoreBackend, &MemoryBackend::new()] {
        let mut random = fastrand::Rng::with_seed(1);
        let mut etags = vec![ETag("\"0\"".into())];
        let mut transcript = Vec::new();
        for _ in 0..400 {
            let key = ["a/1", "a/2", "a/x y+z%20&é", "ab", "b/1"][random.usize(..5)];
            let result = match random.u32(..7) {
                0..3 => {
                    let etag = etags[etags.len().saturating_sub(random.usize(1..4))].clone();
                    let condition = [PutCondition::None, PutCondition::IfAbsent, PutCondition::IfMatch(etag)];
                    let body = vec![Bytes::from(vec![random.u8(..); random.usize(..20)]); random.usize(..3)];
                    let result = backend.put_object(key, body, random.choice(condition).unwrap()).await;
                    result.map(|etag| etags.push(etag)).map(|()| String::new())
                }
                3..5 => {
                    let start = random.u64(..15);
                    let range = random.bool().then(|| start..start + random.u64(1..15));
                    let result = backend.get_object(key, range).await;
                    result.map(|object| format!("{:?} {}", object.bytes, etags.contains(&object.etag)))
                }
                5 => backend
                    .list_page(["", "a", "a/"][random.usize(..3)], random.bool().then_some(key))
                    .await
                    .map(|page| {
                        format!(
                            "{:?}",
                            page.objects
                                .iter()
                                .map(|object| (&object.key, object.byte_count))
                                .collect::<Vec<_>>()
                        )
                    }),
                _ => backend.delete_objects(&[key.to_owned()]).await.map(|()| String::new()),
            };
            transcript.push(result.map_err(|error| std::mem::discriminant(&error)));
        }
        transcripts.push(transcript);
    }
    assert_eq!(transcripts[0], transcripts[1]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn racing_conditional_writes_have_one_winner_and_readers_see_whole_objects() {
    let server = TestServer::start(|_| {}).await;
    let mut condition = PutCondition::IfAbsent;
    for round in 0..20 {
        let writes = (0..16).map(|writer| {
            server.backend.put_object("k", vec![[round, writer].repeat(5000).into()], condition.clone())
        });
        let reads = (0..16).map(|_| server.backend.get_object("k", None));
        let (writes, reads) = futures::join!(join_all(writes), join_all(reads));
        let (winners, losers): (Vec<_>, Vec<_>) = writes.into_iter().partition(Result::is_ok);
        assert_eq!(winners.len(), 1);
        assert!(
            losers
                .iter()
                .all(|result| matches!(result, Err(BackendError::Race | BackendError::PreconditionFailed)))
        );
        for read in reads.into_iter().filter(|read| round > 0 || *read != Err(BackendError::NotFound)) {
            let bytes = read.unwrap().bytes;
            assert!(bytes == bytes[..2].repeat(5000) && bytes[0] + 1 >= round);
        }
        condition = PutCondition::IfMatch(winners[0].clone().unwrap());
    }
    for (subdirectory, expected_count) in [("objects", 1), ("staging", 0)] {
        assert_eq!(server.directory.path().join(subdirectory).read_dir().unwrap().count(), expected_count);
    }
}

#[tokio::test]
async fn store_spans_several_services() {
    let servers = [TestServer::start(|_| {}).await, TestServer::start(|_| {}).await];
    let store =
        create_store(&format!("http://{}/dunlin,http://{}/dunlin", servers[0].address, servers[1].address));
    store.check_conditional_writes().await.unwrap();
    let mut keys: Vec<_> = (0..2100).map(|number| format!("data-{}/{number}", number % 4)).collect();
    keys.sort();
    for batch in keys.chunks(100) {
        let writes = batch.iter().map(|key| store.get_backend().put_object(key, vec![], PutCondition::None));
        assert!(join_all(writes).await.iter().all(Result::is_ok));
    }
    for server in &servers {
        assert_eq!(server.get_statistics().await["object_count"], 1050);
    }
    assert!(store.list_objects("", None).await.unwrap().iter().map(|object| &object.key).eq(&keys));
    store.delete_objects(&keys).await.unwrap();
    assert_eq!(store.list_objects("", None).await.unwrap(), []);

    let store = create_store(&format!("http://{}/missing", servers[0].address));
    assert!(store.get_object("k").await.unwrap_err().message.contains("NoSuchBucket"));
    assert_eq!(store.check_conditional_writes().await.unwrap_err().kind, ErrorKind::InvalidArgument);
}

#[tokio::test]
async fn statistics_report_repeated_reads_and_reads_of_deleted_objects() {
    let server = TestServer::start(|_| {}).await;
    let keys = ["data-0/1/a".to_owned(), "log-0/1/a".to_owned()];
    for key in &keys {
        server.put_text(key, "0123456789").await.unwrap();
    }
    for range in [0..8, 2..6, 3..4] {
        server.backend.get_object(&keys[0], Some(range)).await.unwrap();
    }
    assert_eq!(server.get_statistics().await["stored_bytes"], 20);
    server.backend.delete_objects(&keys).await.unwrap();
    for key in [&keys[0], &keys[1], "data-0/1/never-written"] {
        assert_eq!(server.backend.get_object(key, None).await, Err(BackendError::NotFound));
    }
    let expected = json!({
        "requests": {"get": 6, "put": 2, "list": 0, "delete": 1, "head": 0},
        "throttled": 0, "bytes_read": 13, "bytes_written": 20, "stored_bytes": 0, "object_count": 0,
        "prefixes": {
            "data-0": {"reads": 5, "writes": 2, "throttled": 0},
            "log-0": {"reads": 1, "writes": 2, "throttled": 0},
        },
        "deleted_reads": {"count": 1, "latest_keys": [keys[0]], "deleted_object_count": 1},
        "deleted_log_reads": {"count": 1, "latest_keys": [keys[1]], "deleted_object_count": 1},
        "unique_bytes_read": 8, "bytes_read_more_than_once": 4, "bytes_read_more_than_twice": 1,
        "untracked_bytes_read": 0,
    });
    assert_eq!(server.get_statistics().await, expected);
    assert_eq!(get_status(server.create_request(Method::DELETE, "/_admin/repeated_reads")).await, 200);
    assert_eq!(server.get_statistics().await["unique_bytes_read"], 0);
}

#[tokio::test]
async fn throttled_writes_have_no_effect() {
    let server = TestServer::start(|config| config.write_limit = Some(1)).await;
    let keys: Vec<_> = (0..100).map(|number| format!("a/{number}")).collect();
    let results = join_all(keys.iter().map(|key| server.put_text(key, "x"))).await;
    let throttled_count = results.iter().filter(|result| **result == Err(BackendError::Throttled)).count();
    let statistics = server.get_statistics().await;
    assert!(throttled_count > 0 && statistics["throttled"] == throttled_count);
    assert_eq!(statistics["object_count"], 100 - throttled_count);
    server.put_text("b/0", "x").await.unwrap();
}

#[tokio::test]
async fn outage_fails_requests_and_stalled_write_outlives_its_client() {
    let server = TestServer::start(|config| config.profile = Profile::Cloud).await;
    server.set_faults(json!({"outage": true})).await;
    let start_time = Instant::now();
    assert!(matches!(server.put_text("a", "x").await, Err(BackendError::OutcomeUnknown(_))));
    assert!(start_time.elapsed() >= Duration::from_millis(50));
    server.set_faults(json!({"outage": false, "stall_ms": 600_000})).await;

    tokio::select! {
        result = server.put_text("b", "x") => panic!("a stalled write returned {result:?}"),
        () = wait_until(async || server.get_statistics().await["requests"]["put"] == 2) => {}
    }
    tokio::time::sleep(Duration::from_millis(400)).await;
    assert_eq!(server.get_statistics().await["object_count"], 0);
    server.set_faults(json!({"stall_ms": 0})).await;
    wait_until(async || server.backend.get_object("b", None).await.is_ok()).await;
    assert_eq!(server.backend.get_object("a", None).await, Err(BackendError::NotFound));
    assert_eq!(
        get_status(server.create_request(Method::PUT, "/_admin/faults").body("{\"outages\": true}")).await,
        400
    );
}

#[tokio::test]
async fn truncated_or_damaged_upload_writes_nothing() {
    let server = TestServer::start(|_| {}).await;
    let mut stream = tokio::net::TcpStream::connect(server.address).await.unwrap();
    stream
        .write_all(b"PUT /dunlin/k HTTP/1.1\r\nHost: localhost\r\nContent-Length: 10\r\n\r\n12345")
        .await
        .unwrap();
    stream.shutdown().await.unwrap();
    stream.read_to_end(&mut Vec::new()).await.unwrap();
    let request = server.create_request(Method::PUT, "/dunlin/k").header("x-amz-checksum-crc32", "AAAAAA==");
    assert_eq!(get_status(request.body("text")).await, 400);
    assert_eq!(server.get_statistics().await["requests"]["put"], 0);
}

#[tokio::test]
async fn refuses_web_pages_and_requests_without_the_secret() {
    let server = TestServer::start(|_| {}).await;
    for path in ["/dunlin", "/_admin/stats"] {
        assert_eq!(get_status(server.create_request(Method::GET, path)).await, 200);
        for (name, value) in
            [("host", "page.invalid"), ("origin", "http://page.invalid"), ("sec-fetch-site", "cross-site")]
        {
            assert_eq!(get_status(server.create_request(Method::GET, path).header(name, value)).await, 403);
        }
    }
    let config = create_config(server.directory.path());
    assert!(BlobServer::bind(config.clone()).await.err().unwrap().message.contains("another blob service"));
    let config = BlobServerConfig { listen: ([0, 0, 0, 0], 0).into(), ..config };
    assert!(BlobServer::bind(config).await.err().unwrap().message.contains("--cluster-secret"));

    let server = TestServer::start(|config| config.cluster_secret = Some("secret".into())).await;
    server.put_text("k", "x").await.unwrap();
    for secret in [None, Some("wrong")] {
        let result = create_backend(server.address, secret).get_object("k", None).await;
        assert!(matches!(result, Err(BackendError::Rejected(_))), "{result:?}");
    }
    server.backend.delete_objects(&["k".to_owned()]).await.unwrap();
    for (token, expected_status) in [("", 401), ("wrong", 401), ("secret", 200)] {
        assert_eq!(
            get_status(server.create_request(Method::GET, "/_admin/stats").bearer_auth(token)).await,
            expected_status
        );
    }
}

#[tokio::test]
#[ignore = "the child process of acknowledged_writes_survive_sigkill"]
async fn run_child_server() {
    let Some(directory) = std::env::var_os(CHILD_DIRECTORY_VARIABLE) else { return };
    let server = BlobServer::bind(create_config(Path::new(&directory))).await.unwrap();
    println!("address={}", server.get_address());
    server.run(tokio::time::sleep(Duration::from_secs(120))).await;
}

fn start_child_server(directory: &Path) -> (Child, S3Backend) {
    let mut child = Command::new(std::env::current_exe().unwrap())
        .args(["run_child_server", "--ignored", "--nocapture"])
        .env(CHILD_DIRECTORY_VARIABLE, directory)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
    let address = lines.find_map(|line| line.unwrap().split_once("address=")?.1.parse().ok()).unwrap();
    (child, create_backend(address, None))
}

#[tokio::test]
async fn acknowledged_writes_survive_sigkill() {
    let directory = tempfile::tempdir().unwrap();
    // Every third version of a key is a deletion.
    let create_content =
        |version: u64| (!version.is_multiple_of(3)).then(|| Bytes::from(version.to_le_bytes().repeat(9000)));
    let versions: [std::cell::Cell<u64>; 8] = Default::default();
    for _ in 0..6 {
        let (mut child, backend) = start_child_server(directory.path());
        let mut recovered = Vec::new();
        for index in 0..versions.len() {
            recovered.push(backend.get_object(&index.to_string(), None).await.map(|object| object.bytes));
        }
        let expected: Vec<_> =
            versions.iter().map(|version| [version.get(), version.get() + 1].map(create_content)).collect();
        let write_versions = async |index: usize| loop {
            let result = match create_content(versions[index].get() + 1) {
                Some(bytes) => {
                    backend.put_object(&index.to_string(), vec![bytes], PutCondition::None).await.map(drop)
                }
                None => backend.delete_objects(&[index.to_string()]).await,
            };
            let Ok(()) = result else { break };
            versions[index].update(|version| version + 1);
        };
        let first_versions = versions.clone();
        let kill_child = async {
            wait_until(async || {
                versions.iter().zip(&first_versions).all(|(now, first)| now.get() > first.get() + 3)
            })
            .await;
            child.kill().unwrap();
        };
        futures::join!(join_all((0..versions.len()).map(write_versions)), kill_child);
        child.wait().unwrap();
        for (actual, expected) in recovered.into_iter().zip(expected) {
            assert!(expected.map(|content| content.ok_or(BackendError::NotFound)).contains(&actual));
        }
    }

    std::fs::write(directory.path().join("objects/999999.blob"), "damaged").unwrap();
    let error = BlobServer::bind(create_config(directory.path())).await.err().unwrap();
    assert!(error.message.contains("999999.blob"), "{error}");
}

#[tokio::test]
async fn damaged_file_fails_only_its_key_which_still_exists() {
    let directory = tempfile::tempdir().unwrap();
    let (mut child, backend) = start_child_server(directory.path());
    let keys = ["log-0/a b%.blob".to_owned(), "é".repeat(500)];
    for key in &keys {
        backend.put_object(key, vec!["old".into()], PutCondition::IfAbsent).await.unwrap();
    }
    child.kill().and_then(|()| child.wait()).unwrap();
    let truncate_file = || {
        let mut paths =
            std::fs::read_dir(directory.path().join("objects")).unwrap().map(|entry| entry.unwrap().path());
        std::fs::write(paths.find(|path| path.to_string_lossy().contains("log-0")).unwrap(), "").unwrap();
    };
    truncate_file();

    let (mut child, backend) = start_child_server(directory.path());
    let damaged_read = backend.get_object(&keys[0], None).await;
    let intact_read = backend.get_object(&keys[1], None).await;
    let listing = backend.list_page("", None).await;
    let creation = backend.put_object(&keys[0], vec!["new".into()], PutCondition::IfAbsent).await;
    let deletion = backend.delete_objects(&keys[..1]).await;
    let second_creation = backend.put_object(&keys[0], vec!["new".into()], PutCondition::IfAbsent).await;
    truncate_file();
    let truncated_read = backend.get_object(&keys[0], None).await;
    child.kill().and_then(|()| child.wait()).unwrap();
    assert_eq!([damaged_read, truncated_read], [const { Err(BackendError::Damaged) }; 2]);
    assert_eq!(intact_read.unwrap().bytes, "old");
    assert!(listing.unwrap().objects.iter().map(|object| &object.key).eq(&keys));
    assert_eq!(creation, Err(BackendError::PreconditionFailed));
    deletion.and(second_creation).unwrap();
}
