//! Aliases. An alias gives access to its indexes, so a change needs the admin privilege on both names.

use std::collections::BTreeMap;

use dunlin_catalog::limits::{MAX_ALIAS_ADDITION_COUNT, MAX_ALIAS_COMPARISON_COUNT};
use dunlin_catalog::{
    AliasAction, AliasChange, AliasDefinition, IndexDescription, RemovalWildcard, ResolveOptions,
};
use dunlin_core::{Result, format_error};
use dunlin_dsl::json::{JsonWriter, Node, ObjectReader};
use serde_json::json;

use super::indexes::list_uuids;
use super::{matches_name_list, serialize_node};
use crate::index_names::evaluate_name;
use crate::security::scope::is_exact_name;
use crate::transport::response::create_validation_error;
use crate::transport::{Reply, Request};

const MAX_ACTION_COUNT: usize = 1_024;
/// The catalog would refuse actions that list more indexes in total.
const MAX_LISTED_INDEX_COUNT: usize = MAX_ALIAS_ADDITION_COUNT + MAX_ALIAS_COMPARISON_COUNT;

/// An action as the client wrote it, before its names are authorized.
struct RequestedAction {
    expression: String,
    aliases: Vec<String>,
    /// `None` removes the aliases.
    definition: Option<AliasDefinition>,
    must_exist: bool,
}

pub(super) fn take_definition(object: &mut ObjectReader) -> Result<AliasDefinition> {
    for key in ["routing", "index_routing", "search_routing"] {
        if let Some(node) = object.take_node(key) {
            return Err(node.create_unsupported_error(format_args!("[{key}] in an alias")));
        }
    }
    object.refuse_enabled(&["is_hidden"])?;
    let filter = object.take_node("filter").map(serialize_node);
    filter.as_deref().map(dunlin_dsl::validate_alias_filter).transpose()?;
    Ok(AliasDefinition {
        filter: filter.map(Into::into),
        is_write_index: object.take_value("is_write_index", Node::read_boolean)?,
    })
}

/// Copies each filter as it is stored, since it may have a depth or a number that a `serde_json::Value` cannot hold.
pub(super) fn write_aliases(json: &mut JsonWriter, aliases: &BTreeMap<String, AliasDefinition>) {
    json.write_raw("{");
    for (name, alias) in aliases {
        json.write_key(name).write_raw("{");
        if let Some(filter) = &alias.filter {
            json.write_key("filter").write_raw(filter);
        }
        if let Some(is_write_index) = alias.is_write_index {
            json.write_key("is_write_index").write_boolean(is_write_index);
        }
        json.write_raw("}");
    }
    json.write_raw("}");
}

/// The path's indexes for a listing of aliases. As in Elasticsearch, that includes hidden ones by default.
pub(crate) async fn describe_aliased_indexes(request: &Request<'_>) -> Result<Vec<IndexDescription>> {
    let mut expression = request.authorize_path_expression()?;
    expression.options.expand_hidden |= request.find_parameter("expand_wildcards").is_none();
    request.describe_expression(&expression).await
}

pub(crate) async fn serve_listing(request: &Request<'_>) -> Result<Reply> {
    let (patterns, is_head) = (request.name.map(str::to_owned), request.head.method == "HEAD");
    request
        .format_listing(describe_aliased_indexes(request).await?, move |indexes| {
            format_aliases(indexes, patterns.as_deref(), is_head)
        })
        .await
}

