//! Visits the values of a stored document.

use dunlin_core::{Result, check_job_cancellation, is_job_cancelled};

use crate::DocumentCursor;

/// A string's content, or the JSON text of a number or boolean.
#[derive(Clone, Copy)]
pub struct Scalar<'a> {
    pub text: &'a str,
    pub is_string: bool,
}

/// Calls `visit` with the dotted path of every value that is not `null`, in document order.
pub fn visit_scalars(source: &[u8], mut visit: impl FnMut(&str, Scalar)) -> Result<()> {
    visit_values(source, |path, value, _| value.into_iter().for_each(|value| visit(path, value)))
}

/// As [`visit_scalars`], and also passes `None` for each object. The flag is set for one that a dotted key implies.
pub fn visit_values(source: &[u8], mut visit: impl FnMut(&str, Option<Scalar>, bool)) -> Result<()> {
    visit_value(&mut DocumentCursor::new(source)?, &mut String::with_capacity(64), &mut visit);
    check_job_cancellation()
}

/// `path` has a leading period. The recursion is bounded by the depth limit of stored documents.
fn visit_value(
    cursor: &mut DocumentCursor,
    path: &mut String,
    visit: &mut impl FnMut(&str, Option<Scalar>, bool),
) {
    match cursor.peek_byte() {
        bracket @ (b'{' | b'[') => {
            let parent_length = path.len();
            if bracket == b'{' {
                visit(path.get(1..).unwrap_or_default(), None, false);
            }
            cursor.enter_container();
            while cursor.has_next_entry() {
                if bracket == b'{' {
                    path.push('.');
                    path.push_str(&cursor.read_string());
                    for end in (parent_length + 1..path.len()).filter(|&end| path.as_bytes()[end] == b'.') {
                        visit(&path[1..end], None, true);
                    }
                }
                visit_value(cursor, path, visit);
                path.truncate(parent_length);
            }
        }
        first if first == b'n' || is_job_cancelled() => _ = cursor.read_raw_value(),
        first => {
            let is_string = first == b'"';
            let text = if is_string { cursor.read_string() } else { cursor.read_raw_value().into() };
            visit(path.get(1..).unwrap_or_default(), Some(Scalar { text: &text, is_string }), false);
        }
    }
}
