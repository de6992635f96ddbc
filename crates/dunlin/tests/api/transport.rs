//! Paths, methods, origins, cookies and connections.

use std::time::Duration;

use dunlin_core::{SequenceNumber, SessionToken, ShardId};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::client::*;
use crate::harness::wait_until;

#[tokio::test]
async fn guards_a_cluster_without_a_secret() {
    let (_cluster, client) = start_cluster(&[("DUNLIN_ALLOWED_HOST", "logs.test")]).await;
    run_cases!(
        client,
        refuses_other_origins_and_hosts,
        deletes_no_index_by_mistake,
        replaces_a_cookie_of_another_cluster,
        keeps_a_foreign_token_out_of_the_connection,
        refuses_a_decompression_bomb,
        accepts_a_url_as_typed_for_curl,
        compresses_a_response_on_request,
    );
}

#[tokio::test]
async fn refuses_excess_bulks_from_their_headers() {
    let (_cluster, mut client) = start_cluster(&[]).await;
    // Each node has a budget of its own.
    client.url = client.node_urls[0].clone();
    let open_bulk = async |header: &str| {
        let mut stream = TcpStream::connect(client.url.trim_start_matches("http://")).await.unwrap();
        let head = format!(
            "POST /gated/_bulk HTTP/1.1\r\nhost: localhost\r\n{header}content-length: 100000000\r\n\r\n"
        );
        stream.write_all(head.as_bytes()).await.unwrap();
        stream
    };
    let read_status = async |stream: &mut TcpStream| {
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).await.unwrap();
        String::from_utf8_lossy(&status_line[9..]).into_owned()
    };
    // The node's core count decides whether it admits one of these or two.
    let (mut streams, mut statuses) = (Vec::new(), Vec::new());
    for index in 0..3 {
        streams.push(open_bulk("expect: 100-continue\r\n").await);
        statuses.push(read_status(&mut streams[index]).await);
    }
    assert_eq!([&statuses[0], &statuses[2]], ["100", "429"]);
    // This client reads no response until it has sent more than the sockets hold.
    let mut stream = open_bulk("").await;
    stream.write_all(&vec![b' '; 100_000_000]).await.unwrap();
    assert_eq!(read_status(&mut stream).await, "429");
    client.write_numbers("gated", 0..10).await;
    drop(streams);
    client.write_numbers("gated", 10..5_000).await;
}

async fn compresses_a_response_on_request(client: Client) {
    client.write_numbers("compressed", 0..200).await;
    let path = "/compressed/_search?size=200&sort=number&filter_path=hits";
    let expected = client.send_request(&format!("GET {path}"), "").await.text;
    let http = reqwest::Client::builder().no_proxy().no_gzip().no_zstd().build().unwrap();
    for encoding in ["gzip", "zstd"] {
        let request = http.get(format!("{}{path}", client.url)).header("accept-encoding", encoding);
        let response = request.send().await.unwrap();
        assert_eq!(response.headers()["content-encoding"], encoding);
        let body = &response.bytes().await.unwrap()[..];
        let text = match encoding {
            "gzip" => std::io::read_to_string(flate2::read::GzDecoder::new(body)),
            _ => std::io::read_to_string(zstd::Decoder::new(body).unwrap()),
        };
        assert_eq!(text.unwrap(), expected);
    }
}

