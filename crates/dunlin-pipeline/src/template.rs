//! The variables of Mustache: `{{field}}`, whose value is escaped as in JSON, and `{{{field}}}`.

use std::ops::Range;

use dunlin_core::Result;
use dunlin_json::{JsonWriter, Node};

use crate::document::{Document, create_unknown_field_error};
use crate::path::Path;
use crate::value::Value;

#[derive(Clone, Debug)]
pub(crate) struct Template {
    source: String,
    variables: Vec<Variable>,
}

#[derive(Clone, Debug)]
struct Variable {
    /// In `source`, with the braces.
    range: Range<usize>,
    name: String,
    is_escaped: bool,
}

impl Template {
    pub fn from_literal(text: &str) -> Self {
        Self { source: text.to_owned(), variables: Vec::new() }
    }

    pub fn read(node: Node) -> Result<Self> {
        let (source, mut variables, mut position) = (node.read_string()?, Vec::new(), 0);
        while let Some(start) = source[position..].find("{{").map(|offset| position + offset) {
            let is_escaped = !source[start..].starts_with("{{{");
            let braces = if is_escaped { "}}" } else { "}}}" };
            let tag = source[start + braces.len()..].split_once(braces);
            let (name, rest) =
                tag.ok_or_else(|| node.create_invalid_error(format_args!("[{braces}] is missing")))?;
            if name.trim().chars().next().is_none_or(|first| "#^/!><=&$.".contains(first)) {
                return Err(node.create_unsupported_error("a Mustache tag other than a field name"));
            }
            position = source.len() - rest.len();
            variables.push(Variable { range: start..position, name: name.trim().to_owned(), is_escaped });
        }
        Ok(Self { source, variables })
    }

    pub fn get_source(&self) -> &str {
        &self.source
    }

    /// `None` if the template has variables.
    pub fn get_literal(&self) -> Option<&str> {
        self.variables.is_empty().then_some(&self.source)
    }

    pub fn list_variables(&self) -> impl Iterator<Item = &str> {
        self.variables.iter().map(|variable| variable.name.as_str())
    }

    #[inline]
    pub fn render_text<'a>(&'a self, document: &mut Document<'a>) -> Result<&'a str> {
        if self.variables.is_empty() { Ok(&self.source) } else { self.render_variables(document) }
    }

    fn render_variables<'a>(&'a self, document: &mut Document<'a>) -> Result<&'a str> {
        let (mut output, mut position) = (String::new(), 0);
        for Variable { range, name, is_escaped } in &self.variables {
            output += &self.source[std::mem::replace(&mut position, range.end)..range.start];
            if document.is_unknown_variable(name)? {
                return Err(create_unknown_field_error(name));
            }
            let text = match document.find_value(Path::parse(name))? {
                None | Some(Value::Null) => continue,
                Some(Value::Array(elements)) => {
                    let entries =
                        elements.iter().enumerate().map(|(index, element)| format!("{index}={element}"));
                    format!("{{{}}}", Vec::from_iter(entries).join(", "))
                }
                Some(value) => value.to_string(),
            };
            if *is_escaped {
                let mut quoted = Vec::new();
                JsonWriter { output: &mut quoted }.write_string(&text);
                output += &String::from_utf8_lossy(&quoted[1..quoted.len() - 1]);
            } else {
                output += &text;
            }
            crate::document::check_length(output.len())?;
        }
        document.store_text(output + &self.source[position..])
    }
}

/// A JSON value whose keys and strings are templates.
#[derive(Debug)]
pub(crate) enum ValueTemplate {
    Null,
    Boolean(bool),
    Number(String),
    String(Template),
    Array(Vec<Self>),
    Object(Vec<(Template, Self)>),
}

impl ValueTemplate {
    pub fn read(node: Node) -> Result<Self> {
        use dunlin_json::Json;
        let read_member =
            |(key, value)| Ok((Template::read(Node::from_root(&Json::from_text(key)))?, Self::read(value)?));
        Ok(match node.value {
            Json::Null => Self::Null,
            Json::Boolean(value) => Self::Boolean(*value),
            Json::Number(text) => Self::Number((*text).to_owned()),
            Json::String(_) => Self::String(Template::read(node)?),
            Json::Array(_) => Self::Array(node.read_list(Self::read)?),
            Json::Object(_) => {
                Self::Object(node.read_members()?.into_iter().map(read_member).collect::<Result<_>>()?)
            }
        })
    }

    pub fn collect_variables<'a>(&'a self, names: &mut Vec<&'a str>) {
        match self {
            Self::Null | Self::Boolean(_) | Self::Number(_) => {}
            Self::String(template) => names.extend(template.list_variables()),
            Self::Array(elements) => elements.iter().for_each(|element| element.collect_variables(names)),
            Self::Object(members) => members.iter().for_each(|(key, value)| {
                names.extend(key.list_variables());
                value.collect_variables(names);
            }),
        }
    }

    pub fn render_value<'a>(&'a self, document: &mut Document<'a>) -> Result<Value<'a>> {
        Ok(match self {
            Self::Null => Value::Null,
            Self::Boolean(value) => Value::Boolean(*value),
            Self::Number(text) => Value::Number(text),
            Self::String(template) => Value::String(template.render_text(document)?),
            Self::Array(elements) => Value::Array(
                elements.iter().map(|element| element.render_value(document)).collect::<Result<_>>()?,
            ),
            Self::Object(templates) => {
                let mut members = crate::value::Members::new();
                for (key, value) in templates {
                    let key = key.render_text(document)?;
                    document.budget.charge_steps(members.len())?;
                    members.retain(|member| member.0 != key);
                    members.push((key, value.render_value(document)?));
                }
                Value::Object(members)
            }
        })
    }
}
