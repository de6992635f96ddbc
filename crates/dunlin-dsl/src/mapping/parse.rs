//! Parses the `mappings` of an index or a template.
//!
//! Shippers install templates with options that Dunlin lacks, and send nothing until they are accepted. So
//! such a field is accepted, and a search that names it is refused (`FieldMapping::unsupported_option`).

use dunlin_core::{ErrorKind, FieldMapping, FieldType, Mapping, Result, StringTemplate};
use dunlin_date::DateFormat;

use super::{join_path, unwrap_mapping_type};
use crate::json::{Json, Node, ObjectReader};

const MAX_FIELD_COUNT: usize = 100_000;
const MAX_TEMPLATE_COUNT: usize = 1_000;
const MAX_PATH_BYTES: usize = 1_024;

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

/// Parses `{"properties": ...}`, which may be empty. An alias must name a field of the same JSON.
pub fn parse_mapping(json: &[u8]) -> Result<Mapping> {
    let tree = Json::parse(json)?;
    let mut parser = MappingParser::default();
    unwrap_mapping_type(Node::from_root(&tree))?.read_object_with(|root| {
        // Every field of every document is stored and searchable, as docs/search.md describes.
        root.ignore_keys(&[
            "dynamic",
            "date_detection",
            "dynamic_date_formats",
            "numeric_detection",
            "enabled",
            "subobjects",
            "_meta",
            "_source",
            "_routing",
            "_all",
            "_field_names",
            "_size",
            "_data_stream_timestamp",
        ]);
        root.refuse_enabled(&["runtime", "derived"])?;
        parser.take_properties(root, "")?;
        parser.mapping.string_templates.extend(take_string_templates(root)?);
        Ok(())
    })?;
    parser.resolve_references()
}

#[derive(Default)]
struct MappingParser<'a> {
    mapping: Mapping,
    /// The path of each alias, with the node that names its target.
    aliases: Vec<(String, Node<'a>)>,
    copy_targets: Vec<String>,
}

impl<'a> MappingParser<'a> {
    fn take_properties(&mut self, object: &mut ObjectReader<'a>, parent: &str) -> Result<()> {
        for (name, definition) in object.take_value("properties", Node::read_members)?.unwrap_or_default() {
            self.read_field(definition, join_path(parent, name), None)?;
        }
        Ok(())
    }

    /// Options that are not read here only tune how Elasticsearch stores a field.
    fn read_field(&mut self, definition: Node<'a>, path: String, source_path: Option<&str>) -> Result<()> {
        if path.len() > MAX_PATH_BYTES || self.mapping.fields.len() >= MAX_FIELD_COUNT {
            return Err(definition.create_error(
                ErrorKind::LimitExceeded,
                format_args!("the mapping exceeds the limit of {MAX_FIELD_COUNT} fields or of {MAX_PATH_BYTES} bytes in a path"),
            ));
        }
        let mut object = definition.read_object()?;
        let type_name = object.take_value("type", Node::read_text)?.unwrap_or("object");
        // A path may be both a value and an object, and `_mapping` describes the properties of any type.
        self.take_properties(&mut object, &path)?;
        let field_type = match type_name {
            "object" | "nested" | "passthrough" => return Ok(()),
            "alias" => {
                self.aliases.push((path, object.require_node("path")?));
                return Ok(());
            }
            "text" | "match_only_text" | "search_as_you_type" => FieldType::Text,
            _ if KEYWORD_TYPES.contains(&type_name) || UNSUPPORTED_TYPES.contains(&type_name) => {
                FieldType::Keyword
            }
            "long" | "integer" | "short" | "byte" | "unsigned_long" => FieldType::Long,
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
            _ if UNDECLARED_TYPES.contains(&type_name) => return Ok(()),
            _ => {
                return Err(definition.create_invalid_error(format_args!(
                    "No handler for type [{type_name}] declared on field [{path}]"
                )));
            }
        };
        if matches!(type_name, "flattened" | "flat_object") {
            // Every value below the field is a keyword, whatever the dynamic templates say.
            let template = StringTemplate {
                name: format!("{path}.*"),
                paths: vec![format!("{path}.*")],
                is_keyword: true,
                ..StringTemplate::default()
            };
            self.mapping.string_templates.push(template);
        }
        let read_format = |node: Node| {
            node.locate_error(DateFormat::parse(node.read_text()?)).and_then(|_| node.read_string())
        };
        let field = FieldMapping {
            field_type,
            is_indexed: object.take_value("index", Node::read_boolean)?.unwrap_or(true),
            ignore_above: object.take_integer("ignore_above")?,
            date_format: object.take_value("format", read_format)?,
            source_path: source_path.map(str::to_owned),
            unsupported_option: take_unsupported_option(&mut object, type_name),
        };
        self.copy_targets.extend(object.take_value("copy_to", Node::read_strings)?.unwrap_or_default());
        for (name, definition) in object.take_value("fields", Node::read_members)?.unwrap_or_default() {
            self.read_field(definition, join_path(&path, name), source_path.or(Some(&path)))?;
        }
        if self.mapping.fields.insert(path.clone(), field.clone()).is_some_and(|previous| previous != field) {
            return Err(definition.create_invalid_error(format_args!("the field [{path}] is declared twice")));
        }
        Ok(())
    }

