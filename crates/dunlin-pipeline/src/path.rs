//! Dotted field names. A number selects an array's element.

use dunlin_core::Result;
use dunlin_json::Node;

use crate::document::Document;
use crate::template::Template;

const UNSUPPORTED_METADATA: [&str; 5] =
    ["_routing", "_version", "_version_type", "_if_seq_no", "_if_primary_term"];

/// The three objects of a document.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Root {
    Source,
    Metadata,
    Ingest,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Path<'a> {
    pub root: Root,
    /// Dotted, below `root`.
    pub keys: &'a str,
    /// What errors quote. It is text of the pipeline, whereas `keys` may come from the document.
    pub label: &'a str,
    /// Selects one of the field's spellings. See `Document::list_spellings`.
    pub spelling: Option<usize>,
}

impl<'a> Path<'a> {
    pub fn parse(name: &'a str) -> Self {
        let (root, keys) = match name {
            _ if !name.starts_with('_') => (Root::Source, name),
            "_index" | "_id" => (Root::Metadata, name),
            _ if let Some(keys) = name.strip_prefix("_ingest.") => (Root::Ingest, keys),
            _ => (Root::Source, name.strip_prefix("_source.").unwrap_or(name)),
        };
        Self { root, keys, label: name, spelling: None }
    }

    /// For a name in a log line, which must not choose the line's index or id.
    pub fn from_extracted_name(keys: &'a str) -> Self {
        Self { root: Root::Source, keys, label: "(an extracted name)", spelling: None }
    }

    /// `str::split` is several times slower on such short texts.
    pub fn list_keys(self) -> impl Iterator<Item = &'a str> {
        let mut rest = Some(self.keys);
        std::iter::from_fn(move || {
            let keys = rest?;
            let length = keys.bytes().position(|byte| byte == b'.').unwrap_or(keys.len());
            rest = keys.get(length + 1..);
            Some(&keys[..length])
        })
    }
}

/// The name of a field in a processor's options.
#[derive(Clone, Debug)]
pub(crate) struct FieldName(Template);

impl FieldName {
    pub fn read(node: Node) -> Result<Self> {
        match node.read_text()? {
            "" => Err(node.create_invalid_error("a field name cannot be empty")),
            name if UNSUPPORTED_METADATA.contains(&name) => {
                Err(node.create_unsupported_error(format_args!("the field [{name}]")))
            }
            _ => Template::read(node).map(Self),
        }
    }

    pub fn from_literal(name: &str) -> Self {
        Self(Template::from_literal(name))
    }

    pub fn get_literal(&self) -> Option<&str> {
        self.0.get_literal()
    }

    pub fn get_template(&self) -> &Template {
        &self.0
    }

    pub fn resolve_path<'a>(&'a self, document: &mut Document<'a>) -> Result<Path<'a>> {
        Ok(Path { label: self.0.get_source(), ..Path::parse(self.0.render_text(document)?) })
    }
}
