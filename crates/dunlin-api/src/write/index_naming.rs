//! Derives an index name from the name of a service.

use dunlin_core::limits::MAX_INDEX_NAME_BYTES;

/// `name` is lowercased, and any character that an index name or an expression treats specially becomes an underscore.
pub(super) fn format_index_name(prefix: &str, name: &str) -> String {
    let is_special = |character: char| !character.is_alphanumeric() && !matches!(character, '-' | '.');
    // Lowercasing shortens a character to a third at most.
    let name = &name[..name.floor_char_boundary(4 * MAX_INDEX_NAME_BYTES)];
    let prefix = &prefix[..prefix.ceil_char_boundary(MAX_INDEX_NAME_BYTES)];
    let mut name = [prefix, &name.to_lowercase().replace(is_special, "_")].concat();
    name.truncate(name.floor_char_boundary(MAX_INDEX_NAME_BYTES));
    name
}
