//! Parses the `mappings` of an index or a template.
//!
//! Shippers install templates with options that Dunlin lacks, and send nothing until they are accepted. So
//! such a field is accepted, and a search that reads it is refused (`FieldMapping::unsupported_option`).

mod dynamic_template;
mod options;

use std::collections::BTreeMap;

use dunlin_core::codec::measure_message;
use dunlin_core::{ErrorKind, Result};
use dunlin_date::DateFormat;
use dunlin_json::{Json, Node, ObjectReader};

use self::dynamic_template::read_dynamic_template;
pub use self::dynamic_template::strip_dynamic_templates;
use self::options::{take_root_options, take_unsupported_option};
use crate::write_options::{LENIENT_OPTION, NO_SUBOBJECTS_OPTION, STRICT_OPTION, TYPE_OPTION_PREFIX};
use crate::{FieldMapping, FieldTemplate, FieldType, Mapping, PathRule, RuleEffect};

const MAX_FIELD_COUNT: usize = 100_000;
/// The key of `meta` with which `_mapping` marks an undeclared field that has booleans beside its listed type. No type
/// holds both, so a field with this key stays undeclared.
pub const MIXED_TYPES_KEY: &str = "dunlin_mixed_with";
const MAX_RULE_COUNT: usize = 4_096;
pub const MAX_DECLARED_PATH_BYTES: usize = 1_024;
/// A path repeats its parents, and an alias its target, so a small JSON can expand. The catalog stores only half of this.
const MAX_EXPANDED_BYTES: usize = 16 << 20;

const KEYWORD_TYPES: [&str; 4] = ["keyword", "constant_keyword", "wildcard", "version"];
/// Only `exists` and queries that Dunlin refuses apply to these types, so they need no declaration.
const UNDECLARED_TYPES: [&str; 13] = [
    "binary",
    "completion",
    "dense_vector",
    "geo_point",
    "geo_shape",
    "knn_vector",
    "point",
    "rank_feature",
    "rank_features",
    "shape",
    "sparse_vector",
    "xy_point",
    "xy_shape",
];
/// Ordinary queries and aggregations mean something else for these types.
const UNSUPPORTED_TYPES: [&str; 13] = [
    "aggregate_metric_double",
    "date_range",
    "double_range",
    "flat_object",
    "flattened",
    "float_range",
    "histogram",
    "integer_range",
    "ip_range",
    "join",
    "long_range",
    "percolator",
    "token_count",
];

/// Parses `{"properties": ...}`, which may be empty. [`Mapping::resolve_aliases`] finds targets in another JSON.
pub fn parse_mapping(json: &[u8]) -> Result<Mapping> {
    read_mapping(&Json::parse(json)?, false)?.resolve_references()
}

/// As [`parse_mapping`], but also accepts the root's options and the values of `dynamic` that release 0.1.0 stored.
pub fn parse_stored_mapping(json: &[u8]) -> Result<Mapping> {
    read_mapping(&Json::parse(json)?, true)?.resolve_references()
}

/// The name and the target of each field alias in the mapping `json`.
pub fn list_field_aliases(json: &[u8]) -> Result<Vec<(String, String)>> {
    let tree = Json::parse(json)?;
    read_mapping(&tree, true)?
        .aliases
        .into_iter()
        .map(|(name, node)| Ok((name, node.read_string()?)))
        .collect()
}

