//! Keeps the tenants of `X-Scope-OrgID` in distinct indexes. See `journal/bugs/loki-tenants-share-index.md`.
//!
//! A tenant's indexes start with `logs-{tenant}-`, as does that of a service `{tenant}-billing` without a tenant. So a
//! tenant's first write records its prefix in the catalog, and such a service then gets `logs-{tenant}~billing`.
//!
//! Invariant: a service keeps an index that is older than the record, so its name never changes and can be cached.

use std::hash::BuildHasher;

use dunlin_catalog::{ResolveOptions, ResourceCondition};
use dunlin_core::limits::MAX_INDEX_NAME_BYTES;
use dunlin_core::{Error, ErrorKind, HashMap, Result, Timestamp, format_error};
use dunlin_router::TargetName;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::security::Privileges;
use crate::transport::Request;

const TENANT_HEADER: &str = "x-scope-orgid";
/// By a tenant's prefix, the latest creation time of the indexes that had it before the tenant's first write.
const NAMESPACE: &str = "tenants";
const MAX_TENANT_COUNT: usize = 100_000;
const MAX_CACHED_NAME_COUNT: usize = 200_000;
const MAX_CONCURRENT_READ_COUNT: usize = 64;

/// By the hash of a service's index name or of a tenant's prefix, whether it belongs to a tenant.
#[derive(Default)]
pub(crate) struct TenantCache {
    entries: Mutex<HashMap<u64, bool>>,
    hasher: foldhash::quality::RandomState,
}

/// The start of the index names of a request.
pub(super) struct IndexPrefix {
    pub text: String,
    has_tenant: bool,
}

impl TenantCache {
    fn find_entry(&self, key: (&str, &str)) -> Option<bool> {
        self.entries.lock().get(&self.hasher.hash_one(key)).copied()
    }

    fn insert_entry(&self, key: (&str, &str), belongs_to_tenant: bool) {
        let mut entries = self.entries.lock();
        if entries.len() >= MAX_CACHED_NAME_COUNT {
            entries.clear();
        }
        entries.insert(self.hasher.hash_one(key), belongs_to_tenant);
    }
}

/// Distinct tenants get distinct names. None has a hyphen, so the pattern `logs-TENANT-*` matches no other tenant.
fn encode_tenant(tenant: &[u8]) -> String {
    let escape_bytes = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("={byte:02x}")));
    let encode_character = |character: char| match character {
        '-' => "~".to_owned(),
        '_' | '.' => character.to_string(),
        _ if character.is_alphanumeric() && character.to_lowercase().eq([character]) => character.to_string(),
        _ => escape_bytes(character.to_string().as_bytes()),
    };
    let chunks = tenant.utf8_chunks();
    chunks
        .flat_map(|chunk| chunk.valid().chars().map(encode_character).chain([escape_bytes(chunk.invalid())]))
        .collect()
}

/// The latest creation time of the indexes that `expression` selects.
async fn fetch_creation_time(request: &Request<'_>, expression: &str) -> Result<Option<Timestamp>> {
    let options =
        ResolveOptions { ignore_unavailable: true, expand_hidden: true, ..ResolveOptions::default() };
    let indexes = request.get_catalog()?.fetch_expression(expression, options).await?;
    Ok(indexes.iter().map(|index| index.metadata.creation_time).max())
}

impl IndexPrefix {
    /// Appends the request's tenant, if it has one, and a hyphen to `text`.
    pub fn read_from(request: &Request, text: &str) -> Result<Self> {
        let Some(tenant) = request.head.headers.get(TENANT_HEADER).filter(|tenant| !tenant.is_empty()) else {
            return Ok(Self { text: text.to_owned(), has_tenant: false });
        };
        let text = format!("{text}{}-", encode_tenant(tenant.as_bytes()));
        if text.len() >= MAX_INDEX_NAME_BYTES {
            return Err(format_error!(
                InvalidIndexName,
                "the index prefix and [{TENANT_HEADER}] exceed the limit of {MAX_INDEX_NAME_BYTES} bytes for an index name"
            ));
        }
        Ok(Self { text, has_tenant: true })
    }

