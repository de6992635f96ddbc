//! `pretty`. Only whitespace changes, so that numbers and repeated keys in `_source` stay as they were sent.

use dunlin_core::MemoryReservation;

/// At the nesting limit, indentation expands a chunk to about 1 MiB.
const CHUNK_BYTES: usize = 4 << 10;
/// A shorter output is indented even if the memory budget is exhausted.
const MAX_UNRESERVED_BYTES: usize = 1 << 20;

/// Indents `json`, which continues the text that `printer` has read, and grows `memory` to cover the input and the output.
/// `None` if the budget refuses that. The caller then sends the rest of the response without indentation, since a write or
/// a started response cannot be refused.
pub(super) fn indent_json(
    printer: &mut jsonxf::Formatter,
    json: &[u8],
    memory: &MemoryReservation,
) -> Option<Vec<u8>> {
    let (mut output, initial_bytes) = (Vec::new(), memory.get_byte_count());
    for chunk in json.chunks(CHUNK_BYTES) {
        printer.format_buf(chunk, &mut output).ok()?;
        if output.len() > MAX_UNRESERVED_BYTES && memory.grow_to(json.len() + output.len()).is_err() {
            memory.force_resize(initial_bytes);
            return None;
        }
    }
    Some(output)
}
