//! The backend for S3 and for the blob service, and the parsing of `--store`.
//!
//! Invariants: `object_store`'s retries are off, since a retried conditional write collides with itself. An
//! `http://` store has static credentials, so it never contacts a metadata address, a proxy or a redirect.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_core::{Error, Result, Timestamp, format_error};
use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    ClientConfigKey, GetOptions, GetRange, ObjectMeta, ObjectStore, PutMode, PutOptions, RetryConfig,
    UpdateVersion,
};
use url::{Host, Url};

use crate::backend::*;
use crate::credentials::BackgroundCredentials;
use crate::layout::{DATA_PREFIX_COUNT, LOG_PREFIX_COUNT, get_rate_prefix};
use crate::s3_checksum::{UploadChecksum, compute_content_md5};
use crate::s3_transport::{ClassifyingConnector, DeleteFailure, FailureSlot};
use crate::s3_variables::check_aws_variables;

/// The access key that goes with the cluster secret at the blob service.
pub const ACCESS_KEY_ID: &str = "dunlin";

/// Of S3 Express One Zone and its access points.
/// Fencing and replay list by pages from a key on, which such a bucket does not support.
const DIRECTORY_BUCKET_SUFFIXES: [&str; 2] = ["--x-s3", "--xa-s3"];
/// That of `object_store`, with which it signs requests if `AWS_REGION` is not set.
const DEFAULT_REGION: &str = "us-east-1";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Short, so that idle nodes hold no connections, and below the 20 s after which S3 closes one.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// The HTTP client closes the connection of a cancelled upload only after it has sent the current frame of the body.
const MAX_FRAME_BYTES: usize = 256 << 10;
const MAX_IDLE_CONNECTION_COUNT: usize = 128;

pub struct S3Backend {
    /// Never empty.
    endpoints: Vec<Endpoint>,
}

#[derive(Clone)]
struct Endpoint {
    client: AmazonS3,
    region: String,
    url: Url,
    /// Empty, or ends with a slash.
    key_prefix: String,
}

impl S3Backend {
    /// Parses `s3://bucket[/prefix]`, configured by the `AWS_*` variables, or `http://HOST:PORT/bucket[/prefix]`,
    /// which needs `cluster_secret` unless HOST is a loopback address. It sends no request.
    ///
    /// A comma-separated list spreads keys over its URLs by their first path segment, or more finely if it has
    /// over 12. The list is part of the layout: every node must give the same stores in the same order for as long
    /// as the data lives.
    pub fn from_url(urls: &str, cluster_secret: Option<&str>) -> Result<Self> {
        let mut aws_credentials = None;
        let endpoints =
            urls.split(',').map(|url| Endpoint::from_url(url.trim(), cluster_secret, &mut aws_credentials));
        Ok(Self { endpoints: endpoints.collect::<Result<_>>()? })
    }

    pub fn list_urls(&self) -> impl Iterator<Item = &Url> {
        self.endpoints.iter().map(|endpoint| &endpoint.url)
    }

    /// Numbered prefixes such as `data-0` to `data-7` go to consecutive endpoints, which balances them exactly.
    /// With more endpoints than such prefixes, a log object goes by its key and a data object by its shard too.
    fn get_endpoint_index(&self, key: &str) -> usize {
        let prefix = get_rate_prefix(key);
        let (name, number) = prefix.rsplit_once('-').unwrap_or((prefix, ""));
        let hashed_text = match name {
            "log" if self.divides_prefixes() => key,
            "data" if self.divides_prefixes() => key.rsplit_once('/').map_or(key, |(directory, _)| directory),
            _ => name,
        };
        let hash = xxhash_rust::xxh3::xxh3_64(hashed_text.as_bytes()) >> 1;
        ((hash + u64::from(number.parse::<u32>().unwrap_or(0))) % self.endpoints.len() as u64) as usize
    }

    fn divides_prefixes(&self) -> bool {
        self.endpoints.len() as u64 > LOG_PREFIX_COUNT + DATA_PREFIX_COUNT
    }

    /// Whether `get_endpoint(prefix)` has every key that starts with `prefix`.
    fn is_on_one_endpoint(&self, prefix: &str) -> bool {
        match prefix.matches('/').count() {
            0 => false,
            1 if prefix.starts_with("data-") => !self.divides_prefixes(),
            _ => !(prefix.starts_with("log-") && self.divides_prefixes()),
        }
    }

    fn get_endpoint(&self, key: &str) -> &Endpoint {
        &self.endpoints[self.get_endpoint_index(key)]
    }
}

fn create_url_error(cause: impl std::fmt::Display) -> Error {
    format_error!(InvalidArgument, "invalid --store: {cause}")
}

pub fn is_loopback_url(url: &Url) -> bool {
    match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    }
}