    /// Records the tenant, or renames those of `targets` that belong to one. Each name is this prefix and a service.
    pub async fn separate_targets(&self, request: &Request<'_>, targets: &mut [TargetName]) -> Result<()> {
        let result = match self.has_tenant {
            true => self.record_tenant(request, targets).await,
            false => self.rename_services(request, targets).await,
        };
        match result {
            Err(error) if error.kind.is_transient() => Err(Error { kind: ErrorKind::Overloaded, ..error }),
            result => result,
        }
    }

    /// Whether the request could create or write the index `name`. Another fails in the write, with its own error.
    fn is_writable(request: &Request, name: &str) -> bool {
        request.principal.has_privileges(name, Privileges::CREATE_DOC)
            && dunlin_catalog::validate_alias_name(name).is_ok()
    }

    async fn record_tenant(&self, request: &Request<'_>, targets: &[TargetName]) -> Result<()> {
        let (cache, prefix) = (&request.api.tenant_cache, self.text.as_str());
        if cache.find_entry((prefix, "")).is_some()
            || !targets.iter().any(|target| Self::is_writable(request, &target.name))
        {
            return Ok(());
        }
        let catalog = request.get_catalog()?;
        if Box::pin(catalog.get_resource(NAMESPACE, prefix)).await?.is_none() {
            let time = Box::pin(fetch_creation_time(request, &format!("{prefix}*")))
                .await?
                .unwrap_or(Timestamp::MIN);
            let condition =
                ResourceCondition::CountBelow { limit: MAX_TENANT_COUNT, ignored_keys: Vec::new() };
            match Box::pin(catalog.put_resource(
                NAMESPACE,
                prefix,
                time.to_le_bytes().to_vec().into(),
                condition,
            ))
            .await
            {
                Err(error) if error.kind == ErrorKind::VersionConflict => {
                    return Err(format_error!(
                        LimitExceeded,
                        "the cluster has its limit of {MAX_TENANT_COUNT} values of [{TENANT_HEADER}]"
                    ));
                }
                result => result?,
            }
        }
        cache.insert_entry((prefix, ""), true);
        Ok(())
    }

    async fn rename_services(&self, request: &Request<'_>, targets: &mut [TargetName]) -> Result<()> {
        let (cache, prefix) = (&request.api.tenant_cache, self.text.as_str());
        let (mut tenant_targets, mut unknown_targets) = (Vec::new(), Vec::new());
        for (position, TargetName { name, .. }) in targets.iter().enumerate() {
            let Some(service) = name.strip_prefix(prefix).filter(|service| service.contains('-')) else {
                continue;
            };
            match cache.find_entry((prefix, service)) {
                Some(belongs_to_tenant) => tenant_targets.extend(belongs_to_tenant.then_some(position)),
                None => unknown_targets.extend(Self::is_writable(request, name).then_some(position)),
            }
        }
        if !unknown_targets.is_empty() {
            let checks = Vec::from_iter(
                unknown_targets.iter().map(|&position| self.check_service(request, &targets[position].name)),
            );
            let results: Vec<bool> =
                stream::iter(checks).buffered(MAX_CONCURRENT_READ_COUNT).try_collect().await?;
            tenant_targets.extend(
                unknown_targets
                    .into_iter()
                    .zip(results)
                    .filter_map(|(position, result)| result.then_some(position)),
            );
        }
        for position in tenant_targets {
            let name = format!("{prefix}{}", targets[position].name[prefix.len()..].replace('-', "~"));
            // A key that may write only under the tenant's prefix is that tenant's.
            if Self::is_writable(request, &name) {
                targets[position].name = name;
            }
        }
        Ok(())
    }

    /// Whether the index `name`, of a service with a hyphen, belongs to a tenant.
    async fn check_service(&self, request: &Request<'_>, name: &str) -> Result<bool> {
        let service = &name[self.text.len()..];
        let tenant_prefix = &name[..=self.text.len() + service.find('-').unwrap_or_default()];
        let record = request.get_catalog()?.get_resource(NAMESPACE, tenant_prefix).await?;
        let belongs_to_tenant =
            match record.and_then(|bytes| bytes[..].try_into().ok()).map(Timestamp::from_le_bytes) {
                Some(record_time) => {
                    fetch_creation_time(request, name).await?.is_none_or(|time| time > record_time)
                }
                None => false,
            };
        request.api.tenant_cache.insert_entry((&self.text, service), belongs_to_tenant);
        Ok(belongs_to_tenant)
    }
}