/// Removes the type name that mappings had before Elasticsearch 7.
pub fn unwrap_mapping_type(root: Node<'_>) -> Result<Node<'_>> {
    Ok(match root.read_members()?[..] {
        [("_doc" | "doc" | "_default_", mapping)] => mapping,
        _ => root,
    })
}

pub fn join_path(parent: &str, name: &str) -> String {
    if parent.is_empty() { name.to_owned() } else { format!("{parent}.{name}") }
}

fn read_mapping<'a>(tree: &'a Json<'a>, is_stored: bool) -> Result<MappingParser<'a>> {
    let mut parser = MappingParser { is_stored, ..MappingParser::default() };
    unwrap_mapping_type(Node::from_root(tree))?.read_object_with(|root| {
        parser.mapping.rules.extend(take_root_options(root, is_stored)?);
        if let Some(is_enabled) = root.take_value("date_detection", Node::read_boolean)? {
            parser.add_object_rule(String::new(), RuleEffect::DateDetection(is_enabled));
        }
        if let Some(node) =
            root.take_node("numeric_detection").filter(|node| !is_stored || node.read_boolean().is_ok())
        {
            parser.add_object_rule(String::new(), RuleEffect::NumericDetection(node.read_boolean()?));
        }
        parser.take_object_options(root, String::new())?;
        parser.take_properties(root, "")?;
        for element in root.take_node("dynamic_templates").into_iter().flat_map(Node::iterate_elements) {
            for (name, definition) in element.read_members()? {
                let rule = read_dynamic_template(name, definition, is_stored, |option, key| {
                    charge_expanded_bytes(&mut parser.expanded_bytes, key.len(), definition)?;
                    parser.get_or_add_write_option(option).names.push(key);
                    Ok(())
                })?;
                charge_expanded_bytes(&mut parser.expanded_bytes, measure_message(&rule)?, definition)?;
                parser.mapping.rules.extend(rule);
            }
        }
        if parser.mapping.rules.len() > MAX_RULE_COUNT {
            return Err(root.node.create_error(
                ErrorKind::LimitExceeded,
                format_args!(
                    "the mapping exceeds the limit of {MAX_RULE_COUNT} dynamic templates and object options"
                ),
            ));
        }
        Ok(())
    })?;
    Ok(parser)
}

/// Parses one field's definition as if it were declared at `path`.
fn parse_field(definition: Node, path: &str) -> Result<Mapping> {
    let mut parser = MappingParser::default();
    parser.read_field(definition, path.to_owned(), None)?;
    parser.resolve_references()
}

/// Adds `byte_count` to `total_bytes`, and fails at `node` above `MAX_EXPANDED_BYTES`.
fn charge_expanded_bytes(total_bytes: &mut usize, byte_count: usize, node: Node) -> Result<()> {
    *total_bytes += byte_count;
    if *total_bytes > MAX_EXPANDED_BYTES {
        return Err(node.create_error(
            ErrorKind::LimitExceeded,
            format_args!("the mapping's full paths and the targets of its aliases exceed the limit of {MAX_EXPANDED_BYTES} bytes"),
        ));
    }
    Ok(())
}

#[derive(Default)]
struct MappingParser<'a> {
    mapping: Mapping,
    /// The path of each alias, with the node that names its target.
    aliases: Vec<(String, Node<'a>)>,
    copy_targets: Vec<String>,
    write_options: BTreeMap<String, PathRule>,
    expanded_bytes: usize,
    is_stored: bool,
}

impl<'a> MappingParser<'a> {
    fn take_properties(&mut self, object: &mut ObjectReader<'a>, parent: &str) -> Result<()> {
        for (name, definition) in object.take_value("properties", Node::read_members)?.unwrap_or_default() {
            self.read_field(definition, join_path(parent, name), None)?;
        }
        Ok(())
    }

    fn get_or_add_write_option(&mut self, option: &str) -> &mut PathRule {
        self.write_options.entry(option.to_owned()).or_insert_with(|| PathRule::from_write_option(option))
    }

    fn add_type_option(&mut self, path: &str, type_name: &str) {
        self.get_or_add_write_option(&format!("{TYPE_OPTION_PREFIX}{type_name}")).paths.push(path.to_owned());
    }

    fn add_object_rule(&mut self, prefix: String, effect: RuleEffect) {
        self.mapping.rules.push(PathRule { name: prefix, effect, ..PathRule::default() });
    }

    /// `prefix` is the object's path and a period, or empty for the root.
    fn take_object_options(&mut self, object: &mut ObjectReader, prefix: String) -> Result<()> {
        object.ignore_keys(&["synthetic_source_keep"]);
        // A search reads a dotted name and an object as the same path either way.
        let [subobjects, disable_objects] =
            ["subobjects", "disable_objects"].map(|key| object.take_node(key).and_then(Node::find_text));
        if matches!(subobjects, Some("false" | "auto")) || disable_objects == Some("true") {
            self.get_or_add_write_option(NO_SUBOBJECTS_OPTION).paths.push(prefix.clone());
        }
        if let Some(is_enabled) = object.take_value("enabled", Node::read_boolean)? {
            self.add_object_rule(prefix.clone(), RuleEffect::Enabled(is_enabled));
        }
        if let Some(node) =
            object.take_node("dynamic").filter(|node| !self.is_stored || node.read_boolean().is_ok())
        {
            let value = node.read_text()?;
            let is_dynamic = node
                .read_boolean()
                .map_err(|_| node.create_unsupported_error(format_args!("[dynamic: {value:.100}]")))?;
            self.add_object_rule(prefix, RuleEffect::Dynamic(is_dynamic));
        }
        Ok(())
    }

    fn read_field(&mut self, definition: Node<'a>, path: String, source_path: Option<&str>) -> Result<()> {
        if path.len() > MAX_DECLARED_PATH_BYTES || self.mapping.fields.len() >= MAX_FIELD_COUNT {
            return Err(definition.create_error(
                ErrorKind::LimitExceeded,
                format_args!("the mapping exceeds the limit of {MAX_FIELD_COUNT} fields or of {MAX_DECLARED_PATH_BYTES} bytes in a path"),
            ));
        }
        charge_expanded_bytes(&mut self.expanded_bytes, path.len(), definition)?;
        let mut object = definition.read_object()?;
        let type_name = object.take_value("type", Node::read_text)?.unwrap_or("object");
        // A path may be both a value and an object, and `_mapping` describes the properties of any type.
        let field_count = self.mapping.fields.len();
        self.take_properties(&mut object, &path)?;
        let metadata = object.take_node("meta").and_then(|node| node.read_object().ok());
        if metadata.is_some_and(|metadata| metadata.has_key(MIXED_TYPES_KEY)) {
            return Ok(());
        }
        let field_type = match type_name {
            "object" | "nested" => {
                // A field below the object also shows that it is declared.
                if self.mapping.fields.len() == field_count {
                    self.add_type_option(&path, "object");
                }
                // With either option, the values are also fields of the enclosing document.
                if type_name == "nested"
                    && !(object.take_flag("include_in_parent")? | object.take_flag("include_in_root")?)
                {
                    self.add_object_rule(format!("{path}."), RuleEffect::Nested);
                }
                self.take_object_options(&mut object, format!("{path}."))?;
                return object.refuse_remaining();
            }
            "passthrough" => return Err(definition.create_unsupported_error("[type: passthrough]")),
            "alias" => {
                let target = object.require_node("path")?;
                // It would otherwise read as a multi-field of its target.
                if path.starts_with(target.read_text()?) {
                    self.add_type_option(&path, type_name);
                }
                self.aliases.push((path, target));
                return Ok(());
            }
            "text" | "match_only_text" | "search_as_you_type" => FieldType::Text,
            _ if KEYWORD_TYPES.contains(&type_name) => FieldType::Keyword,
            _ if UNSUPPORTED_TYPES.contains(&type_name) => {
                self.add_type_option(&path, type_name);
                FieldType::Keyword
            }
            "long" => FieldType::Long,
            "integer" | "short" | "byte" | "unsigned_long" => {
                self.add_type_option(&path, type_name);
                FieldType::Long
            }
            "double" => FieldType::Double,
            "scaled_float" => match object.take_value("scaling_factor", Node::read_float)? {
                Some(factor) if factor.is_normal() && factor > 0.0 => {
                    FieldType::ScaledFloat { factor_bits: factor.to_bits() }
                }
                Some(factor) => {
                    return Err(definition.create_invalid_error(format_args!(
                        "[scaling_factor] must be a positive number, got [{factor}]"
                    )));
                }
                None => FieldType::Double,
            },
            "float" => FieldType::Float,
            "half_float" => FieldType::HalfFloat,
            "date" => FieldType::Date,
            "date_nanos" => FieldType::DateNanos,
            "ip" => FieldType::Ip,
            "boolean" => FieldType::Boolean,
            _ if UNDECLARED_TYPES.contains(&type_name) => {
                self.add_type_option(&path, type_name);
                self.add_object_rule(format!("{path}."), RuleEffect::Dynamic(true));
                return Ok(());
            }
            _ => {
                return Err(definition.create_invalid_error(format_args!(
                    "No handler for type [{type_name}] declared on field [{path}]"
                )));
            }
        };
        if matches!(type_name, "flattened" | "flat_object") {
            // Every value below the field is a keyword, whatever the dynamic templates say.
            self.mapping.rules.push(PathRule {
                name: format!("{path}.*"),
                paths: vec![format!("{path}.*")],
                effect: RuleEffect::Template(Box::new(FieldTemplate {
                    field: FieldMapping::new(FieldType::Keyword),
                    multi_fields: Default::default(),
                    is_for_strings_only: false,
                })),
                ..PathRule::default()
            });
            self.add_object_rule(format!("{path}."), RuleEffect::Dynamic(true));
        }
        let read_format = |node: Node| {
            node.locate_error(DateFormat::parse(node.read_text()?)).and_then(|_| node.read_string())
        };
        let multi_fields = object.take_value("fields", Node::read_members)?.unwrap_or_default();
        let copy_targets = object.take_value("copy_to", Node::read_strings)?.unwrap_or_default();
        // An invalid `@timestamp` is always an error.
        if let Some(node) = object.take_node("ignore_malformed").filter(|_| path != crate::TIMESTAMP_FIELD) {
            let option = if node.is_disabled() { STRICT_OPTION } else { LENIENT_OPTION };
            self.get_or_add_write_option(option).paths.push(path.clone());
        }
        let field = FieldMapping {
            field_type,
            is_indexed: object.take_value("index", Node::read_boolean)?.unwrap_or(true),
            ignore_above: object.take_integer("ignore_above")?,
            date_format: object.take_value("format", read_format)?,
            source_path: source_path.map(str::to_owned),
            unsupported_option: match UNSUPPORTED_TYPES.contains(&type_name) {
                true => Some(format!("type: {type_name}")),
                false => take_unsupported_option(&mut object)?,
            },
        };
        self.copy_targets.extend(copy_targets);
        for (name, definition) in multi_fields {
            self.read_field(definition, join_path(&path, name), source_path.or(Some(&path)))?;
        }
        if self.mapping.fields.insert(path.clone(), field.clone()).is_some_and(|previous| previous != field) {
            return Err(definition.create_invalid_error(format_args!("the field [{path}] is declared twice")));
        }
        Ok(())
    }

    fn resolve_references(mut self) -> Result<Mapping> {
        self.mapping.rules.extend(self.write_options.into_values());
        for path in self.copy_targets {
            let field = self.mapping.fields.entry(path).or_insert(FieldMapping::new(FieldType::Text));
            field.unsupported_option = Some("copy_to".into());
        }
        for (path, node) in self.aliases {
            let target_path = node.read_text()?;
            // The target may be of a type that is left undeclared, or be declared by another template.
            let mut field = self.mapping.fields.get(target_path).cloned().unwrap_or_else(|| FieldMapping {
                unsupported_option: Some(format!(
                    "path: {target_path}, which the same mapping does not declare"
                )),
                ..FieldMapping::new(FieldType::Keyword)
            });
            field.source_path.get_or_insert_with(|| target_path.to_owned());
            charge_expanded_bytes(&mut self.expanded_bytes, measure_message(&field)?, node)?;
            self.mapping.fields.insert(path, field);
        }
        Ok(self.mapping)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_members(member_count: usize, value: &str) -> String {
        Vec::from_iter((0..member_count).map(|number| format!(r#""a{number}":{value}"#))).join(",")
    }

    #[test]
    fn refuses_a_mapping_that_expands_beyond_the_limit() {
        let (name, value) = ("n".repeat(1_000), "v".repeat(1_000));
        let format_sources = |count| {
            let aliases = format_members(count, r#"{"type":"alias","path":"c"}"#);
            let objects = format_members(count, "{}");
            let fields = format_members(count / 100, r#"{"type":"keyword"}"#);
            let template = format!(
                r#"{{"match":"*","mapping":{{"type":"text","fields":{{"{name}":{{"type":"text","fields":{{{fields}}}}}}}}}}}"#
            );
            [
                format!(
                    r#"{{"properties":{{"c":{{"type":"constant_keyword","value":"{value}"}},{aliases}}}}}"#
                ),
                format!(r#"{{"properties":{{"{name}":{{"properties":{{{objects}}}}}}}}}"#),
                format!(r#"{{"dynamic_templates":[{{{}}}]}}"#, format_members(100, &template)),
            ]
        };
        for (count, expected) in [(8_000, None), (20_000, Some(ErrorKind::LimitExceeded))] {
            for source in format_sources(count) {
                assert_eq!(
                    parse_mapping(source.as_bytes()).err().map(|error| error.kind),
                    expected,
                    "{source:.80}"
                );
            }
        }
    }
}
