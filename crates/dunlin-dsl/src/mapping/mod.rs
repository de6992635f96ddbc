//! Mapping JSON: parsing it to a [`Mapping`](dunlin_schema::Mapping), and describing an index's fields.

mod describe;
mod dynamic_template;
mod field_caps;
mod options;
mod parse;
mod strict_fields;

pub use describe::{IndexFields, write_mapping};
pub use dynamic_template::strip_dynamic_templates;
pub use field_caps::{FieldCapsRequest, FieldCapsWriter, parse_field_caps};
pub use parse::{list_field_aliases, parse_mapping, parse_stored_mapping};
pub use strict_fields::StrictFields;

use dunlin_core::Result;

use crate::json::Node;

/// Removes the type name that mappings had before Elasticsearch 7.
fn unwrap_mapping_type(root: Node<'_>) -> Result<Node<'_>> {
    Ok(match root.read_members()?[..] {
        [("_doc" | "doc" | "_default_", mapping)] => mapping,
        _ => root,
    })
}

fn join_path(parent: &str, name: &str) -> String {
    if parent.is_empty() { name.to_owned() } else { format!("{parent}.{name}") }
}
