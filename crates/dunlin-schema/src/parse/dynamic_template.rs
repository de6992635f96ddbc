//! Parses one of `dynamic_templates`.
//!
//! A template that converts values of one JSON type to another kind needs a condition on the path, and is otherwise refused.

use dunlin_core::Result;
use dunlin_json::{Json, JsonWriter, Node};

use super::{parse_field, unwrap_mapping_type};
use crate::write_options::{
    JSON_TYPES, JSON_TYPES_OPTION_PREFIX, NO_SUBOBJECTS_OPTION, format_template_key, list_implied_types,
};
use crate::{FieldMapping, FieldTemplate, FieldType, PathRule, RuleEffect};

const SCALAR_TYPES: [&str; 5] = ["string", "long", "double", "boolean", "date"];
/// The path at which a template's `mapping` is parsed.
const FIELD_PATH: &str = "{name}";

/// The mapping `source` without its `dynamic_templates`, or `None` if it has no such list.
pub fn strip_dynamic_templates(source: &[u8]) -> Option<Vec<u8>> {
    let tree = Json::parse(source).ok()?;
    let mut members = unwrap_mapping_type(Node::from_root(&tree)).ok()?.read_members().ok()?;
    members.remove(members.iter().position(|(key, node)| *key == "dynamic_templates" && !node.is_null())?);
    let members = members.into_iter().map(|(key, node)| (key.into(), node.value.clone()));
    let mut output = Vec::new();
    JsonWriter { output: &mut output }.write_tree(&Json::Object(members.collect()));
    Some(output)
}

/// `None` for a template that selects nothing.
pub(super) fn read_dynamic_template(
    name: &str,
    definition: Node,
    is_stored: bool,
    mut add_template_option: impl FnMut(&str, String) -> Result<()>,
) -> Result<Option<PathRule>> {
    definition.read_object_with(|object| {
        if let Some(node) = object.take_node("match_pattern").filter(|node| node.read_text() != Ok("simple"))
        {
            return Err(node.create_unsupported_error("[match_pattern] in a dynamic template"));
        }
        if let Some(node) = object.take_node("runtime") {
            return Err(node.create_unsupported_error("[runtime] in a dynamic template"));
        }
        let mapping = object.require_node("mapping")?;
        let mut take_patterns =
            |key| object.take_value(key, Node::read_strings).map(Option::unwrap_or_default);
        let rule = PathRule {
            name: name.to_owned(),
            names: take_patterns("match")?,
            excluded_names: take_patterns("unmatch")?,
            paths: take_patterns("path_match")?,
            excluded_paths: take_patterns("path_unmatch")?,
            effect: RuleEffect::default(),
        };
        let (types, excluded_types) =
            (take_patterns("match_mapping_type")?, take_patterns("unmatch_mapping_type")?);
        // A template without any condition applies only where a bulk action names it, which is refused.
        if [&types, &excluded_types, &rule.names, &rule.paths].iter().all(|patterns| patterns.is_empty()) {
            return Ok(None);
        }
        let is_selected = |json_type: &&str| {
            let is_listed = |names: &[String]| names.iter().any(|name| name == json_type || name == "*");
            (types.is_empty() || is_listed(&types)) && !is_listed(&excluded_types)
        };
        let json_types: Vec<_> = SCALAR_TYPES.into_iter().filter(is_selected).collect();
        let has_path_condition = rule.names.iter().chain(&rule.paths).any(|pattern| pattern != "*");
        let mut add_option =
            |option: &str, suffix: &str| add_template_option(option, format_template_key(name, suffix));
        let effect =
            read_template_mapping(mapping, &json_types, has_path_condition, is_stored, &mut add_option)?
                .unwrap_or(RuleEffect::INERT_TEMPLATE);
        let selected_types: Vec<_> = JSON_TYPES.into_iter().filter(is_selected).collect();
        if selected_types != list_implied_types(&effect) {
            add_option(&format!("{JSON_TYPES_OPTION_PREFIX}{}", selected_types.join(",")), "")?;
        }
        Ok(Some(PathRule { effect, ..rule }))
    })
}