fn create_local_builder(url: &Url, cluster_secret: Option<&str>) -> Result<AmazonS3Builder> {
    if !is_loopback_url(url) && cluster_secret.is_none() {
        return Err(create_url_error(format!(
            "[{url}] is not a loopback address, so --cluster-secret is required"
        )));
    }
    let client = reqwest::Client::builder()
        .tls_certs_only([])
        .no_proxy()
        .no_gzip()
        .redirect(reqwest::redirect::Policy::none())
        .retry(reqwest::retry::never())
        .http1_only()
        .connect_timeout(CONNECT_TIMEOUT)
        .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
        .pool_max_idle_per_host(MAX_IDLE_CONNECTION_COUNT)
        .build()
        .map_err(create_url_error)?;
    Ok(AmazonS3Builder::new()
        .with_endpoint(url.origin().ascii_serialization())
        .with_allow_http(true)
        .with_access_key_id(ACCESS_KEY_ID)
        .with_secret_access_key(cluster_secret.unwrap_or_default())
        .with_skip_signature(cluster_secret.is_none())
        .with_http_connector(ClassifyingConnector { client: Some(client) }))
}

fn create_aws_builder() -> AmazonS3Builder {
    let settings = [
        // Callers set the real timeouts; the default of 30 s would cut off large transfers.
        (ClientConfigKey::Timeout, "3600s".to_owned()),
        (ClientConfigKey::ConnectTimeout, format!("{CONNECT_TIMEOUT:?}")),
        (ClientConfigKey::PoolIdleTimeout, format!("{IDLE_CONNECTION_TIMEOUT:?}")),
        (ClientConfigKey::PoolMaxIdlePerHost, MAX_IDLE_CONNECTION_COUNT.to_string()),
    ];
    let builder = AmazonS3Builder::from_env().with_http_connector(ClassifyingConnector { client: None });
    settings
        .into_iter()
        .fold(builder, |builder, (key, value)| builder.with_config(AmazonS3ConfigKey::Client(key), value))
}

fn convert_time(metadata: &ObjectMeta) -> Timestamp {
    metadata.last_modified.timestamp().saturating_mul(1_000_000_000)
}

fn require_etag(etag: Option<String>) -> BackendResult<ETag> {
    etag.map(ETag).ok_or_else(|| BackendError::OutcomeUnknown("the response has no ETag".into()))
}

impl Endpoint {
    /// Every `s3://` URL shares `aws_credentials`, so that a rarely used one does not need the token service to be up.
    fn from_url(
        text: &str,
        cluster_secret: Option<&str>,
        aws_credentials: &mut Option<Arc<BackgroundCredentials>>,
    ) -> Result<Self> {
        let create_syntax_error = || {
            create_url_error(format!("expected s3://bucket/prefix or http://HOST:PORT/bucket, got [{text}]"))
        };
        let url = Url::parse(text).map_err(|_| create_syntax_error())?;
        if !url.username().is_empty() || url.password().is_some() || url.query().or(url.fragment()).is_some()
        {
            return Err(create_url_error("the URL must have no user name, password, query or fragment"));
        }
        let path = Path::from_url_path(url.path()).map_err(create_url_error)?;
        let (bucket, prefix) = match url.scheme() {
            "s3" => (url.host_str().unwrap_or_default(), path.as_ref()),
            "http" => path.as_ref().split_once('/').unwrap_or((path.as_ref(), "")),
            _ => return Err(create_syntax_error()),
        };
        if bucket.is_empty() {
            return Err(create_syntax_error());
        }
        if DIRECTORY_BUCKET_SUFFIXES.iter().any(|suffix| bucket.ends_with(suffix)) {
            return Err(create_url_error(format!(
                "[{bucket}] is a directory bucket, whose listings are unordered; use a general purpose bucket"
            )));
        }
        let builder = if url.scheme() == "s3" {
            let builder = create_aws_builder();
            check_aws_variables(&builder, bucket)?;
            builder
        } else {
            create_local_builder(&url, cluster_secret)?
        };
        let builder = builder
            .with_bucket_name(bucket)
            // `Content-MD5` covers the body, and the signature covers that header.
            .with_unsigned_payload(true)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let region =
            builder.get_config_value(&AmazonS3ConfigKey::Region).unwrap_or_else(|| DEFAULT_REGION.into());
        // Only a built client reveals the provider that the `AWS_*` variables select.
        let provider = builder.clone().build().map_err(create_url_error)?.credentials().clone();
        let mut credentials = Arc::new(BackgroundCredentials::new(provider));
        if url.scheme() == "s3" {
            credentials = aws_credentials.get_or_insert(credentials).clone();
        }
        let client = builder.with_credentials(credentials).build().map_err(create_url_error)?;
        let key_prefix = if prefix.is_empty() { String::new() } else { format!("{prefix}/") };
        Ok(Self { client, region, url, key_prefix })
    }

