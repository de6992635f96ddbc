//! Reads a protobuf message without allocating.

use dunlin_core::{Result, format_error};
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

/// Calls `visit_field` with the tag and the content of each string or nested message, and skips other fields.
pub(super) fn visit_delimited_fields<'a>(
    mut message: &'a [u8],
    mut visit_field: impl FnMut(u32, &'a [u8]) -> Result<()>,
) -> Result<()> {
    let create_error = |error| format_error!(Parsing, "{error}");
    while !message.is_empty() {
        let (tag, wire_type) = decode_key(&mut message).map_err(create_error)?;
        if wire_type != WireType::LengthDelimited {
            skip_field(wire_type, tag, &mut message, DecodeContext::default()).map_err(create_error)?;
            continue;
        }
        let length = decode_varint(&mut message).map_err(create_error)?;
        let content = message.split_off(..length as usize);
        visit_field(
            tag,
            content.ok_or_else(|| format_error!(Parsing, "protobuf field {tag} is truncated"))?,
        )?;
    }
    Ok(())
}
