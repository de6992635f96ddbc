//! Keeps the tenants of `X-Scope-OrgID` in distinct indexes. See `journal/bugs/loki-tenants-share-index.md`.
//!
//! Release 0.5.0 gave some tenants other names. Invariant: no write creates a tenant's index without the templates and
//! pipelines that its former name has, unless a template is meant for the new name.

use std::hash::BuildHasher;
use std::sync::Arc;

use dunlin_catalog::{ResolveOptions, Template, TemplateKind, select_templates, validate_alias_name};
use dunlin_core::limits::MAX_INDEX_NAME_BYTES;
use dunlin_core::{Error, ErrorKind, HashSet, Result, format_error};
use dunlin_router::TargetName;
use dunlin_schema::IndexPipelines;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::index_naming::format_index_name;
use super::text::decode_text;
use crate::security::Privileges;
use crate::transport::Request;

const TENANT_HEADER: &str = "x-scope-orgid";
const MAX_CACHED_NAME_COUNT: usize = 200_000;
const MAX_CONCURRENT_READ_COUNT: usize = 64;

/// The hashes of the pairs of a name and its former name that have passed `check_former_name`.
#[derive(Default)]
pub(crate) struct TenantCache {
    checked_names: Mutex<HashSet<u64>>,
    hasher: foldhash::quality::RandomState,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum TenantProtocol {
    Loki,
    Otlp,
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

impl IndexPrefix {
    /// Appends the request's tenant, if it has one and `protocol` is given, and a hyphen to `text`.
    pub fn read_from(request: &Request, protocol: Option<TenantProtocol>, text: &str) -> Result<Self> {
        let tenant = request.head.headers.get(TENANT_HEADER).filter(|tenant| !tenant.is_empty());
        let Some((tenant, protocol)) = tenant.zip(protocol) else {
            return Ok(Self { text: text.to_owned(), former_text: text.to_owned() });
        };
        let former_text = match protocol {
            TenantProtocol::Loki => {
                format_index_name(text, &(decode_text(tenant.as_bytes()).replace('-', "_") + "-"))
            }
            TenantProtocol::Otlp => text.to_owned(),
        };
        let text = format!("{text}{}-", encode_tenant(tenant.as_bytes()));
        if text.len() >= MAX_INDEX_NAME_BYTES {
            return Err(format_error!(
                InvalidIndexName,
                "the index prefix and [{TENANT_HEADER}] exceed the limit of {MAX_INDEX_NAME_BYTES} bytes for an index name"
            ));
        }
        Ok(Self { text, former_text })
    }

    /// Fails with `WriteBlocked` if one of `targets`, which start with this prefix, would lose a template or a pipeline.
    pub async fn check_former_names(&self, request: &Request<'_>, targets: &[TargetName]) -> Result<()> {
        if self.text == self.former_text {
            return Ok(());
        }
        let cache = &request.api.tenant_cache;
        let hash_name = |name: &str| cache.hasher.hash_one((name, &self.former_text));
        // Any other name fails in the write, with its own error.
        let names = Vec::from_iter(targets.iter().map(|target| target.name.as_str()).filter(|name| {
            !cache.checked_names.lock().contains(&hash_name(name))
                && name.starts_with(&self.text)
                && request.principal.has_privileges(name, Privileges::CREATE_DOC)
                && validate_alias_name(name).is_ok()
        }));
        if names.is_empty() {
            return Ok(());
        }
        let check_names = async {
            let catalog = request.get_catalog()?;
            let kinds = [TemplateKind::Composable, TemplateKind::Component, TemplateKind::Legacy];
            let templates = try_join_all(kinds.map(|kind| catalog.list_templates(kind, "*"))).await?;
            let templates = Vec::from_iter(templates.into_iter().flatten().map(Arc::new));
            let checks =
                Vec::from_iter(names.iter().map(|name| self.check_former_name(request, &templates, name)));
            stream::iter(checks).buffered(MAX_CONCURRENT_READ_COUNT).try_collect::<()>().await
        };
        Box::pin(check_names).await.map_err(|error| match error.kind {
            kind if kind.is_transient() && kind != ErrorKind::WriteBlocked => {
                Error { kind: ErrorKind::Overloaded, ..error }
            }
            _ => error,
        })?;
        let mut checked_names = cache.checked_names.lock();
        if checked_names.len() >= MAX_CACHED_NAME_COUNT {
            checked_names.clear();
        }
        checked_names.extend(names.into_iter().map(hash_name));
        Ok(())
    }

    async fn check_former_name(
        &self,
        request: &Request<'_>,
        templates: &[Arc<Template>],
        name: &str,
    ) -> Result<()> {
        let former_name = format_index_name(&self.former_text, &name[self.text.len()..]);
        let [selected, former_selected] =
            [name, &former_name].map(|name| select_templates(templates.iter(), name));
        let (catalog, options) = (
            request.get_catalog()?,
            ResolveOptions { ignore_unavailable: true, ..ResolveOptions::default() },
        );
        let (indexes, former_indexes) = futures::try_join!(
            catalog.fetch_expression(name, options),
            catalog.fetch_expression(&former_name, options)
        )?;
        let list_names = |IndexPipelines { default_pipeline, final_pipeline }: IndexPipelines| {
            Vec::from_iter([default_pipeline, final_pipeline].into_iter().flatten().map(str::to_owned))
        };
        let pipelines = Vec::from_iter(
            selected.iter().flat_map(|template| list_names(template.definition.mapping.get_pipelines())),
        );
        let mut former_pipelines =
            former_indexes.iter().flat_map(|index| list_names(index.metadata.mapping.get_pipelines()));
        let has_own_template = selected.iter().any(|template| {
            template.kind != TemplateKind::Component
                && !template
                    .patterns
                    .iter()
                    .any(|pattern| dunlin_core::matches_wildcard(pattern, &former_name))
        });
        let is_equivalent =
            selected == former_selected && former_pipelines.all(|name| pipelines.contains(&name));
        if is_equivalent || has_own_template || !indexes.is_empty() {
            return Ok(());
        }
        Err(format_error!(
            WriteBlocked,
            "[{name}] would lack a template or a pipeline of [{former_name}], where release 0.5.0 wrote this tenant's lines; \
             create that index, or an index template only for [{}*]",
            self.text
        ))
    }
}