/// With `patterns`, an index that has no such alias is left out.
fn format_aliases(
    mut indexes: Vec<IndexDescription>,
    patterns: Option<&str>,
    is_head: bool,
) -> Result<Reply> {
    let (lists_every_index, patterns) = (patterns.is_none(), patterns.unwrap_or("*"));
    let (mut body, mut has_index) = (Vec::new(), false);
    let mut json = JsonWriter { output: &mut body };
    json.write_raw("{");
    for index in &mut indexes {
        index.aliases.retain(|alias, _| matches_name_list(patterns, alias));
        if lists_every_index || !index.aliases.is_empty() {
            has_index = true;
            write_aliases(json.write_key(&index.metadata.name).write_raw(r#"{"aliases":"#), &index.aliases);
            json.write_raw("}");
        }
    }
    let is_missing = |name: &&str| {
        !name.contains('*')
            && !name.starts_with(['-', '_'])
            && !indexes.iter().any(|index| index.aliases.contains_key(*name))
    };
    let missing_names: Vec<&str> = patterns.split(',').filter(is_missing).collect();
    let is_found = missing_names.is_empty() && (!is_head || has_index);
    if !missing_names.is_empty() {
        json.write_key("error").write_string(&format!("alias [{}] missing", missing_names.join(",")));
        json.write_key("status").write_integer(404);
    }
    json.write_raw("}");
    Ok(Reply::from_json_bytes(body).with_existence(is_found))
}

pub(crate) async fn serve_addition(request: &Request<'_>) -> Result<Reply> {
    apply_path_action(request, Some(request.read_body_with(take_definition)?)).await
}

pub(crate) async fn serve_removal(request: &Request<'_>) -> Result<Reply> {
    apply_path_action(request, None).await
}

async fn apply_path_action(request: &Request<'_>, definition: Option<AliasDefinition>) -> Result<Reply> {
    let aliases = match definition {
        Some(_) => vec![request.get_name().to_owned()],
        None => request.get_name().split(',').map(str::to_owned).collect(),
    };
    let expression = request.get_expression().to_owned();
    apply_actions(request, vec![RequestedAction { expression, aliases, definition, must_exist: false }]).await
}

pub(crate) async fn serve_actions(request: &Request<'_>) -> Result<Reply> {
    apply_actions(
        request,
        request.read_body_with(|body| body.require_node("actions")?.read_list(read_action))?,
    )
    .await
}

fn read_action(node: Node) -> Result<RequestedAction> {
    let (kind, options) = node.read_object()?.take_only_member("alias action")?;
    if !matches!(kind, "add" | "remove") {
        return Err(node.create_unsupported_error(format_args!("the alias action [{kind}]")));
    }
    options.read_object_with(|options| {
        let mut take_names = |singular, plural| {
            let names = options
                .take_node(singular)
                .or_else(|| options.take_node(plural))
                .map(Node::read_strings)
                .transpose()?;
            let names = names.filter(|names| !names.is_empty() && !names.contains(&String::new()));
            names.ok_or_else(|| {
                create_validation_error(format_args!("One of [{singular}] or [{plural}] is required"))
            })
        };
        Ok(RequestedAction {
            expression: take_names("index", "indices")?.join(","),
            aliases: take_names("alias", "aliases")?,
            must_exist: options.take_flag("must_exist")?,
            definition: (kind == "add").then(|| take_definition(options)).transpose()?,
        })
    })
}

async fn apply_actions(request: &Request<'_>, requested_actions: Vec<RequestedAction>) -> Result<Reply> {
    if requested_actions.is_empty() {
        return Err(create_validation_error("[actions] must have at least one alias action"));
    }
    if requested_actions.iter().map(|action| action.aliases.len()).sum::<usize>() > MAX_ACTION_COUNT {
        return Err(format_error!(
            LimitExceeded,
            "the request exceeds the limit of {MAX_ACTION_COUNT} alias actions"
        ));
    }
    let options =
        ResolveOptions { allow_no_indices: false, allow_aliases: false, ..ResolveOptions::default() };
    let (mut actions, mut wildcards, mut index_count) = (Vec::new(), Vec::new(), 0);
    for RequestedAction { expression, aliases, definition, must_exist } in requested_actions {
        let expression = request.authorize_expression(&expression, options)?;
        let change = match definition {
            Some(definition) => {
                let aliases =
                    aliases.iter().map(|alias| request.authorize_name(alias)).collect::<Result<_>>()?;
                AliasChange::Add { aliases, definition }
            }
            None => {
                let patterns =
                    aliases.iter().map(|term| authorize_removal(request, term)).collect::<Result<_>>()?;
                AliasChange::Remove { patterns, must_exist }
            }
        };
        let indexes = list_uuids(&request.describe_expression(&expression).await?);
        index_count += indexes.len();
        if index_count > MAX_LISTED_INDEX_COUNT {
            return Err(format_error!(
                LimitExceeded,
                "the alias actions select over {MAX_LISTED_INDEX_COUNT} indexes in total"
            ));
        }
        if matches!(change, AliasChange::Remove { .. }) && !expression.text.split(',').all(is_exact_name) {
            wildcards.push(RemovalWildcard {
                action_index: actions.len(),
                expression: expression.text,
                scope: expression.scope,
            });
        }
        actions.push(AliasAction { indexes, change });
    }
    request
        .get_catalog_with_quota()?
        .with_scope(request.create_scope())
        .update_aliases_with_wildcards(actions, wildcards)
        .await?;
    Ok(Reply::from_json(json!({"acknowledged": true, "errors": false})))
}

/// Evaluates one name, wildcard or exclusion of a removal. The catalog restricts a wildcard to the caller's aliases.
fn authorize_removal(request: &Request<'_>, term: &str) -> Result<String> {
    let (sign, name) = term.strip_prefix('-').map_or(("", term), |name| ("-", name));
    let name = evaluate_name(name, request.get_wall_time())?;
    let pattern = format!("{sign}{}", if name == "_all" { "*" } else { &name });
    if is_exact_name(&pattern) {
        request.principal.check_privileges(&pattern, request.privileges)?;
    }
    Ok(pattern)
}
