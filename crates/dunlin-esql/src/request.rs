//! The body of `POST /_query`.

use dunlin_core::{Result, Timestamp};
use dunlin_json::{Json, Node};
use dunlin_query::{Query, Value};

use crate::parser::{Parameter, Parameters, parse_statement};
use crate::syntax::Statement;

pub struct EsqlRequest {
    pub(crate) statement: Statement,
    pub(crate) filter: Option<Query>,
    pub(crate) now: Timestamp,
    pub is_columnar: bool,
    has_costly_planning: bool,
}

/// Planning compiles the patterns of these words, or folds constants that they can enlarge.
const COSTLY_WORDS: [&str; 4] = ["GROK", "LIKE", "REPLACE", "MV_CONCAT"];

impl EsqlRequest {
    /// Whether planning may take far longer than parsing.
    pub fn has_costly_planning(&self) -> bool {
        self.has_costly_planning
    }

    /// `None` for a query that starts with `ROW`.
    pub fn get_index_expression(&self) -> Option<&str> {
        self.statement.source.as_deref()
    }
}

/// Reads one query of the search DSL, as `_search` does.
pub(crate) fn parse_dsl_query(query: &Json, now: Timestamp) -> Result<Query> {
    let mut body = Vec::new();
    dunlin_json::JsonWriter { output: &mut body }.write_raw(r#"{"query":"#).write_tree(query).write_raw("}");
    Ok(dunlin_dsl::parse_count(&body, &[], now)?.request.query)
}

fn read_value(node: Node) -> Result<Value> {
    match node.value {
        Json::Null => Some(Value::Missing),
        Json::Boolean(boolean) => Some(Value::Boolean(*boolean)),
        Json::String(text) => Some(Value::String(text.to_string())),
        Json::Number(text) => text
            .parse()
            .map(Value::Integer)
            .or_else(|_| text.parse().map(Value::Unsigned))
            .ok()
            .or_else(|| text.parse().ok().filter(|float: &f64| float.is_finite()).map(Value::Float)),
        _ => None,
    }
    .ok_or_else(|| node.create_type_error("a string, a finite number, a boolean or null"))
}

fn read_parameter(node: Node) -> Result<Parameter> {
    let read_cell =
        |node: Node| node.iterate_elements().map(read_value).collect::<Result<_>>().map(Parameter::Value);
    if !node.is_object() {
        return read_cell(node);
    }
    match node.read_members()?[..] {
        [("value", value)] => read_cell(value),
        [(key @ ("identifier" | "pattern"), name)] => {
            Ok(Parameter::Name { text: name.read_string()?, is_pattern: key == "pattern" })
        }
        _ => Err(node.create_invalid_error("expected one of [value], [identifier] and [pattern]")),
    }
}

pub fn parse_request(body: &[u8], now: Timestamp) -> Result<EsqlRequest> {
    Node::from_root(&Json::parse(body)?).read_object_with(|object| {
        object.refuse_enabled(&[
            "profile",
            "tables",
            "include_ccs_metadata",
            "include_execution_metadata",
        ])?;
        object.take_choice("locale", &[("en", ()), ("en-us", ())])?;
        object.take_choice("time_zone", &[("utc", ()), ("z", ())])?;
        let now = object.take_integer("now")?.map_or(now, dunlin_core::convert_from_milliseconds);
        let mut parameters = Parameters::default();
        for mut node in object.take_node("params").into_iter().flat_map(Node::iterate_elements) {
            if node.is_object() {
                let [(name, value)] = node.read_members()?[..] else {
                    return Err(node.create_invalid_error("a named parameter must have exactly one member"));
                };
                parameters.indexes_by_name.insert(name.to_owned(), parameters.values.len());
                node = value;
            }
            parameters.values.push(read_parameter(node)?);
        }
        let text = object.require_node("query")?.read_text()?;
        let upper_case_text = text.to_ascii_uppercase();
        Ok(EsqlRequest {
            has_costly_planning: text.contains('?')
                || COSTLY_WORDS.iter().any(|word| upper_case_text.contains(word)),
            statement: parse_statement(text, &parameters)?,
            filter: object
                .take_value("filter", |node| node.locate_error(parse_dsl_query(node.value, now)))?,
            is_columnar: object.take_flag("columnar")?,
            now,
        })
    })
}
