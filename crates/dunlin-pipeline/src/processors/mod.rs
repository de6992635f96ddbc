//! The processors that only change a document, and the options that they share.

mod convert;
mod date;
mod extract;
mod fields;
mod structured;
mod text;
mod uri;
mod user_agent;

use dunlin_core::{Result, format_error};
use dunlin_json::{Node, ObjectReader};
use dunlin_pattern::{Regex, Strictness};

use crate::document::{Document, create_field_error};
use crate::path::{FieldName, Path};
use crate::removal::Removals;
use crate::runner::is_catchable;
use crate::value::Value;

const MAX_COMPILED_BYTES: usize = 32 << 20;

pub(crate) trait Transform: Send + Sync {
    fn take_from(options: &mut ObjectReader, compiler: &mut Compiler) -> Result<Self>
    where
        Self: Sized;

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()>;

    /// The default is for a processor that only adds text, or changes its form.
    fn record_removals(&self, _: &mut Removals) {}

    /// Whether it can hide a value, and under an assumed condition changes only a field that an update has.
    fn redacts_in_place(&self) -> bool {
        false
    }
}

pub(crate) fn compile_transform(
    type_name: &str,
    options: &mut ObjectReader,
    compiler: &mut Compiler,
) -> Result<Box<dyn Transform>> {
    fn take<T: Transform + 'static>(
        options: &mut ObjectReader,
        compiler: &mut Compiler,
    ) -> Result<Box<dyn Transform>> {
        Ok(Box::new(T::take_from(options, compiler)?))
    }
    let take_transform = match type_name {
        "append" => take::<fields::Append>,
        "convert" => take::<convert::Convert>,
        "csv" => take::<structured::Csv>,
        "date" => take::<date::Date>,
        "dissect" => take::<extract::DissectProcessor>,
        "dot_expander" => take::<fields::DotExpander>,
        "fail" => take::<fields::Fail>,
        "grok" => take::<extract::GrokProcessor>,
        "gsub" => take::<text::Substitute>,
        "json" => take::<structured::JsonProcessor>,
        "kv" => take::<structured::KeyValue>,
        "lowercase" => take::<text::Lowercase>,
        "remove" => take::<fields::Remove>,
        "rename" => take::<fields::Rename>,
        "set" => take::<fields::Set>,
        "split" => take::<text::Split>,
        "trim" => take::<text::Trim>,
        "uppercase" => take::<text::Uppercase>,
        "uri_parts" => take::<uri::UriParts>,
        "user_agent" => take::<user_agent::UserAgent>,
        _ => {
            return Err(options
                .node
                .create_unsupported_error(format_args!("the processor [{type_name:.100}]")));
        }
    };
    take_transform(options, compiler)
}

/// What the processors of one pipeline share while it is compiled.
pub(crate) struct Compiler {
    pub pipeline_name: std::sync::Arc<str>,
    pub strictness: Strictness,
    pub pattern_bytes: usize,
    pub removals: Removals,
}

impl Compiler {
    pub fn record_pattern(&mut self, byte_count: usize) -> Result<()> {
        self.pattern_bytes += byte_count;
        if self.pattern_bytes > MAX_COMPILED_BYTES {
            return Err(format_error!(
                LimitExceeded,
                "the compiled patterns of the pipeline exceed the limit of {MAX_COMPILED_BYTES} bytes"
            ));
        }
        Ok(())
    }

    pub fn compile_regex(&mut self, pattern: &str) -> Result<Regex> {
        let regex = Regex::compile_with(pattern, self.strictness)?;
        self.record_pattern(regex.estimate_memory_bytes()).map(|()| regex)
    }

    fn read_regex(&mut self, node: Node) -> Result<Regex> {
        node.locate_error(self.compile_regex(node.read_text()?))
    }
}

/// The options `field` and `ignore_missing`.
pub(crate) struct SourceField {
    pub name: FieldName,
    ignores_missing: bool,
}

impl SourceField {
    pub fn take_from(options: &mut ObjectReader) -> Result<Self> {
        Ok(Self { name: take_name(options, "field")?, ignores_missing: options.take_flag("ignore_missing")? })
    }

