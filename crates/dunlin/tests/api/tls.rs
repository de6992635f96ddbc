//! HTTPS, and what a cluster with a secret writes to its logs.

use std::path::Path;

use serde_json::json;
use tokio::process::Command;

use crate::client::*;
use crate::harness::{DUNLIN, wait_until};

const SECRET: &str = "cluster-secret-for-tests";

/// Writes `certificate.pem` and `key.pem`, and returns the text of each.
fn write_identity(directory: &Path) -> [String; 2] {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let texts = [identity.cert.pem(), identity.signing_key.serialize_pem()];
    std::fs::write(directory.join("certificate.pem"), &texts[0]).unwrap();
    std::fs::write(directory.join("key.pem"), &texts[1]).unwrap();
    texts
}

#[tokio::test]
async fn serves_https_renews_its_certificate_and_logs_no_secret() {
    let directory = tempfile::tempdir().unwrap();
    let [first_certificate, private_key] = write_identity(directory.path());
    let [certificate_path, key_path] =
        ["certificate.pem", "key.pem"].map(|name| directory.path().join(name).display().to_string());
    let (cluster, client) = start_cluster(&[
        ("DUNLIN_CLUSTER_SECRET", SECRET),
        ("DUNLIN_TLS_CERT", &certificate_path),
        ("DUNLIN_TLS_KEY", &key_path),
        ("DUNLIN_LOG_LEVEL", "trace"),
        ("DUNLIN_LOG_FORMAT", "json"),
    ])
    .await;
    assert!(client.url.starts_with("https://"), "{}", client.url);
    assert!(client.try_send_bytes("GET /", Vec::new()).await.is_err(), "the certificate is not trusted");
    let client = client.with_header("authorization", &format!("Bearer {SECRET}"));
    let administrator = client.with_trusted_certificate(&first_certificate);
    administrator.write_numbers("numbers", 0..5_000).await;
    let role = json!({"indices": [{"names": ["numbers"], "privileges": ["read"]}]});
    let key = json!({"name": "reader", "role_descriptors": {"role": role}});
    let key = administrator.fetch_json("POST /_security/api_key", key).await;
    let encoded_key = key["encoded"].as_str().unwrap();
    let reader = administrator.with_header("authorization", &format!("ApiKey {encoded_key}"));
    let response = reader.fetch_json("GET /numbers/_search?size=5000", "").await;
    assert_eq!(response["hits"]["hits"].as_array().unwrap().len(), 5_000);

    let plain_client = client.with_node(0);
    plain_client.assert_error("GET /numbers/_count", "", 400, "use https://").await;
    plain_client.assert_error("GET /_ui", "", 400, "use https://").await;
    let bulk = b"{\"create\":{}}\n{}\n";
    let transfer = plain_client.try_receive_response("POST /_rsyslog/numbers/_bulk", bulk.into()).await;
    assert!(transfer.unwrap().is_err(), "rsyslog discards its batch after a complete response");
    plain_client.fetch_json("GET /_ready", "").await;
    let mut outputs = vec![plain_client.send_request("GET /metrics", "").await.text];
    assert!(outputs[0].contains("dunlin_rpc_inbound_connections"));

    let mut status = Command::new(DUNLIN);
    status.args(["status", "--url", &client.url, "--cluster-secret", SECRET, "--ca-cert", &certificate_path]);
    let output = status.output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    outputs.push(String::from_utf8(output.stdout).unwrap());
    for path in ["/", "/_nodes", "/_cat/nodes", "/_security/api_key", "/_autoscaling", "/_cluster/health"] {
        outputs.push(administrator.fetch_json(&format!("GET {path}"), "").await.to_string());
    }

    let [second_certificate, _] = write_identity(directory.path());
    let renewed_client = client.with_trusted_certificate(&second_certificate);
    let send_request = async || renewed_client.try_send_bytes("GET /", Vec::new()).await;
    wait_until(async || send_request().await.map_err(|error| error.to_string())).await;

    let data_directory = cluster.stop_cluster().await;
    let paths = std::fs::read_dir(data_directory.path()).unwrap().map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.extension().is_some_and(|extension| extension == "log")) {
        let log = std::fs::read_to_string(&path).unwrap();
        let is_json = |line| serde_json::from_str::<serde_json::Value>(line).is_ok();
        assert!(!log.is_empty() && log.lines().all(is_json), "{} is not JSON lines", path.display());
        outputs.push(log);
    }
    for secret in [SECRET, encoded_key, key["api_key"].as_str().unwrap(), private_key.lines().nth(2).unwrap()]
    {
        let mut lines = outputs.iter().flat_map(|output| output.lines());
        assert_eq!(lines.find(|line| line.contains(secret)), None);
    }
}

#[tokio::test]
async fn node_names_an_unusable_certificate_or_key() {
    let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    write_identity(first.path());
    write_identity(second.path());
    let (certificate_path, key_path) = (first.path().join("certificate.pem"), first.path().join("key.pem"));
    for (certificate_path, key_path, expected_error) in [
        (&first.path().join("absent"), &key_path, "cannot read --tls-cert"),
        (&key_path, &certificate_path, "--tls-cert holds no valid PEM certificate"),
        (&certificate_path, &certificate_path, "--tls-key holds no unencrypted PEM private key"),
        (&certificate_path, &second.path().join("key.pem"), "cannot use --tls-cert with --tls-key"),
    ] {
        let mut command = Command::new(DUNLIN);
        command.args(["node", "--role", "searcher", "--store", "http://127.0.0.1:1/dunlin", "--data-dir"]);
        command.arg(first.path()).arg("--tls-cert").arg(certificate_path).arg("--tls-key").arg(key_path);
        let output = command.output().await.unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected_error), "{output:?}");
    }
}