    fn add_prefix(&self, key: &str) -> String {
        format!("{}{key}", self.key_prefix)
    }

    fn create_path(&self, key: &str) -> BackendResult<Path> {
        Path::parse(self.add_prefix(key)).map_err(|error| BackendError::Rejected(error.to_string()))
    }

    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage> {
        let mut page_token = None;
        loop {
            let failure = FailureSlot::default();
            let offset = start_after.map(|key| self.add_prefix(key));
            let extensions = failure.create_extensions();
            let options = PaginatedListOptions { offset, page_token, extensions, ..Default::default() };
            let page = self.client.list_paginated(Some(&self.add_prefix(prefix)), options).await;
            let page = page.map_err(|error| failure.convert_error(error))?;
            let convert_object = |object: &ObjectMeta| {
                let key = object.location.as_ref().strip_prefix(&self.key_prefix)?.to_owned();
                Some(ObjectMetadata { key, byte_count: object.size, last_modified: convert_time(object) })
            };
            let objects: Vec<_> = page.result.objects.iter().filter_map(convert_object).collect();
            page_token = page.page_token;
            // A versioned bucket can return an empty page that is not the last.
            if !objects.is_empty() || page_token.is_none() {
                return Ok(ListPage { objects, is_truncated: page_token.is_some() });
            }
        }
    }

    /// Repeats the failed keys of a batch while each request deletes at least half. Otherwise a store that fails a few
    /// keys of every request would never complete a large batch.
    async fn delete_paths(&self, mut paths: Vec<Path>) -> BackendResult<()> {
        loop {
            let results = self.client.delete_stream(stream::iter(paths.clone()).map(Ok).boxed());
            let Err(error) = results.try_for_each(async |_| Ok(())).await else { return Ok(()) };
            let (failure, sent_count) = (DeleteFailure::from_error(&error), paths.len());
            paths.retain(|path| !failure.deleted_keys.contains(path.as_ref()));
            if paths.is_empty() || paths.len() > sent_count / 2 {
                return Err(failure.error);
            }
        }
    }
}

