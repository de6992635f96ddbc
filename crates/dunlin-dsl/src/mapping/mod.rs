//! Describes an index's fields.

mod describe;
mod field_caps;

pub use describe::{IndexFields, write_field_declarations, write_mapping};
pub use field_caps::{FieldCapsRequest, FieldCapsWriter, parse_field_caps};
