//! `--tls`: a certificate, a cluster secret and an API key for the nodes that the benchmark starts.

use anyhow::{Context, Result};
use hyper::header::HeaderValue;
use serde_json::json;
use tempfile::TempDir;

use super::options::SurgeOptions;
use crate::http::{HttpClient, Method, Request};

/// Returns the directory of the certificate and its key, after adding their use to `options`.
pub fn enable_tls(options: &mut SurgeOptions) -> Result<TempDir> {
    let directory = TempDir::new()?;
    let [certificate_path, key_path] = ["certificate.pem", "key.pem"].map(|name| directory.path().join(name));
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
    std::fs::write(&certificate_path, identity.cert.pem())?;
    std::fs::write(&key_path, identity.signing_key.serialize_pem())?;
    options.local.node_arguments.push(format!("--tls-cert={}", certificate_path.display()));
    options.local.node_arguments.push(format!("--tls-key={}", key_path.display()));
    options.local.node_secret = Some(format!("{:032x}", fastrand::u128(..)));
    options.external.ca_cert = Some(certificate_path);
    Ok(directory)
}

/// The client whose clones send the load. With `--tls` it presents a new key for the benchmark's indexes.
pub async fn create_client(options: &SurgeOptions, node_address: &str) -> Result<HttpClient> {
    let mut client = HttpClient::new(options.build_authorization()?);
    if let Some(path) = &options.external.ca_cert {
        client = client.with_tls(path)?;
    }
    let Some(secret) = &options.local.node_secret else { return Ok(client) };
    let privileges = ["read", "write", "admin"];
    let indexes = json!([{"names": [format!("{}*", options.index_prefix)], "privileges": privileges}]);
    let body =
        json!({"name": "surge", "role_descriptors": {"surge": {"cluster": ["monitor"], "indices": indexes}}});
    let request = Request::new(Method::POST, "/_security/api_key", body.to_string());
    let administrator = client.with_authorization(HeaderValue::try_from(format!("Bearer {secret}"))?);
    let key = administrator.fetch_json(node_address, &request).await?;
    let encoded_key = key["encoded"].as_str().context("the new API key has no [encoded] value")?;
    Ok(client.with_authorization(HeaderValue::try_from(format!("ApiKey {encoded_key}"))?))
}
