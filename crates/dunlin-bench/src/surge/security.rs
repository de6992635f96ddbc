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

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;
    use std::sync::Arc;

    use clap::Parser;
    use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
    use rustls::{ServerConfig, ServerConnection, StreamOwned};

    use super::*;

    #[derive(Parser)]
    struct Arguments {
        #[command(flatten)]
        options: SurgeOptions,
    }

    /// Answers one HTTPS request with a new key, and returns the request's line and its `Authorization` header.
    fn serve_request(listener: &TcpListener, config: &Arc<ServerConfig>) -> (String, String) {
        let connection = ServerConnection::new(config.clone()).unwrap();
        let mut reader = BufReader::new(StreamOwned::new(connection, listener.accept().unwrap().0));
        let lines = reader.by_ref().lines().map(Result::unwrap);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let find_header = |prefix: &str| head.iter().find_map(|line| line.strip_prefix(prefix)).unwrap();
        reader.read_exact(&mut vec![0; find_header("content-length: ").parse().unwrap()]).unwrap();
        let body = r#"{"encoded":"new-key"}"#;
        let headers = format!("connection: close\r\ncontent-length: {}", body.len());
        write!(reader.get_mut(), "HTTP/1.1 200 OK\r\n{headers}\r\n\r\n{body}").unwrap();
        reader.get_mut().flush().unwrap();
        (head[0].clone(), find_header("authorization: ").to_owned())
    }

    #[tokio::test]
    async fn tls_option_sends_the_load_over_https_with_a_new_key() {
        let mut options = Arguments::parse_from(["surge", "--profile=smoke", "--tls"]).options;
        let _directory = enable_tls(&mut options).unwrap();
        let find_path = |flag: &str| {
            options.local.node_arguments.iter().find_map(|argument| argument.strip_prefix(flag)).unwrap()
        };
        let certificate = CertificateDer::from_pem_file(find_path("--tls-cert=")).unwrap();
        let private_key = PrivateKeyDer::from_pem_file(find_path("--tls-key=")).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let builder = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let config = builder.unwrap().with_no_client_auth().with_single_cert(vec![certificate], private_key);
        let (config, listener) = (Arc::new(config.unwrap()), TcpListener::bind("127.0.0.1:0").unwrap());
        let address = listener.local_addr().unwrap().to_string();
        let server = std::thread::spawn(move || [(); 2].map(|()| serve_request(&listener, &config)));

        let client = create_client(&options, &address).await.unwrap().with_new_pool();
        client.fetch_json(&address, &Request::new(Method::POST, "/_search", "{}".to_owned())).await.unwrap();
        let secret = options.local.node_secret.unwrap();
        let expected_requests = [
            ("POST /_security/api_key HTTP/1.1".to_owned(), format!("Bearer {secret}")),
            ("POST /_search HTTP/1.1".to_owned(), "ApiKey new-key".to_owned()),
        ];
        assert_eq!(server.join().unwrap(), expected_requests);
    }
}