/// `json_types` are the scalar types that the template selects. `add_option` receives each write option, with the
/// suffix of its multi-field.
fn read_template_mapping(
    mapping: Node,
    json_types: &[&str],
    has_path_condition: bool,
    is_stored: bool,
    add_option: &mut impl FnMut(&str, &str) -> Result<()>,
) -> Result<Option<RuleEffect>> {
    let mut object = mapping.read_object()?;
    object.refuse_enabled(&["copy_to", "properties"])?;
    let type_name = object.take_value("type", Node::read_text)?.filter(|name| *name != "{dynamic_type}");
    let selects_strings = json_types.contains(&"string");
    // Without a type, every value has its default one, which for a string is text.
    let members = mapping.read_members()?.into_iter().filter(|(key, _)| *key != "type");
    let members = members.map(|(key, node)| (key.into(), node.value.clone()));
    let default_type = if json_types.is_empty() { "object" } else { "text" };
    let type_member = ("type".into(), Json::from_text(type_name.unwrap_or(default_type)));
    let definition = Json::Object(members.chain([type_member]).collect());
    let mut parsed = mapping.locate_error(parse_field(Node::from_root(&definition), FIELD_PATH))?;
    let Some(mut field) = parsed.fields.remove(FIELD_PATH) else {
        if parsed.list_write_options().any(|rule| rule.name == NO_SUBOBJECTS_OPTION) {
            add_option(NO_SUBOBJECTS_OPTION, "")?;
        }
        return match parsed.find_excluding_option(&format!("{FIELD_PATH}.*"), false) {
            Some(option) => {
                Err(mapping.create_unsupported_error(format_args!("[{option}] in a dynamic template")))
            }
            None => Ok(None),
        };
    };
    for rule in parsed.list_write_options() {
        let mut suffixes = rule.paths.iter().filter_map(|path| path.strip_prefix(FIELD_PATH));
        suffixes.try_for_each(|suffix| add_option(&rule.name, suffix))?;
    }
    let keeps_type = |json_type: &&str| {
        type_name.is_none()
            || matches!(
                (*json_type, field.field_type),
                ("string", FieldType::Text | FieldType::Keyword)
                    | ("long", FieldType::Long)
                    | ("long" | "double", FieldType::Double | FieldType::Float)
                    | ("boolean", FieldType::Boolean)
                    | ("date", FieldType::Date | FieldType::DateNanos)
            )
    };
    let keeps_types = !json_types.is_empty() && json_types.iter().all(keeps_type);
    if !keeps_types && json_types != SCALAR_TYPES {
        let option = format!(
            "match_mapping_type: {} with type: {}",
            json_types.first().unwrap_or(&"object"),
            type_name.unwrap_or_default()
        );
        if !has_path_condition {
            return Err(mapping.create_unsupported_error(format_args!("[{option}] for every path")));
        }
        if !selects_strings {
            field.unsupported_option = Some(format!("dynamic_templates: {option}"));
        }
    }
    if selects_strings && field.field_type == FieldType::Text && !field.is_indexed {
        field.unsupported_option = Some("index: false".to_owned());
    }
    let is_for_strings_only = keeps_types && field.unsupported_option.is_none();
    if is_for_strings_only && !selects_strings {
        // Every field has a `.keyword`.
        if !is_stored && parsed.fields.keys().any(|path| !path.ends_with(".keyword")) {
            return Err(mapping.create_unsupported_error(
                "a multi-field other than [keyword] in a dynamic template that selects no strings",
            ));
        }
        if !json_types.iter().any(|json_type| matches!(*json_type, "long" | "double")) {
            return Ok(json_types.contains(&"date").then(|| RuleEffect::Dates(Box::new(field))));
        }
        let [selects_integers, selects_floats] =
            ["long", "double"].map(|name| type_name.is_some() && json_types.contains(&name));
        return Ok(Some(RuleEffect::Numbers {
            field_type: field.field_type,
            selects_integers,
            selects_floats,
        }));
    }
    let remove_prefix = |(path, field): (String, _)| {
        Some((path.strip_prefix(FIELD_PATH)?.to_owned(), FieldMapping { source_path: None, ..field }))
    };
    let multi_fields = parsed.fields.into_iter().filter_map(remove_prefix).collect();
    Ok(Some(RuleEffect::Template(Box::new(FieldTemplate { field, multi_fields, is_for_strings_only }))))
}
