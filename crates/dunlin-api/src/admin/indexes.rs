//! Creating, describing, refreshing and deleting indexes.

use std::collections::BTreeMap;

use dunlin_catalog::{IndexDefinition, IndexDescription, ResolveOptions};
use dunlin_core::{IndexUuid, Result, check_job_cancellation, format_error};
use dunlin_dsl::json::{Json, Node, ObjectReader};
use dunlin_dsl::{IndexFields, write_field_declarations};
use dunlin_schema::{FieldType, Mapping, TIMESTAMP_FIELD};
use serde_json::{Value, json};

use super::{aliases, parse_stored_json, serialize_node, settings};
use crate::read::fields::{
    ListedIndex, describe_listed_indexes, estimate_bytes, group_by_mapping, list_fields,
};
use crate::security::scope::AuthorizedExpression;
use crate::transport::request::read_resolve_options;
use crate::transport::{Reply, Request};

/// Parsing a byte of a definition takes about as long as copying this many.
const DEFINITION_PARSING_WEIGHT: usize = 16;

/// Takes `mappings`, `settings` and `aliases`.
pub(super) fn take_definition(object: &mut ObjectReader) -> Result<IndexDefinition> {
    let mut definition = IndexDefinition::default();
    if let Some(source) = object.take_node("mappings").map(serialize_node) {
        definition.mapping = dunlin_schema::parse_mapping(&source)?;
        definition.mapping_source = source.into();
    }
    definition.settings = object.take_value("settings", settings::read_settings)?.unwrap_or_default();
    definition.mapping.set_strict_default(definition.settings.get_strict_default() == Some(true));
    for (name, alias) in object.take_value("aliases", Node::read_members)?.unwrap_or_default() {
        definition.aliases.insert(name.to_owned(), alias.read_object_with(aliases::take_definition)?);
    }
    Ok(definition)
}

pub(super) fn list_uuids(indexes: &[IndexDescription]) -> Vec<IndexUuid> {
    indexes.iter().map(|index| index.metadata.uuid).collect()
}

/// The name of an index or data stream that the caller may create, and a catalog client that applies its quota.
pub(super) fn authorize_creation(request: &Request<'_>) -> Result<(String, dunlin_catalog::CatalogClient)> {
    let name = request.authorize_name(request.get_expression())?;
    Ok((name, request.get_catalog_with_quota()?))
}

pub(crate) async fn serve_creation(request: &Request<'_>) -> Result<Reply> {
    request.admit_inline_parsing()?;
    let body = request.body.clone();
    let parse_definition = move || Node::from_root(&Json::parse(&body)?).read_object_with(take_definition);
    let mut definition =
        request.run_sized_job(request.body.len() * DEFINITION_PARSING_WEIGHT, parse_definition).await?;
    let authorize_alias = |(name, alias): (String, _)| Ok((request.authorize_name(&name)?, alias));
    definition.aliases = definition.aliases.into_iter().map(authorize_alias).collect::<Result<_>>()?;
    // The catalog would substitute it after the name was authorized.
    if let Some(name) = definition.aliases.keys().find(|name| name.contains("{index}")) {
        return Err(format_error!(
            InvalidArgument,
            "the alias [{name}] may contain {{index}} only in a template"
        ));
    }
    let (name, catalog) = authorize_creation(request)?;
    catalog.create_index(&name, definition).await?;
    Ok(Reply::from_json(json!({"acknowledged": true, "shards_acknowledged": true, "index": name})))
}

/// The path's expression, which must name its indexes in full, so that no slip deletes more than was meant.
pub(super) fn authorize_deletion(request: &Request<'_>) -> Result<AuthorizedExpression> {
    let options = ResolveOptions { allow_aliases: false, ..read_resolve_options(request.parameters)? };
    let expression = request.authorize_expression(request.get_expression(), options)?;
    if expression.text.split(',').any(|term| term == "_all" || term.contains('*')) {
        return Err(format_error!(InvalidArgument, "Wildcard expressions or all indices are not allowed"));
    }
    Ok(expression)
}

pub(crate) async fn serve_deletion(request: &Request<'_>) -> Result<Reply> {
    let indexes = request.describe_expression(&authorize_deletion(request)?).await?;
    request.get_catalog()?.delete_indexes(list_uuids(&indexes)).await?;
    Ok(Reply::create_acknowledgement())
}

pub(crate) async fn serve_existence(request: &Request<'_>) -> Result<Reply> {
    Ok(Reply::from_json(json!({})).with_existence(!request.describe_indexes().await?.is_empty()))
}