    fn resolve_references(mut self) -> Result<Mapping> {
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
            self.mapping.fields.insert(path, field);
        }
        Ok(self.mapping)
    }
}

pub(super) fn take_string_templates(root: &mut ObjectReader) -> Result<Vec<StringTemplate>> {
    let mut templates = Vec::new();
    for element in root.take_node("dynamic_templates").into_iter().flat_map(Node::iterate_elements) {
        for (name, definition) in element.read_members()? {
            templates.extend(read_string_template(name, definition)?);
        }
        if templates.len() > MAX_TEMPLATE_COUNT {
            return Err(element.create_error(
                ErrorKind::LimitExceeded,
                format_args!("the mapping exceeds the limit of {MAX_TEMPLATE_COUNT} dynamic templates"),
            ));
        }
    }
    Ok(templates)
}

/// `None` for a dynamic template that cannot select a string.
fn read_string_template(name: &str, definition: Node) -> Result<Option<StringTemplate>> {
    let mut object = definition.read_object()?;
    if let Some(node) = object.take_node("match_pattern").filter(|node| node.read_text() != Ok("simple")) {
        return Err(node.create_unsupported_error("[match_pattern] in a dynamic template"));
    }
    let mapping = object.take_value("mapping", Node::read_object)?;
    let type_name = mapping.and_then(|mut mapping| mapping.take_node("type")?.read_text().ok());
    let mut take_patterns = |key| object.take_value(key, Node::read_strings).map(Option::unwrap_or_default);
    let template = StringTemplate {
        name: name.to_owned(),
        names: take_patterns("match")?,
        excluded_names: take_patterns("unmatch")?,
        paths: take_patterns("path_match")?,
        excluded_paths: take_patterns("path_unmatch")?,
        is_keyword: type_name.is_some_and(|name| KEYWORD_TYPES.contains(&name)),
    };
    let (types, excluded_types) =
        (take_patterns("match_mapping_type")?, take_patterns("unmatch_mapping_type")?);
    let names_strings = |types: &[String]| types.iter().any(|name| name == "string" || name == "*");
    // A template without any condition applies only where a bulk action names it.
    let is_selected = if types.is_empty() {
        !template.names.is_empty() || !template.paths.is_empty()
    } else {
        names_strings(&types)
    };
    Ok((is_selected && !names_strings(&excluded_types)).then_some(template))
}

fn take_unsupported_option(object: &mut ObjectReader, type_name: &str) -> Option<String> {
    if UNSUPPORTED_TYPES.contains(&type_name) {
        return Some(format!("type: {type_name}"));
    }
    ["analyzer", "search_analyzer", "search_quote_analyzer", "normalizer", "null_value", "script"]
        .iter()
        .find_map(|key| match object.take_node(key)?.read_text() {
            Ok("standard" | "default") if key.ends_with("analyzer") => None,
            value => Some(format!("{key}: {:.100}", value.unwrap_or("..."))),
        })
}
