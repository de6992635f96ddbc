//! Splits validated documents into column values and shapes.
//!
//! A gap is the text between two values. Log lines repeat their gaps, so each gap remembers the ones that
//! followed it, and a correct prediction costs one comparison instead of parsing keys and looking up paths.
//!
//! Invariant: a gap is identified by the container it starts in, its text and the kind of value after it,
//! which together determine that value's path and container.

use dunlin_core::{Error, Result, Timestamp, format_error};
use dunlin_json::{escape_string, scan_string, unescape_string};

use super::InputRow;
use super::group_builder::GroupBuilder;
use crate::document::TIMESTAMP_FIELD;
use crate::document::number_text::{NumberStyle, parse_number};
use crate::document::timestamp_text::TimestampStyle;
use crate::interner::{Interner, are_equal};
use crate::shapes::SlotFormat;
use crate::{Number, ValueType};

/// An index that refers to nothing.
const NONE: u32 = u32::MAX;
/// The container around the document, and the gap before its first byte.
const OUTSIDE: u32 = 0;
/// A gap is interned as its 4-byte start container, the kind of its value and its text.
const GAP_HEADER_BYTES: usize = 5;

#[derive(Clone, Copy, PartialEq)]
enum ValueKind {
    /// The gap includes the opening quote, and the next gap the closing one.
    String,
    Number,
    Boolean,
    End,
}

/// An object or array at a path.
#[derive(Clone, Copy)]
struct Container {
    parent: u32,
    /// `NONE` for the document itself.
    path: u32,
    is_array: bool,
}

#[derive(Clone, Copy)]
struct Gap {
    /// The text, in the bytes of `Shredder::gap_keys`.
    text_start: u32,
    text_length: u32,
    kind: ValueKind,
    is_timestamp: bool,
    /// The path and the container of the value after the gap.
    path: u32,
    container: u32,
    /// The gaps that followed this one most recently.
    successors: [u32; 2],
    /// The most recent slots, with their column and format.
    slots: [(u64, u32); 2],
}

pub(super) struct Shredder {
    group: GroupBuilder,
    container_keys: Interner,
    containers: Vec<Container>,
    gap_keys: Interner,
    gaps: Vec<Gap>,
    timestamp_style: TimestampStyle,
    value_buffer: Vec<u8>,
    buffer: Vec<u8>,
}

#[cold]
fn report_invalid_source() -> Error {
    format_error!(InvalidDocument, "cannot build a segment from a source that is not a valid JSON object")
}

impl Shredder {
    pub fn new(group: GroupBuilder) -> Self {
        let mut shredder = Self {
            group,
            container_keys: Interner::default(),
            containers: Vec::with_capacity(16),
            gap_keys: Interner::create_for_keys(),
            gaps: Vec::with_capacity(32),
            timestamp_style: TimestampStyle::default(),
            value_buffer: Vec::new(),
            buffer: Vec::with_capacity(64),
        };
        shredder.intern_container(Container { parent: NONE, path: NONE, is_array: true });
        shredder.intern_gap(NONE, ValueKind::End, b"", NONE, OUTSIDE);
        shredder
    }

    pub fn into_group(mut self) -> GroupBuilder {
        self.group
            .columns
            .iter_mut()
            .chain([&mut self.group.client_ids])
            .for_each(|column| column.flush_strings());
        self.group
    }

    /// The peak bytes that the distinct fields so far need until the segment is finished.
    #[inline]
    pub fn estimate_field_memory(&self) -> usize {
        self.group.estimate_field_memory() + self.gaps.len() * 192 + self.containers.len() * 64
    }

    /// Rows must be added in their stored order.
    pub fn add_row(&mut self, input: &InputRow<'_>) -> Result<()> {
        let row = self.group.headers.len() as u16;
        self.group.headers.push(input.into());
        self.group.source_bytes += input.source.len() as u64;
        if let Some(client_id) = input.client_id {
            self.group.client_ids.push_string(row, client_id.as_bytes(), 0..client_id.len());
        }
        self.add_values(row, input.timestamp, input.source).ok_or_else(report_invalid_source)?;
        let shape = self.group.shapes.end_shape();
        self.group.shapes.row_shapes.push(shape);
        Ok(())
    }

