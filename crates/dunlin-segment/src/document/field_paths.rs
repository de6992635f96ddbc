//! Lists the field paths of a document as hashes, for limits and estimates that depend on distinct fields.

use dunlin_json::scan_string;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Calls `visit(hash, length)` for the dotted path of each key in `source`, which is valid JSON. An array directly
/// inside an array counts as a path of length 0, since a build also keeps state for it.
pub fn visit_field_paths(source: &[u8], mut visit: impl FnMut(u64, usize)) {
    // The path of each open container, and whether it is an array.
    let mut containers = SmallVec::<[((u64, usize), bool); 16]>::new();
    let (mut position, mut string, mut key_path) = (0, &source[..0], (0, 0));
    while let Some(&byte) = source.get(position) {
        position += 1;
        match byte {
            b'"' => {
                let Ok((end, _)) = scan_string(source, position) else { return };
                (string, position) = (&source[position..end], end + 1);
            }
            b':' => {
                let ((hash, length), _) = containers.last().copied().unwrap_or_default();
                key_path = (xxh3_64_with_seed(string, hash), length + string.len() + 1);
                visit(key_path.0, key_path.1);
            }
            b'{' | b'[' => {
                let path = match containers.last() {
                    Some(&((hash, length), true)) if byte == b'[' => {
                        let hash = xxh3_64_with_seed(b"\"", hash);
                        visit(hash, 0);
                        (hash, length)
                    }
                    Some(&(path, true)) => path,
                    _ => key_path,
                };
                containers.push((path, byte == b'['));
            }
            b'}' | b']' => drop(containers.pop()),
            _ => {}
        }
    }
}
