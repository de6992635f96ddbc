//! Aliases. An alias gives access to its indexes, so a change needs the admin privilege on both names.

use std::collections::BTreeMap;

use dunlin_catalog::{AliasAction, AliasDefinition, IndexDescription, ResolveOptions};
use dunlin_core::{Result, format_error};
use dunlin_dsl::json::{Node, ObjectReader};
use serde_json::{Map, Value, json};

use super::{matches_name_list, parse_stored_json, serialize_node};
use crate::transport::response::create_validation_error;
use crate::transport::{Reply, Request};

const MAX_ACTION_COUNT: usize = 1_024;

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
    filter.as_ref().map(|filter| dunlin_dsl::parse_query(filter, 0)).transpose()?;
    Ok(AliasDefinition {
        filter: filter.map(Into::into),
        is_write_index: object.take_value("is_write_index", Node::read_boolean)?,
    })
}

pub(super) fn describe_aliases(aliases: &BTreeMap<String, AliasDefinition>) -> Result<Value> {
    let describe_alias = |(name, alias): (&String, &AliasDefinition)| {
        let filter = alias.filter.as_deref().map(parse_stored_json).transpose()?;
        let members = [("filter", filter), ("is_write_index", alias.is_write_index.map(Value::from))];
        Ok((
            name.clone(),
            Value::from_iter(members.into_iter().filter_map(|(key, value)| Some((key, value?)))),
        ))
    };
    aliases.iter().map(describe_alias).collect()
}

pub(crate) async fn serve_listing(request: &Request<'_>) -> Result<Reply> {
    let (patterns, is_head) = (request.name.map(str::to_owned), request.head.method == "HEAD");
    request
        .format_listing(request.describe_indexes().await?, move |indexes| {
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
    let mut response = Map::new();
    for index in &mut indexes {
        index.aliases.retain(|alias, _| matches_name_list(patterns, alias));
        if lists_every_index || !index.aliases.is_empty() {
            response
                .insert(index.metadata.name.clone(), json!({"aliases": describe_aliases(&index.aliases)?}));
        }
    }
    let is_missing = |name: &&str| {
        !name.contains('*')
            && !name.starts_with(['-', '_'])
            && !indexes.iter().any(|index| index.aliases.contains_key(*name))
    };
    let missing_names: Vec<&str> = patterns.split(',').filter(is_missing).collect();
    let is_found = missing_names.is_empty() && (!is_head || !response.is_empty());
    if !missing_names.is_empty() {
        response.insert("error".to_owned(), format!("alias [{}] missing", missing_names.join(",")).into());
        response.insert("status".to_owned(), 404.into());
    }
    Ok(Reply::from_json(response).with_existence(is_found))
}

pub(crate) async fn serve_addition(request: &Request<'_>) -> Result<Reply> {
    apply_path_action(request, Some(request.read_body_with(take_definition)?)).await
}

pub(crate) async fn serve_removal(request: &Request<'_>) -> Result<Reply> {
    apply_path_action(request, None).await
}

async fn apply_path_action(request: &Request<'_>, definition: Option<AliasDefinition>) -> Result<Reply> {
    let (expression, aliases) = (request.get_expression().to_owned(), vec![request.get_name().to_owned()]);
    apply_actions(request, vec![RequestedAction { expression, aliases, definition, must_exist: true }]).await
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
    if requested_actions.iter().map(|action| action.aliases.len()).sum::<usize>() > MAX_ACTION_COUNT {
        return Err(format_error!(
            LimitExceeded,
            "the request exceeds the limit of {MAX_ACTION_COUNT} alias actions"
        ));
    }
    let options =
        ResolveOptions { allow_no_indices: false, allow_aliases: false, ..ResolveOptions::default() };
    let mut actions = Vec::new();
    for RequestedAction { expression, aliases, definition, must_exist } in requested_actions {
        let indexes = request.describe_expression(&expression, options).await?;
        if let Some(definition) = definition {
            let names =
                indexes.iter().map(|index| index.metadata.name.as_str()).collect::<Vec<_>>().join(",");
            for alias in aliases {
                let alias = request.authorize_name(&alias)?;
                actions.push(AliasAction::Add {
                    indexes: names.clone(),
                    alias,
                    definition: definition.clone(),
                });
            }
            continue;
        }
        // A wildcard removes only the aliases that the descriptions show to this caller.
        let patterns = crate::index_names::evaluate_expression(&aliases.join(","), request.get_wall_time())?
            .into_owned();
        let action_count = actions.len();
        for index in &indexes {
            for alias in index.aliases.keys().filter(|alias| matches_name_list(&patterns, alias)) {
                actions.push(AliasAction::Remove {
                    indexes: index.metadata.name.clone(),
                    alias: alias.clone(),
                    must_exist: false,
                });
            }
        }
        if must_exist && actions.len() == action_count {
            return Err(format_error!(NotFound, "aliases [{patterns}] missing"));
        }
    }
    request.get_catalog_with_quota()?.update_aliases(actions).await?;
    Ok(Reply::from_json(json!({"acknowledged": true, "errors": false})))
}
