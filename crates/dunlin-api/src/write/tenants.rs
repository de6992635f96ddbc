//! Keeps the Loki tenants of `X-Scope-OrgID` in distinct indexes. See `journal/bugs/loki-tenants-share-index.md`.
//!
//! Release 0.5.0 gave some tenants other names. Invariant: a push creates such a tenant's index only if that loses no
//! template, setting, mapping or alias of its former name. A template that names the tenant replaces the former ones.

use std::hash::BuildHasher;
use std::sync::Arc;

use dunlin_catalog::{
    CatalogClient, ResolveOptions, Template, TemplateKind, select_templates, validate_alias_name,
};
use dunlin_core::limits::MAX_INDEX_NAME_BYTES;
use dunlin_core::{Error, ErrorKind, HashMap, Result, format_error, matches_wildcard};
use dunlin_router::TargetName;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::index_naming::format_index_name;
use super::text::decode_text;
use crate::security::Privileges;
use crate::transport::Request;

const TENANT_HEADER: &str = "x-scope-orgid";
const MAX_CACHED_NAME_COUNT: usize = 200_000;
const MAX_CONCURRENT_READ_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct TenantCache {
    /// By the hash of a name and its former name, whether a push may create the index. If not, each push looks it up,
    /// since it may have been deleted.
    creation_permissions: Mutex<HashMap<u64, bool>>,
    hasher: foldhash::quality::RandomState,
}

impl TenantCache {
    fn insert_permission(&self, hash: u64, may_create: bool) {
        let mut permissions = self.creation_permissions.lock();
        if permissions.len() >= MAX_CACHED_NAME_COUNT {
            permissions.clear();
        }
        permissions.insert(hash, may_create);
    }
}

/// The start of the index names of a request.
pub(super) struct IndexPrefix {
    pub text: String,
    /// That of release 0.5.0.
    former_text: String,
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

async fn is_existing_name(catalog: &CatalogClient, name: &str) -> Result<bool> {
    let options = ResolveOptions { ignore_unavailable: true, ..ResolveOptions::default() };
    Ok(!catalog.fetch_expression(name, options).await?.is_empty())
}

impl IndexPrefix {
    /// With `has_tenants`, appends the request's tenant, if it has one, and a hyphen to `text`.
    pub fn read_from(request: &Request, has_tenants: bool, text: &str) -> Result<Self> {
        let tenant =
            request.head.headers.get(TENANT_HEADER).filter(|tenant| has_tenants && !tenant.is_empty());
        let Some(tenant) = tenant else {
            return Ok(Self { text: text.to_owned(), former_text: text.to_owned() });
        };
        let former_text = format_index_name(text, &(decode_text(tenant.as_bytes()).replace('-', "_") + "-"));
        let text = format!("{text}{}-", encode_tenant(tenant.as_bytes()));
        if text.len() >= MAX_INDEX_NAME_BYTES {
            return Err(format_error!(
                InvalidIndexName,
                "the index prefix and [{TENANT_HEADER}] exceed the limit of {MAX_INDEX_NAME_BYTES} bytes for an index name"
            ));
        }
        Ok(Self { text, former_text })
    }

    fn format_former_name(&self, name: &str) -> String {
        format_index_name(&self.former_text, &name[self.text.len()..])
    }

    /// Fails with `WriteBlocked`, which senders retry, until an operator has prepared the key and each of `targets`.
    pub async fn check_former_names(&self, request: &Request<'_>, targets: &[TargetName]) -> Result<()> {
        if self.text == self.former_text {
            return Ok(());
        }
        let cache = &request.api.tenant_cache;
        let is_authorized = |name: &str| request.principal.has_privileges(name, Privileges::CREATE_DOC);
        let mut names = Vec::new();
        // A name that is skipped for being invalid or unauthorized fails in the write, with its own error.
        for name in targets.iter().map(|target| target.name.as_str()) {
            if !name.starts_with(&self.text) || validate_alias_name(name).is_err() {
                continue;
            }
            if is_authorized(name) {
                let hash = cache.hasher.hash_one((name, &self.former_text));
                let may_create = cache.creation_permissions.lock().get(&hash).copied();
                names.extend((may_create != Some(true)).then_some((name, hash, may_create.is_some())));
            } else if is_authorized(&self.format_former_name(name)) {
                return Err(format_error!(
                    WriteBlocked,
                    "the API key may write [{}], the name of [{name}] in release 0.5.0; if it is this tenant's key, grant it [{}*]",
                    self.format_former_name(name),
                    self.text
                ));
            }
        }
        if names.is_empty() {
            return Ok(());
        }
        let check_names = async {
            let catalog = request.get_catalog()?.with_confirmed_reads(false);
            let templates = OnceCell::new();
            let list_templates = async || {
                let kinds = [TemplateKind::Composable, TemplateKind::Component, TemplateKind::Legacy];
                let templates = try_join_all(kinds.map(|kind| catalog.list_templates(kind, "*"))).await?;
                Result::<_>::Ok(Vec::from_iter(templates.into_iter().flatten().map(Arc::new)))
            };
            let (catalog, templates, list_templates) = (&catalog, &templates, &list_templates);
            let checks = Vec::from_iter(names.iter().map(|&(name, hash, is_cached)| async move {
                if is_cached && is_existing_name(catalog, name).await? {
                    return Ok(());
                }
                let templates = templates.get_or_try_init(list_templates).await?;
                let refusal = self.find_creation_refusal(catalog, templates, name).await?;
                cache.insert_permission(hash, refusal.is_none());
                match refusal {
                    Some(error) if !is_existing_name(catalog, name).await? => Err(error),
                    _ => Ok(()),
                }
            }));
            stream::iter(checks).buffered(MAX_CONCURRENT_READ_COUNT).try_collect::<()>().await
        };
        Box::pin(check_names).await.map_err(|error| match error.kind {
            kind if kind.is_transient() && kind != ErrorKind::WriteBlocked => {
                Error { kind: ErrorKind::Overloaded, ..error }
            }
            _ => error,
        })
    }

    /// The error for a push that would create the index `name`, or `None` if it may.
    async fn find_creation_refusal(
        &self,
        catalog: &CatalogClient,
        templates: &[Arc<Template>],
        name: &str,
    ) -> Result<Option<Error>> {
        let former_name = self.format_former_name(name);
        let [selected, former_selected] =
            [name, &former_name].map(|name| select_templates(templates.iter(), name));
        // Only `encode_tenant` puts these characters in a tenant or a service.
        let names_tenant = |pattern: &String| {
            pattern.contains(['~', '='])
                && matches_wildcard(pattern, name)
                && !matches_wildcard(pattern, &former_name)
        };
        if selected != former_selected
            && !selected.iter().flat_map(|template| &template.patterns).any(names_tenant)
        {
            return Ok(Some(format_error!(
                WriteBlocked,
                "[{name}] would lack the templates of [{former_name}], its name in release 0.5.0; \
                 add the pattern [{}*] to an index template, or create [{name}]",
                self.text
            )));
        }
        let options = ResolveOptions { ignore_unavailable: true, ..ResolveOptions::default() };
        let loses_definition = catalog.describe_indexes(&former_name, options).await?.iter().any(|index| {
            index.metadata.name != former_name
                || !(index.matches_templates(&selected) || index.matches_templates(&former_selected))
        });
        Ok(loses_definition.then(|| {
            format_error!(
                WriteBlocked,
                "[{name}] would lack the settings, mapping or aliases of [{former_name}], its name in release 0.5.0; \
                 create [{name}] with those that it needs"
            )
        }))
    }
}