pub(crate) async fn serve_description(request: &Request<'_>) -> Result<Reply> {
    let is_flat = request.read_flag("flat_settings")?;
    describe_listed_indexes(request, move |json, index| {
        aliases::write_aliases(json.write_raw(r#"{"aliases":"#), &index.description.aliases);
        index.write_mapping(json.write_key("mappings"))?;
        let settings = settings::describe_index_settings(&index.description, "*", is_flat);
        json.write_key("settings").write_raw(settings.to_string()).write_raw("}");
        Ok(())
    })
    .await
}

/// In Elasticsearch, an update's rules apply only to new fields. Here they would apply to existing ones, so this returns a
/// mapping that declares those as they are, if any would change. `updated` is the index's mapping with the rules of `addition`.
fn declare_changed_fields(
    index: &ListedIndex,
    addition: &Mapping,
    updated: &Mapping,
) -> Result<Option<Vec<u8>>> {
    let (current, mut stored_fields) = (&*index.description.metadata.mapping, BTreeMap::new());
    for (path, &kind) in index.stored_fields.iter().filter(|(path, _)| *path != TIMESTAMP_FIELD) {
        check_job_cancellation()?;
        let is_declared = current.fields.contains_key(path) || addition.fields.contains_key(path);
        let [before, after] = [current, updated].map(|mapping| {
            let field = (!is_declared).then(|| mapping.infer_field(path, kind));
            mapping.find_excluding_option(path, is_declared).is_none().then_some(field)
        });
        let has_declaration = match (before, after) {
            (Some(_), None) => false,
            (Some(Some(before)), Some(Some(after))) => {
                let [template_before, template_after] = [(current, &before), (updated, &after)]
                    .map(|(mapping, field)| mapping.rules[field.template_index?].get_template());
                // A template without a type does not apply to such a number, which a declaration would stop from widening.
                let is_exact_number = before.has_exact_numbers && after.has_exact_numbers;
                if is_exact_number || (&before.mapping, template_before) == (&after.mapping, template_after) {
                    continue;
                }
                // A declared number, boolean or date would truncate or omit later values of other types.
                template_before.is_some()
                    || matches!(before.mapping.field_type, FieldType::Text | FieldType::Keyword)
            }
            _ => continue,
        };
        if !has_declaration {
            return Err(format_error!(
                Unsupported,
                "[date_detection], [dynamic], [dynamic_templates], [enabled], [nested] or [numeric_detection] would change the existing field [{path}]; declare that field in the same request"
            ));
        }
        stored_fields.insert(path.clone(), kind);
    }
    if stored_fields.is_empty() {
        return Ok(None);
    }
    let mut source = Vec::new();
    write_field_declarations(
        &mut source,
        IndexFields { stored_fields: &stored_fields, ..index.get_fields() },
    )?;
    Ok(Some(source))
}

pub(crate) async fn serve_mapping_update(request: &Request<'_>) -> Result<Reply> {
    let body = request.require_body()?;
    let mut source = body.to_vec();
    let parse_mapping = move || Ok((dunlin_schema::parse_mapping(&body)?, parse_stored_json(&body).ok()));
    let (mapping, value) =
        request.run_sized_job(source.len() * DEFINITION_PARSING_WEIGHT, parse_mapping).await?;
    let indexes = request.describe_indexes().await?;
    // A mapping that an index already has is parsed again, which applies the options that release 0.1.0 ignored.
    let find_equal_source = |index: &IndexDescription| {
        index
            .mapping_sources
            .iter()
            .find(|stored| value.is_some() && parse_stored_json(stored).ok() == value)
            .cloned()
    };
    source = indexes.first().and_then(find_equal_source).map_or(source, Vec::from);
    let uuids = list_uuids(&indexes);
    let replaces_templates = dunlin_schema::strip_dynamic_templates(&source).is_some();
    let mut declarations = Vec::new();
    if mapping.rules.iter().any(|rule| !rule.is_write_option()) || replaces_templates {
        let memory = request.reserve_memory(0)?;
        let indexes =
            Box::pin(list_fields(request, indexes, &dunlin_query::Query::MatchAll, &memory)).await?;
        let (byte_count, addition) = (estimate_bytes(&indexes), mapping.clone());
        let list_declarations = move || {
            let mut uuids_by_source = BTreeMap::<_, Vec<_>>::new();
            for group in group_by_mapping(&indexes) {
                let updated =
                    group[0].description.metadata.mapping.apply_rules(&addition, replaces_templates);
                for index in group {
                    if let Some(source) = declare_changed_fields(index, &addition, &updated)? {
                        uuids_by_source.entry(source).or_default().push(index.description.metadata.uuid);
                    }
                }
            }
            let parse_source = |(source, uuids): (Vec<u8>, _)| {
                Ok((uuids, dunlin_schema::parse_mapping(&source)?, source.into()))
            };
            uuids_by_source.into_iter().map(parse_source).collect::<Result<Vec<_>>>()
        };
        declarations = request.run_sized_job(byte_count, list_declarations).await?;
    }
    request
        .get_catalog_with_quota()?
        .declare_and_update_mapping(declarations, uuids, mapping, source.into())
        .await?;
    Ok(Reply::create_acknowledgement())
}

/// Without `only_expunge_deletes` it only refreshes, since merges need no request.
pub(crate) async fn serve_force_merge(request: &Request<'_>) -> Result<Reply> {
    if !request.read_flag("only_expunge_deletes")? {
        return serve_refresh(request).await;
    }
    if request.find_parameter("wait_for_completion").is_some() && !request.read_flag("wait_for_completion")? {
        return Err(format_error!(
            Unsupported,
            "[wait_for_completion=false] is not supported with [only_expunge_deletes]"
        ));
    }
    // The refresh has a short timeout, so an unavailable shard is reported in seconds.
    let indexes = request.describe_indexes().await?;
    let reply = refresh_indexes(request, &indexes).await?;
    let indexes: Vec<_> = indexes.iter().map(|index| &*index.metadata).collect();
    request.api.get_clients()?.router.expunge_deletes(&indexes).await?;
    Ok(reply)
}

/// Also `_flush`: an acknowledged write is already durable.
pub(crate) async fn serve_refresh(request: &Request<'_>) -> Result<Reply> {
    refresh_indexes(request, &request.describe_indexes().await?).await
}

async fn refresh_indexes(request: &Request<'_>, indexes: &[IndexDescription]) -> Result<Reply> {
    let shards: Vec<_> = indexes.iter().flat_map(|index| index.metadata.shards.iter().copied()).collect();
    let shard_count = shards.len();
    request.api.get_clients()?.router.refresh_shards(shards).await?;
    Ok(Reply::from_json(json!({"_shards": {"total": shard_count, "successful": shard_count, "failed": 0}})))
}

/// `_resolve/index`. Lists each name under its kind, as the expression matched it.
pub(crate) async fn serve_resolution(request: &Request<'_>) -> Result<Reply> {
    let expression = request.authorize_path_expression()?;
    let (descriptions, text) = (request.describe_expression(&expression).await?, expression.text.to_string());
    let name_count: usize = descriptions.iter().map(|index| 1 + index.aliases.len()).sum();
    let byte_count = name_count * text.len();
    let match_names = move || {
        // The catalog has bounded the cost of the distinct terms. The last term that matches a name decides.
        let mut seen_terms = dunlin_core::HashSet::default();
        let mut terms = Vec::from_iter(text.rsplit(',').filter(|term| seen_terms.insert(*term)));
        terms.reverse();
        let patterns = terms.join(",");
        let names = descriptions.iter().flat_map(|index| index.aliases.keys().chain([&index.metadata.name]));
        let names: dunlin_core::HashSet<_> =
            names.filter(|name| super::matches_name_list(&patterns, name)).cloned().collect();
        Ok((descriptions, names))
    };
    let (descriptions, matched_names) = request.run_read_job(byte_count, match_names).await?;
    let is_match = |name: &str| {
        matched_names.contains(name) && request.principal.has_privileges(name, request.privileges)
    };
    let (mut indexes, mut data_streams) = (Vec::new(), Vec::new());
    let mut aliases = std::collections::BTreeMap::<&str, Vec<&str>>::new();
    for index in &descriptions {
        let name = &index.metadata.name;
        index
            .aliases
            .keys()
            .filter(|alias| is_match(alias))
            .for_each(|alias| aliases.entry(alias).or_default().push(name));
        match (is_match(name), index.is_data_stream) {
            (false, _) => {}
            (true, true) => data_streams.push(json!({"name": name, "backing_indices": [name], "timestamp_field": "@timestamp"})),
            (true, false) => indexes.push(json!({"name": name, "aliases": Vec::from_iter(index.aliases.keys()), "attributes": ["open"]})),
        }
    }
    let aliases =
        Value::from_iter(aliases.iter().map(|(name, indexes)| json!({"name": name, "indices": indexes})));
    Ok(Reply::from_json(json!({"indices": indexes, "aliases": aliases, "data_streams": data_streams})))
}
