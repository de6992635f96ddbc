//! Copies the parts of a stored document that patterns select, byte for byte.

use dunlin_core::{Result, check_job_cancellation, is_job_cancelled, matches_wildcard};

use crate::{DocumentCursor, JsonWriter};

/// Appends what the patterns keep of `source`. Empty `includes` include everything, and a pattern also selects everything
/// below a path that it matches. Filtering the result again changes nothing.
#[inline]
pub fn write_filtered_source(
    output: &mut Vec<u8>,
    source: &[u8],
    includes: &[String],
    excludes: &[String],
) -> Result<()> {
    if includes.is_empty() && excludes.is_empty() {
        output.extend_from_slice(source);
        return Ok(());
    }
    let mut copier = SourceCopier {
        includes,
        excludes,
        cursor: DocumentCursor::new(source)?,
        writer: JsonWriter { output },
        path: String::with_capacity(64),
    };
    copier.cursor.peek_byte();
    copier.copy_object(includes.is_empty(), true);
    check_job_cancellation()
}

/// The pattern up to its first `*`.
fn get_literal_prefix(pattern: &str) -> &[u8] {
    pattern.as_bytes().split(|&byte| byte == b'*').next().unwrap_or_default()
}

/// Whether a pattern matches `path`, or one of the paths above it that end at or after `start`.
fn selects_path(patterns: &[String], path: &str, start: usize) -> bool {
    patterns.iter().filter(|pattern| path.as_bytes().starts_with(get_literal_prefix(pattern))).any(
        |pattern| {
            let mut ends =
                (start..=path.len()).filter(|&end| path.as_bytes().get(end).is_none_or(|&byte| byte == b'.'));
            ends.any(|end| matches_wildcard(pattern, &path[..end]))
        },
    )
}

fn may_select_below(patterns: &[String], path: &str) -> bool {
    patterns.iter().any(|pattern| {
        let prefix = get_literal_prefix(pattern);
        prefix.strip_prefix(path.as_bytes()).is_some_and(|rest| rest.starts_with(b"."))
            || (prefix.len() < pattern.len() && path.as_bytes().starts_with(prefix))
    })
}

/// Its recursion is bounded by the depth limit of stored documents.
struct SourceCopier<'a> {
    includes: &'a [String],
    excludes: &'a [String],
    cursor: DocumentCursor<'a>,
    writer: JsonWriter<'a>,
    path: String,
}

impl SourceCopier<'_> {
    /// Each `copy_` function returns whether it kept anything.
    fn copy_object(&mut self, is_included: bool, is_root: bool) -> bool {
        let (parent_length, mut has_members) = (self.path.len(), false);
        self.writer.write_raw("{");
        self.cursor.enter_container();
        while self.cursor.has_next_entry() {
            self.path.truncate(parent_length);
            self.path.extend((!is_root).then_some('.'));
            let key_start = self.path.len();
            self.path.push_str(&self.cursor.read_string());
            if is_job_cancelled() {
                self.cursor.peek_byte();
                self.cursor.read_raw_value();
                continue;
            }
            let is_included = is_included || selects_path(self.includes, &self.path, key_start);
            let is_container = matches!(self.cursor.peek_byte(), b'{' | b'[');
            if !(is_included || (is_container && may_select_below(self.includes, &self.path)))
                || selects_path(self.excludes, &self.path, key_start)
            {
                self.cursor.read_raw_value();
                continue;
            }
            let output_length = self.writer.output.len();
            self.writer.write_key(&self.path[key_start..]);
            if self.copy_value(is_included) || is_included {
                has_members = true;
            } else {
                self.writer.output.truncate(output_length);
            }
        }
        self.path.truncate(parent_length);
        self.writer.write_raw("}");
        has_members
    }

    fn copy_value(&mut self, is_included: bool) -> bool {
        let is_whole = is_included && !may_select_below(self.excludes, &self.path);
        match self.cursor.peek_byte() {
            b'{' if !is_whole => self.copy_object(is_included, false),
            b'[' if !is_whole => self.copy_array(is_included),
            _ => {
                self.writer.write_raw(self.cursor.read_raw_value());
                is_included
            }
        }
    }

    fn copy_array(&mut self, is_included: bool) -> bool {
        let mut has_elements = false;
        self.writer.write_raw("[");
        self.cursor.enter_container();
        while self.cursor.has_next_entry() {
            let output_length = self.writer.output.len();
            self.writer.write_separator();
            if self.copy_value(is_included) {
                has_elements = true;
            } else {
                self.writer.output.truncate(output_length);
            }
        }
        self.writer.write_raw("]");
        has_elements
    }
}