#[async_trait]
impl StoreBackend for S3Backend {
    async fn get_object(&self, key: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject> {
        let endpoint = self.get_endpoint(key);
        let failure = FailureSlot::default();
        let options = GetOptions {
            range: range.map(GetRange::Bounded),
            extensions: failure.create_extensions(),
            ..Default::default()
        };
        let response = endpoint.client.get_opts(&endpoint.create_path(key)?, options).await;
        let mut response = response.map_err(|error| failure.convert_error(error))?;
        let (etag, last_modified) = (require_etag(response.meta.e_tag.take())?, convert_time(&response.meta));
        let bytes = response.bytes().await.map_err(|error| failure.convert_error(error))?;
        Ok(StoredObject { bytes, etag, last_modified })
    }

    async fn put_object(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> BackendResult<ETag> {
        let endpoint = self.get_endpoint(key);
        let mode = match condition {
            PutCondition::None => PutMode::Overwrite,
            PutCondition::IfAbsent => PutMode::Create,
            // Ceph and DigitalOcean Spaces refuse a quoted ETag. S3 and MinIO accept both forms.
            PutCondition::IfMatch(etag) => PutMode::Update(UpdateVersion {
                e_tag: Some(etag.0.trim_matches('"').to_owned()),
                version: None,
            }),
        };
        let failure = FailureSlot::default();
        let mut options = PutOptions { mode, extensions: failure.create_extensions(), ..Default::default() };
        options.extensions.insert(UploadChecksum {
            content_md5: compute_content_md5(&body).await,
            credentials: endpoint.client.credentials().clone(),
            region: endpoint.region.clone(),
        });
        let frames =
            body.iter().flat_map(|part| part.chunks(MAX_FRAME_BYTES).map(|frame| part.slice_ref(frame)));
        let payload = frames.collect();
        let result = endpoint.client.put_opts(&endpoint.create_path(key)?, payload, options).await;
        match result.map_err(|error| failure.convert_error(error)) {
            // S3 answers 404 to `If-Match` on a missing key.
            Err(BackendError::NotFound) => Err(BackendError::PreconditionFailed),
            result => require_etag(result?.e_tag),
        }
    }

    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage> {
        if self.is_on_one_endpoint(prefix) {
            return self.get_endpoint(prefix).list_page(prefix, start_after).await;
        }
        let pages =
            try_join_all(self.endpoints.iter().map(|endpoint| endpoint.list_page(prefix, start_after)))
                .await?;
        // The merged page ends where the first truncated one does.
        let truncated_pages = pages.iter().filter(|page| page.is_truncated);
        let last_key = truncated_pages.filter_map(|page| Some(page.objects.last()?.key.clone())).min();
        let mut objects: Vec<_> = pages.into_iter().flat_map(|page| page.objects).collect();
        objects.retain(|object| last_key.as_ref().is_none_or(|last_key| object.key <= *last_key));
        objects.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        Ok(ListPage { objects, is_truncated: last_key.is_some() })
    }

    async fn delete_objects(&self, keys: &[String]) -> BackendResult<()> {
        let mut batches = vec![Vec::new(); self.endpoints.len()];
        for key in keys {
            let index = self.get_endpoint_index(key);
            batches[index].push(self.endpoints[index].create_path(key)?);
        }
        let deletions =
            self.endpoints.iter().zip(batches).map(|(endpoint, paths)| endpoint.delete_paths(paths));
        try_join_all(deletions).await.map(drop)
    }

    fn list_endpoints(&self) -> Vec<Arc<dyn StoreBackend>> {
        let create_backend = |endpoint: &Endpoint| {
            Arc::new(Self { endpoints: vec![endpoint.clone()] }) as Arc<dyn StoreBackend>
        };
        self.endpoints.iter().filter(|_| self.endpoints.len() > 1).map(create_backend).collect()
    }

    fn locate_endpoints(&self, keys: KeySelection<'_>) -> Vec<usize> {
        match keys {
            KeySelection::Prefix(prefix) if !self.is_on_one_endpoint(prefix) => {
                (0..self.endpoints.len()).collect()
            }
            KeySelection::Key(key) | KeySelection::Prefix(key) => vec![self.get_endpoint_index(key)],
            KeySelection::Keys(keys) => {
                let indexes = keys.iter().map(|key| self.get_endpoint_index(key));
                indexes.collect::<std::collections::BTreeSet<_>>().into_iter().collect()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_urls_and_names_the_cause_of_a_refusal() {
        for (url, expected_prefix) in [
            ("http://127.0.0.1:9/dunlin", ""),
            ("http://localhost:9/dunlin/", ""),
            ("http://[::1]:9/b/x/y z/", "x/y z/"),
        ] {
            assert_eq!(S3Backend::from_url(url, None).unwrap().endpoints[0].key_prefix, expected_prefix);
        }
        for (url, expected_cause) in [
            ("", "expected s3://"),
            ("127.0.0.1:9/dunlin", "expected s3://"),
            ("http://127.0.0.1:9", "expected s3://"),
            ("s3:///prefix", "expected s3://"),
            ("s3://logs--use1-az4--x-s3/prefix", "directory bucket"),
            ("s3://logs--use1-az4--xa-s3/prefix", "directory bucket"),
            ("http://user:password@127.0.0.1:9/dunlin", "no user name"),
            ("http://127.0.0.1:9/dunlin,http://blob.invalid:9/dunlin", "--cluster-secret"),
        ] {
            let message = S3Backend::from_url(url, None).err().unwrap().message;
            assert!(message.contains(expected_cause), "{url}: {message}");
        }
    }

    #[test]
    fn many_endpoints_divide_prefixes_and_are_listed_where_the_keys_are() {
        let backend = S3Backend::from_url(&["http://127.0.0.1:9/dunlin"; 30].join(","), None).unwrap();
        for format_key in
            [|number: u32| format!("log-1/stream/{number}"), |number| format!("data-1/{number}/1-1.0001")]
        {
            let keys: Vec<String> = (0..1_000).map(format_key).collect();
            let endpoints = keys.iter().map(|key| backend.get_endpoint_index(key));
            assert_eq!(endpoints.collect::<std::collections::BTreeSet<_>>().len(), 30);
            for key in &keys {
                let prefixes = (0..=key.len()).map(|length| &key[..length]);
                for prefix in prefixes.filter(|prefix| backend.is_on_one_endpoint(prefix)) {
                    assert_eq!(
                        backend.get_endpoint_index(prefix),
                        backend.get_endpoint_index(key),
                        "{prefix}"
                    );
                }
            }
        }
        assert!(backend.is_on_one_endpoint("data-1/00007/") && backend.is_on_one_endpoint("meta/shards/"));
    }

    #[test]
    fn numbered_prefixes_are_balanced_over_endpoints() {
        let backend = S3Backend::from_url(&["http://127.0.0.1:9/dunlin"; 4].join(", "), None).unwrap();
        let mut prefix_counts = [0; 4];
        for number in 0..8 {
            prefix_counts[backend.get_endpoint_index(&format!("data-{number}/key"))] += 1;
        }
        assert_eq!(prefix_counts, [2; 4]);
    }
}