    /// `None` if the processor skips the field, which is missing or null.
    pub fn copy_value<'a>(&'a self, document: &mut Document<'a>) -> Result<Option<(Path<'a>, Value<'a>)>> {
        let path = self.name.resolve_path(document)?;
        match document.copy_value(path)? {
            None | Some(Value::Null) if self.ignores_missing => Ok(None),
            None => document.fail_if_whole(|| create_field_error(path, "is missing")).map(|()| None),
            Some(Value::Null) => {
                document.fail_if_whole(|| create_field_error(path, "is null")).map(|()| None)
            }
            Some(value) => Ok(Some((path, value))),
        }
    }

    fn read_text<'a>(&'a self, document: &mut Document<'a>) -> Result<Option<(Path<'a>, &'a str)>> {
        self.copy_value(document)?.map(|(path, value)| Ok((path, require_text(path, &value)?))).transpose()
    }
}

fn require_text<'a>(path: Path, value: &Value<'a>) -> Result<&'a str> {
    if let Value::String(text) = value { Ok(text) } else { Err(create_field_error(path, "is not a string")) }
}

fn take_name(options: &mut ObjectReader, key: &str) -> Result<FieldName> {
    FieldName::read(options.require_node(key)?)
}

fn take_target(options: &mut ObjectReader, default: &FieldName) -> Result<FieldName> {
    Ok(options.take_value("target_field", FieldName::read)?.unwrap_or_else(|| default.clone()))
}

fn take_enabled_flag(options: &mut ObjectReader, key: &str) -> Result<bool> {
    Ok(options.take_value(key, Node::read_boolean)?.unwrap_or(true))
}

/// A `SourceField` and the option `target_field`, which is the source by default.
struct FieldPair {
    source: SourceField,
    target: FieldName,
}

impl FieldPair {
    fn take_from(options: &mut ObjectReader) -> Result<Self> {
        let source = SourceField::take_from(options)?;
        Ok(Self { target: take_target(options, &source.name)?, source })
    }

    fn take_with_default_target(options: &mut ObjectReader, target: &str) -> Result<Self> {
        Ok(Self {
            source: SourceField::take_from(options)?,
            target: take_target(options, &FieldName::from_literal(target))?,
        })
    }

    /// For a processor whose result keeps the text of its source. A new `@timestamp` hides none.
    fn record_overwrite(&self, removals: &mut Removals) {
        let target = self.target.get_literal();
        let ends_source = |target: &str| {
            let parent = self.source.name.get_literal().and_then(|source| source.strip_suffix(target));
            parent.is_some_and(|parent| parent.is_empty() || parent.ends_with('.'))
        };
        if target.is_none_or(|target| !ends_source(target) && target != "@timestamp") {
            removals.record_target(target);
        }
    }

    fn set_target<'a>(&'a self, document: &mut Document<'a>, value: Value<'a>) -> Result<()> {
        let path = self.target.resolve_path(document)?;
        document.overwrite_value(path, value)
    }

    /// Converts the source's value, or each element if it is an array.
    fn convert_elements<'a>(
        &'a self,
        document: &mut Document<'a>,
        convert: impl Fn(&mut Document<'a>, Path, &Value<'a>) -> Result<Value<'a>>,
    ) -> Result<()> {
        let convert_value = |document: &mut Document<'a>, path: Path, value: Value<'a>| match value {
            Value::Array(elements) => elements
                .iter()
                .map(|element| convert(document, path, element))
                .collect::<Result<_>>()
                .map(Value::Array),
            value => convert(document, path, &value),
        };
        let Some((path, value)) = self.source.copy_value(document)? else { return Ok(()) };
        let target = self.target.resolve_path(document)?;
        let spellings = if (target.root, target.keys) == (path.root, path.keys) {
            document.list_spellings(path)?
        } else {
            Vec::new()
        };
        if spellings.is_empty() {
            let value = convert_value(document, path, value)?;
            return document.overwrite_value(target, value);
        }
        // Only the spelling that other processors read decides the outcome, and its failure skips no other.
        let (main_spelling, mut result) = (document.select_spelling(path)?.spelling, Ok(()));
        for path in spellings {
            if let Some(value) = document.copy_value(path)?.filter(|value| *value != Value::Null) {
                match convert_value(document, path, value) {
                    Ok(value) => document.set_value(path, value)?,
                    Err(error) if !is_catchable(&error) => return Err(error),
                    Err(error) if path.spelling == main_spelling => result = Err(error),
                    Err(_) => {}
                }
            }
        }
        result
    }
}