    #[inline(always)]
    fn add_values(&mut self, row: u16, timestamp: Timestamp, source: &[u8]) -> Option<()> {
        let (mut position, mut gap_id) = (0, OUTSIDE);
        loop {
            gap_id = self.find_next_gap(gap_id, &source[position..])?;
            let Gap { text_length, kind, is_timestamp, path, .. } = self.gaps[gap_id as usize];
            let start = position + text_length as usize;
            let (end, column, format) = 'value: {
                let (number, style, end) = match kind {
                    ValueKind::End => break 'value (start, 0, SlotFormat::End),
                    ValueKind::String => {
                        let (end, has_escapes) = scan_string(source, start).ok()?;
                        let content = &source[start..end];
                        if is_timestamp && let Some(format) = self.find_timestamp_format(timestamp, content) {
                            break 'value (end, 0, format);
                        }
                        let column = self.group.get_or_add_column(path, ValueType::String);
                        if has_escapes {
                            break 'value (end, column, self.add_escaped_string(row, column, content));
                        }
                        self.group.columns[column as usize].push_string(row, source, start..end);
                        break 'value (end, column, SlotFormat::Verbatim);
                    }
                    ValueKind::Boolean => {
                        let value = source[start] == b't';
                        (
                            Number::Boolean(value),
                            NumberStyle::Shortest,
                            (start + 5 - usize::from(value)).min(source.len()),
                        )
                    }
                    ValueKind::Number => parse_number(source, start)?,
                };
                if is_timestamp
                    && let Some(format) = self.find_timestamp_format(timestamp, &source[start..end])
                {
                    break 'value (end, 0, format);
                }
                let column = self.group.get_or_add_column(path, number.get_type());
                self.group.columns[column as usize].push_number(row, number);
                (
                    end,
                    column,
                    if style == NumberStyle::Irregular {
                        SlotFormat::Irregular
                    } else {
                        SlotFormat::Number(style)
                    },
                )
            };
            let slot_key = u64::from(column) << 32 | u64::from(format.to_code());
            let slot = match self.gaps[gap_id as usize].slots {
                [(key, slot), _] if key == slot_key => slot,
                [_, (key, slot)] if key == slot_key => slot,
                _ if format == SlotFormat::Irregular => {
                    self.group.shapes.intern_slot(column, format, &source[position..end])
                }
                [previous, _] => {
                    let slot = self.group.shapes.intern_slot(column, format, &source[position..start]);
                    self.gaps[gap_id as usize].slots = [(slot_key, slot), previous];
                    slot
                }
            };
            self.group.shapes.push_slot(slot);
            if kind == ValueKind::End {
                return Some(());
            }
            position = end;
        }
    }

    #[inline]
    fn find_timestamp_format(&mut self, timestamp: Timestamp, text: &[u8]) -> Option<SlotFormat> {
        self.timestamp_style = self.timestamp_style.find_matching_style(timestamp, text, &mut self.buffer)?;
        Some(SlotFormat::Timestamp(self.timestamp_style))
    }

    #[inline(never)]
    fn add_escaped_string(&mut self, row: u16, column: u32, content: &[u8]) -> SlotFormat {
        self.value_buffer.clear();
        let flags = unescape_string(content, &mut self.value_buffer);
        self.group.columns[column as usize].push_string(row, &self.value_buffer, 0..self.value_buffer.len());
        self.buffer.clear();
        escape_string(&self.value_buffer, flags, &mut self.buffer);
        if self.buffer == content { SlotFormat::Escaped(flags) } else { SlotFormat::Irregular }
    }

    /// The gap at the start of `rest`, which follows the value after gap `previous`.
    #[inline(always)]
    fn find_next_gap(&mut self, previous: u32, rest: &[u8]) -> Option<u32> {
        let successors = self.gaps[previous as usize].successors;
        for successor in successors {
            let Some(gap) = self.gaps.get(successor as usize) else { break };
            let Some((text, after)) = rest.split_at_checked(gap.text_length as usize) else { continue };
            let has_expected_value = match gap.kind {
                ValueKind::String => true,
                ValueKind::Number => matches!(after, [b'0'..=b'9' | b'-', ..]),
                ValueKind::Boolean => matches!(after, [b't' | b'f', ..]),
                ValueKind::End => after.is_empty(),
            };
            if has_expected_value
                && are_equal(text, &self.gap_keys.strings.bytes[gap.text_start as usize..][..text.len()])
            {
                return Some(successor);
            }
        }
        let gap = self.parse_gap(previous, rest)?;
        self.gaps[previous as usize].successors = [gap, successors[0]];
        Some(gap)
    }

    #[inline(never)]
    fn parse_gap(&mut self, previous: u32, rest: &[u8]) -> Option<u32> {
        let Gap { container: start_container, kind: previous_kind, .. } = self.gaps[previous as usize];
        let mut container = start_container;
        let mut position = usize::from(previous_kind == ValueKind::String);
        // The path of the latest key, until its value starts.
        let mut key_path = None;
        let (kind, path) = loop {
            let current = *self.containers.get(container as usize)?;
            let value_path = key_path.or(current.is_array.then_some(current.path));
            let Some(&byte) = rest.get(position) else { break (ValueKind::End, NONE) };
            position += 1;
            match byte {
                b'"' if value_path.is_none() => {
                    let (end, _) = scan_string(rest, position).ok()?;
                    key_path = Some(self.intern_key_path(current.path, &rest[position..end]));
                    position = end + 1;
                }
                b'"' => break (ValueKind::String, value_path?),
                b'0'..=b'9' | b'-' | b't' | b'f' => {
                    position -= 1;
                    break (
                        if byte.is_ascii_alphabetic() { ValueKind::Boolean } else { ValueKind::Number },
                        value_path?,
                    );
                }
                b'{' | b'[' => {
                    container = self.intern_container(Container {
                        parent: container,
                        path: value_path?,
                        is_array: byte == b'[',
                    });
                    key_path = None;
                }
                b'}' | b']' => container = current.parent,
                b'n' => key_path = None,
                // Commas, colons, whitespace and the rest of `null`.
                _ => {}
            }
        };
        let is_valid = if kind == ValueKind::End { container == OUTSIDE } else { path != NONE };
        is_valid.then(|| self.intern_gap(start_container, kind, &rest[..position], path, container))
    }

    fn intern_key_path(&mut self, parent_path: u32, key: &[u8]) -> u32 {
        self.buffer.clear();
        if parent_path != NONE {
            self.buffer.extend_from_slice(self.group.get_path(parent_path));
            self.buffer.push(b'.');
        }
        unescape_string(key, &mut self.buffer);
        self.group.intern_path(&self.buffer)
    }

    fn intern_container(&mut self, container: Container) -> u32 {
        let key = [container.parent, container.path, container.is_array.into()].map(u32::to_le_bytes);
        let id = self.container_keys.intern(key.as_flattened());
        if id as usize == self.containers.len() {
            self.containers.push(container);
        }
        id
    }

    fn intern_gap(
        &mut self,
        start_container: u32,
        kind: ValueKind,
        text: &[u8],
        path: u32,
        container: u32,
    ) -> u32 {
        self.buffer.clear();
        self.buffer.extend(start_container.to_le_bytes());
        self.buffer.push(kind as u8);
        self.buffer.extend_from_slice(text);
        let id = self.gap_keys.intern(&self.buffer);
        if id as usize == self.gaps.len() {
            self.gaps.push(Gap {
                text_start: (self.gap_keys.strings.get_range(id).start + GAP_HEADER_BYTES) as u32,
                text_length: text.len() as u32,
                kind,
                is_timestamp: path != NONE && self.group.get_path(path) == TIMESTAMP_FIELD.as_bytes(),
                path,
                container,
                successors: [NONE; 2],
                slots: [(u64::MAX, NONE); 2],
            });
        }
        id
    }
}
