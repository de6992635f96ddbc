//! Index templates, component templates and legacy templates.

use dunlin_catalog::{IndexDefinition, Retention, Template, TemplateKind};
use dunlin_core::{ErrorKind, HashSet, Result, check_job_cancellation, format_error};
use dunlin_dsl::json::{Json, JsonWriter, Node, ObjectReader};
use serde_json::{Value, json};

use super::indexes::take_definition;
use super::{STORED_JSON_WEIGHT, aliases, parse_stored_json, settings};
use crate::transport::{Reply, Request};

/// Each is stored when an index template first names it, and is then like any other component.
const BUILT_IN_COMPONENTS: [(&str, &str); 3] = [
    ("logs@settings", r#"{"template": {"settings": {"index.mapping.ignore_malformed": true}}}"#),
    ("logs@mappings", r#"{"template": {"mappings": {"properties": {"@timestamp": {"type": "date"}}}}}"#),
    (
        "ecs@mappings",
        r#"{"template": {"mappings": {"dynamic_templates": [
            {"ecs_texts": {"match": "message", "match_mapping_type": "string", "mapping": {"type": "match_only_text"}}},
            {"ecs_addresses": {"match": ["ip", "*_ip"], "match_mapping_type": "string", "mapping": {"type": "ip"}}},
            {"ecs_keywords": {"match_mapping_type": "string", "mapping": {"type": "keyword", "ignore_above": 1024}}}
        ]}}}"#,
    ),
];

fn get_kind(request: &Request) -> TemplateKind {
    let segment = request.head.uri.path().split('/').find(|segment| !segment.is_empty()).unwrap_or_default();
    match &*percent_encoding::percent_decode_str(segment).decode_utf8_lossy() {
        "_index_template" => TemplateKind::Composable,
        "_component_template" => TemplateKind::Component,
        _ => TemplateKind::Legacy,
    }
}

/// A data stream lifecycle. Without `data_retention`, or when it is disabled, it keeps lines forever.
pub(super) fn take_lifecycle(lifecycle: &mut ObjectReader) -> Result<Retention> {
    let retention = lifecycle.take_value("data_retention", settings::read_retention)?;
    let is_enabled = lifecycle.take_value("enabled", Node::read_boolean)?.unwrap_or(true);
    Ok(retention.filter(|_| is_enabled).unwrap_or(Retention::Forever))
}

fn read_inner_template(node: Node) -> Result<IndexDefinition> {
    node.read_object_with(|object| {
        object.ignore_keys(&["data_stream_options"]);
        let mut definition = take_definition(object)?;
        // `null` removes the lifecycle of an earlier component, and so is not the same as an absent member.
        if let Ok(node) = object.require_nullable_node("lifecycle") {
            let retention =
                if node.is_null() { Retention::Forever } else { node.read_object_with(take_lifecycle)? };
            definition.settings.set_data_retention(retention);
        }
        Ok(definition)
    })
}

/// Validates a template's `data_stream`, and returns its `hidden`.
fn read_hidden_flag(data_stream: Node) -> Result<bool> {
    data_stream.read_object_with(|object| {
        // Each request with `routing` is checked by itself, and a refused line is reported to its sender.
        object.ignore_keys(&["allow_custom_routing", "failure_store"]);
        if let Some(field) = object.take_node("timestamp_field") {
            let name = field.read_object_with(|field| field.require_node("name")?.read_string())?;
            if name != dunlin_schema::TIMESTAMP_FIELD {
                return Err(field.create_unsupported_error("a [timestamp_field] other than [@timestamp]"));
            }
        }
        object.take_flag("hidden")
    })
}

/// Also returns the components that must exist.
fn parse_template(
    kind: TemplateKind,
    name: &str,
    default_priority: i64,
    source: &[u8],
) -> Result<(Template, Vec<String>)> {
    let mut optional_components = Vec::new();
    let template = Node::from_root(&Json::parse(source)?).read_object_with(|body| {
        body.ignore_keys(&["version", "_meta", "deprecated"]);
        let mut template = Template {
            kind,
            name: name.to_owned(),
            patterns: Vec::new(),
            priority: default_priority,
            composed_of: Vec::new(),
            is_data_stream: false,
            definition: match kind {
                TemplateKind::Legacy => take_definition(body)?,
                _ => body.take_value("template", read_inner_template)?.unwrap_or_default(),
            },
            source: source.to_vec().into(),
        };
        if kind != TemplateKind::Component {
            template.patterns = body.require_node("index_patterns")?.read_strings()?;
            let priority =
                body.take_integer(if kind == TemplateKind::Legacy { "order" } else { "priority" })?;
            template.priority = priority.unwrap_or(template.priority);
        }
        if kind == TemplateKind::Composable {
            template.composed_of = body.take_value("composed_of", Node::read_strings)?.unwrap_or_default();
            optional_components = body
                .take_value("ignore_missing_component_templates", Node::read_strings)?
                .unwrap_or_default();
            let is_hidden = body.take_value("data_stream", read_hidden_flag)?;
            template.is_data_stream = is_hidden.is_some();
            if is_hidden == Some(true) {
                template.definition.settings.is_hidden = is_hidden;
            }
            if let Some(node) = body.take_node("allow_auto_create").filter(|node| node.is_disabled()) {
                return Err(node.create_unsupported_error("[allow_auto_create: false]"));
            }
        }
        Ok(template)
    })?;
    parse_stored_json(source)?;
    let optional_components = HashSet::from_iter(optional_components);
    let mut required_components = template.composed_of.clone();
    required_components.retain(|name| !optional_components.contains(name));
    Ok((template, required_components))
}