async fn accepts_a_url_as_typed_for_curl(client: Client) {
    client.write_numbers("typed", 0..5).await;
    let body = r#"{"_source":["<none>"]}"#;
    let request = format!(
        "POST /typed/_search?q=number:(>2+OR+<1+OR+\"1\") HTTP/1.0\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let response = exchange_bytes(client.url.trim_start_matches("http://"), &request).await;
    assert!(response.contains(r#""total":{"value":4,"#), "{response}");
}

async fn refuses_other_origins_and_hosts(client: Client) {
    for (name, value, expected_status) in [
        ("origin", "http://other.test", 403),
        ("origin", "null", 403),
        ("origin", "http://127.0.0.1:1", 403),
        ("sec-fetch-site", "cross-site", 403),
        ("sec-fetch-site", "same-site", 403),
        ("host", "other.test:9200", 403),
        ("host", "localhost.other.test", 403),
        ("origin", &client.url, 201),
        ("sec-fetch-site", "same-origin", 201),
        ("host", "localhost:9200", 201),
        ("host", "[::1]:9200", 201),
        ("host", "logs.test:9200", 201),
    ] {
        let response = client.with_header(name, value).send_request("POST /origins/_doc", "{}").await;
        assert_eq!(response.status, expected_status, "{name}: {value}");
    }
    assert_eq!(client.count_documents("origins").await, 5);
    client.assert_error("POST /_security/api_key", json!({"name": "a"}), 400, "--cluster-secret").await;
}

async fn deletes_no_index_by_mistake(client: Client) {
    client.write_numbers("precious", 0..1).await;
    for (request_line, status, fragment) in [
        ("DELETE /precious//", 400, "empty segment"),
        ("DELETE /precious/_doc/", 405, "allowed: [POST]"),
        ("DELETE /precious%2F_doc%2F0", 404, "no such index"),
        ("DELETE /prec*", 400, "Wildcard"),
        ("DELETE /absent,_all?ignore_unavailable", 400, "Wildcard"),
        ("DELETE /%3Cprec*%3E", 400, "Wildcard"),
        ("DELETE /precious?q=number:5", 400, "[q]"),
        ("DELETE /", 405, "allowed"),
        ("PUT /..%2Fmeta", 400, "Invalid index name"),
        ("POST /precious/_serach", 400, "no handler"),
        ("POST /precious/search", 400, "no handler"),
        ("POST /precious/events/_search", 400, "no handler"),
    ] {
        client.assert_error(request_line, "", status, fragment).await;
    }
    client.assert_error("DELETE /precious", json!({"query": {"match_none": {}}}), 400, "body").await;
    client.assert_error("GET /precious/_doc/0", json!({"number": 1}), 400, "body").await;
    assert_eq!(client.send_request("GET /_bulk", "{}").await.headers["allow"], "POST, PUT");
    assert_eq!(client.fetch_json("GET //precious/_count/", "").await["count"], 1);
}

fn create_foreign_token() -> String {
    let mut token = SessionToken::default();
    (0..64).for_each(|shard| token.advance_shard(ShardId(shard), SequenceNumber(1 << 40)));
    token.encode().unwrap()
}

async fn replaces_a_cookie_of_another_cluster(client: Client) {
    client.write_numbers("cookies", 0..1).await;
    let token = create_foreign_token();
    client
        .with_header("x-dunlin-session", &token)
        .assert_error("GET /cookies/_count", "", 400, "session token")
        .await;
    for cookie in [&token, "damaged"] {
        let browser = client.with_header("cookie", &format!("theme=dark; dunlin_session={cookie}"));
        for (request_line, body) in [
            ("GET /cookies/_search", ""),
            ("GET /cookies/_search?allow_partial_search_results", ""),
            ("GET /cookies/_search?scroll=1m", ""),
            ("GET /cookies/_msearch", "{}\n{}\n{}\n{}\n"),
        ] {
            let response = browser.send_request(request_line, body).await;
            response.assert_contains(200, r#""number":0"#);
            assert!(!response.text.contains("session token"), "{}", response.text);
            let new_token = response.headers["x-dunlin-session"].to_str().unwrap();
            assert!(response.headers["set-cookie"].to_str().unwrap().contains(new_token));
            assert_eq!(client.with_header("x-dunlin-session", new_token).count_documents("cookies").await, 1);
        }
    }
}

/// A proxy shares one connection between clients.
async fn keeps_a_foreign_token_out_of_the_connection(client: Client) {
    client.write_numbers("shared", 0..1).await;
    let search = "GET /shared/_count?allow_partial_search_results HTTP/1.1";
    let requests = format!(
        "{search}\r\nx-dunlin-session: {}\r\n\r\n{search}\r\nconnection: close\r\n\r\n",
        create_foreign_token()
    );
    let responses = exchange_bytes(&client.node_urls[1]["http://".len()..], &requests).await;
    let last_response = responses.rsplit("HTTP/1.1").next().unwrap();
    assert!(responses.contains("session token") && last_response.contains(r#""count":1"#), "{responses}");
}

async fn refuses_a_decompression_bomb(client: Client) {
    let body = compress_body("zstd", &vec![b' '; 1 << 20]).repeat(4_096);
    let response = client.with_header("content-encoding", "zstd").send_bytes("POST /bomb/_bulk", body).await;
    response.assert_contains(413, "decompressed");
}

/// Sends `request`, and reads until the node closes the connection.
async fn exchange_bytes(address: &str, request: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    let _ = stream.write_all(request.as_bytes()).await;
    let read = tokio::time::timeout(Duration::from_secs(90), stream.read_to_end(&mut response));
    let _ = read.await.expect("the connection stayed open");
    String::from_utf8_lossy(&response).into_owned()
}

#[tokio::test]
async fn closes_idle_and_slow_connections() {
    let (_cluster, client) = start_cluster(&[("DUNLIN_IDLE_TIMEOUT_SECONDS", "3")]).await;
    let address = &client.node_urls[0]["http://".len()..];
    let requests = ["", "GET / HTTP/1.1\r\nHo", "GET / HTTP/1.1\r\n\r\n"];
    let responses = futures::future::join_all(requests.map(|request| exchange_bytes(address, request))).await;
    assert_eq!(
        responses.iter().map(|response| response.starts_with("HTTP/1.1 200")).collect::<Vec<_>>(),
        [false, false, true]
    );
}

#[tokio::test]
async fn serves_only_probes_over_the_limit_of_connections() {
    let (_cluster, client) = start_cluster(&[("DUNLIN_MAX_CONNECTIONS", "16")]).await;
    let address = &client.node_urls[0]["http://".len()..];
    // Connections that send nothing fill the limit and the reserve, and are evicted for those that send a request.
    let mut streams =
        futures::future::try_join_all((0..32).map(|_| TcpStream::connect(address))).await.unwrap();
    let mut status_line = *b"HTTP/1.1 200";
    while status_line.ends_with(b"200") {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(b"GET /_alias HTTP/1.1\r\n\r\n").await.unwrap();
        stream.read_exact(&mut status_line).await.unwrap();
        streams.push(stream);
        assert!(streams.len() <= 32 + 17);
    }
    assert!(streams.len() > 33);
    let request = "GET /_alias HTTP/1.0\r\n\r\n";
    assert!(exchange_bytes(address, request).await.contains("limit of 16 connections"));
    for path in ["/_ready", "/metrics", "/_cluster/health"] {
        let response = exchange_bytes(address, &format!("GET {path} HTTP/1.1\r\n\r\n")).await;
        assert!(response.starts_with("HTTP/1.1 200"), "{path}: {response}");
    }
    drop(streams);
    wait_until(async || match exchange_bytes(address, request).await {
        response if response.contains("200 OK") => Ok(()),
        response => Err(response),
    })
    .await;
}

#[tokio::test]
async fn tells_the_client_of_an_old_connection_to_reconnect() {
    let (_cluster, client) = start_cluster(&[("DUNLIN_MAX_CONNECTION_AGE_SECONDS", "4")]).await;
    let client = client.with_node(1);
    for is_closure_expected in [false, true, false] {
        wait_until(async || {
            let response = client.send_request("GET /_ready", "").await;
            let is_expected = response.headers.contains_key("connection") == is_closure_expected;
            if response.status == 200 && is_expected { Ok(()) } else { Err(format!("{response:?}")) }
        })
        .await;
    }
}