fn find_built_in_component(name: &str) -> Result<Option<Template>> {
    let component = BUILT_IN_COMPONENTS.iter().find(|component| component.0 == name);
    component
        .map(|(_, source)| Ok(parse_template(TemplateKind::Component, name, 0, source.as_bytes())?.0))
        .transpose()
}

pub(crate) async fn serve_creation(request: &Request<'_>) -> Result<Reply> {
    request.admit_inline_parsing()?;
    let order = request.find_parameter("order").map_or(Ok(0), str::parse);
    let order = order.map_err(|error| format_error!(InvalidArgument, "[order]: {error}"))?;
    let (template, required_components) =
        parse_template(get_kind(request), request.get_name(), order, &request.require_body()?)?;
    let catalog = request.get_catalog()?;
    for name in HashSet::from_iter(&template.composed_of) {
        if let Some(component) = find_built_in_component(name)? {
            match catalog.put_template(component, true).await {
                // It exists.
                Err(error) if error.kind == ErrorKind::InvalidArgument => {}
                result => result?,
            }
        }
    }
    catalog.put_composed_template(template, required_components, request.read_flag("create")?).await?;
    Ok(Reply::create_acknowledgement())
}

/// The user's JSON, with the settings and the lists in Elasticsearch's normal form.
fn describe_template(template: &Template, is_flat: bool) -> Result<Value> {
    let mut description = parse_stored_json(&template.source)?;
    let settings = settings::describe_settings(&template.definition.settings, is_flat);
    if template.kind != TemplateKind::Component {
        description["index_patterns"] = json!(template.patterns);
    }
    if template.kind == TemplateKind::Composable {
        description["composed_of"] = json!(template.composed_of);
    }
    if template.kind == TemplateKind::Legacy {
        description["order"] = template.priority.into();
        description["settings"] = settings;
        let mut json = Vec::new();
        aliases::write_aliases(&mut JsonWriter { output: &mut json }, &template.definition.aliases);
        description["aliases"] = parse_stored_json(&json)?;
        description["mappings"] = description.get("mappings").cloned().unwrap_or(json!({}));
    } else if let Some(stored_settings) = description.pointer_mut("/template/settings") {
        *stored_settings = settings;
    }
    Ok(description)
}

pub(crate) async fn serve_listing(request: &Request<'_>) -> Result<Reply> {
    let (kind, is_flat) = (get_kind(request), request.read_flag("flat_settings")?);
    let mut templates = request.get_catalog()?.list_templates(kind, request.get_name()).await?;
    if kind == TemplateKind::Component && templates.is_empty() {
        templates.extend(find_built_in_component(request.get_name())?);
    }
    let is_found = request.name.is_none() || !templates.is_empty();
    let noun = match kind {
        TemplateKind::Legacy => None,
        TemplateKind::Composable => Some("index_template"),
        TemplateKind::Component => Some("component_template"),
    };
    if let Some(noun) = noun.filter(|_| !is_found && !request.get_name().contains('*')) {
        return Err(format_error!(
            NotFound,
            "{} matching [{}] not found",
            noun.replace('_', " "),
            request.get_name()
        ));
    }
    let byte_count: usize = templates.iter().map(|template| template.source.len()).sum();
    // Only one template at a time is a `Value`, which can be a hundred times as large as its JSON.
    let write_templates = move || {
        let mut body = Vec::new();
        let json = &mut JsonWriter { output: &mut body };
        json.write_raw(noun.map_or("{".to_owned(), |noun| format!(r#"{{"{noun}s":["#)));
        for template in &templates {
            let description = describe_template(template, is_flat)?.to_string();
            match noun {
                None => json.write_key(&template.name).write_raw(description),
                Some(noun) => {
                    json.write_separator().write_raw(r#"{"name":"#).write_string(&template.name);
                    json.write_key(noun).write_raw(description).write_raw("}")
                }
            };
            check_job_cancellation()?;
        }
        json.write_raw(if noun.is_some() { "]}" } else { "}" });
        Ok(Reply::from_json_bytes(body).with_existence(is_found))
    };
    request.run_read_job(byte_count * STORED_JSON_WEIGHT, write_templates).await
}

pub(crate) async fn serve_deletion(request: &Request<'_>) -> Result<Reply> {
    request.get_catalog()?.delete_templates(get_kind(request), request.get_name()).await?;
    Ok(Reply::create_acknowledgement())
}
