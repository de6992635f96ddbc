//! Document shapes: what remains of the source when the values are in columns.
//!
//! A shape is a sequence of slots. A slot is literal source text (punctuation, keys, whitespace, nulls)
//! followed by the row's next value in a column, written in a given format.

use std::ops::Range;

use dunlin_core::Result;

use crate::PackedArray;
use crate::document::number_text::NumberStyle;
use crate::document::timestamp_text::TimestampStyle;
use crate::interner::{INITIAL_BUFFER_BYTES, Interner};
use crate::packed::{Offsets, StringTable};
use crate::section::{Section, SectionWriter};

/// What follows a slot's literal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SlotFormat {
    /// Nothing: the document ends.
    End,
    /// The row's timestamp.
    Timestamp(TimestampStyle),
    /// A value whose text no format reproduces. The literal includes that text, and the value is skipped.
    Irregular,
    /// A string that has no escapes.
    Verbatim,
    /// A string, escaped with these flags.
    Escaped(u8),
    /// A number or a boolean.
    Number(NumberStyle),
}

impl SlotFormat {
    /// The kind is in the low 3 bits and its parameter above them.
    #[inline]
    pub fn to_code(self) -> u32 {
        match self {
            Self::End => 0,
            Self::Timestamp(style) => 1 | style.0 << 3,
            Self::Irregular | Self::Number(NumberStyle::Irregular) => 2,
            Self::Verbatim => 3,
            Self::Escaped(flags) => 4 | u32::from(flags) << 3,
            Self::Number(NumberStyle::Shortest) => 5,
            Self::Number(NumberStyle::FractionDigits(count)) => 6 | u32::from(count) << 3,
        }
    }

    #[inline]
    pub fn from_code(code: u32) -> Self {
        match code & 7 {
            1 => Self::Timestamp(TimestampStyle(code >> 3)),
            2 => Self::Irregular,
            3 => Self::Verbatim,
            4 => Self::Escaped((code >> 3) as u8),
            5 => Self::Number(NumberStyle::Shortest),
            6 => Self::Number(NumberStyle::FractionDigits((code >> 3) as u8)),
            _ => Self::End,
        }
    }

    #[inline]
    pub fn has_column(self) -> bool {
        !matches!(self, Self::End | Self::Timestamp(_))
    }
}

pub(crate) struct ShapesBuilder {
    /// A slot is interned as its 4-byte column, its 4-byte format and its literal.
    slots: Interner,
    /// Little-endian slot ids.
    shapes: Interner,
    slot_buffer: Vec<u8>,
    shape_buffer: Vec<u8>,
    pub row_shapes: Vec<u32>,
}

impl ShapesBuilder {
    pub fn new(row_count: usize) -> Self {
        Self {
            slots: Interner::create_for_keys(),
            shapes: Interner::default(),
            slot_buffer: Vec::with_capacity(INITIAL_BUFFER_BYTES),
            shape_buffer: Vec::with_capacity(INITIAL_BUFFER_BYTES),
            row_shapes: Vec::with_capacity(row_count),
        }
    }

    /// `column` is an index in the group builder, or 0 if the format has no column.
    pub fn intern_slot(&mut self, column: u32, format: SlotFormat, literal: &[u8]) -> u32 {
        self.slot_buffer.clear();
        self.slot_buffer.extend(column.to_le_bytes());
        self.slot_buffer.extend(format.to_code().to_le_bytes());
        self.slot_buffer.extend_from_slice(literal);
        self.slots.intern(&self.slot_buffer)
    }

    #[inline(always)]
    pub fn push_slot(&mut self, slot: u32) {
        self.shape_buffer.extend_from_slice(&slot.to_le_bytes());
    }

    /// Returns the id of the shape made of the slots pushed since the previous call.
    #[inline]
    pub fn end_shape(&mut self) -> u32 {
        let shape = self.shapes.intern(&self.shape_buffer);
        self.shape_buffer.clear();
        shape
    }

    /// `column_positions` maps the builder's column indexes to positions in the stored group.
    pub fn encode(&self, column_positions: &[u32], output: &mut SectionWriter) {
        let slots = self.slots.strings.iter();
        let read_field = |slot: &[u8], index: usize| u32::from_le_bytes(slot.as_chunks().0[index]);
        output.write_string_table(slots.clone().map(|slot| &slot[8..]));
        let get_position =
            |slot: &[u8]| column_positions.get(read_field(slot, 0) as usize).map_or(0, |&position| position);
        output.write_array(column_positions.len(), slots.clone().map(get_position));
        let formats = slots.map(|slot| read_field(slot, 1));
        output.write_array(formats.clone().max().unwrap_or(0) as usize, formats);
        self.shapes.strings.write_id_sequences(0..self.shapes.len(), self.slots.len(), |slot| slot, output);
        output.write_values(
            u64::from(self.shapes.len() - 1),
            self.row_shapes.iter().map(|&shape| shape.into()),
        );
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Shapes<'a> {
    pub literals: StringTable<'a>,
    /// By slot: a position among the group's columns.
    pub columns: PackedArray<'a>,
    formats: PackedArray<'a>,
    shape_offsets: Offsets<'a>,
    /// The slot ids of all shapes.
    pub elements: PackedArray<'a>,
    pub row_shapes: PackedArray<'a>,
}

impl<'a> Shapes<'a> {
    pub fn read(section: Section<'a>, row_count: u32) -> Result<Self> {
        let mut reader = section.open_reader()?;
        Ok(Self {
            literals: reader.read_string_table()?,
            columns: reader.read_array()?,
            formats: reader.read_array()?,
            shape_offsets: reader.read_offsets()?,
            elements: reader.read_array()?,
            row_shapes: reader.read_values(row_count)?,
        })
    }

    /// The text of the number of a [`SlotFormat::Irregular`] slot. It ends the literal, after punctuation or whitespace.
    pub fn get_irregular_number(&self, slot: u32) -> &'a [u8] {
        self.literals.get(slot).rsplit(|byte| b":,[ \t\r\n".contains(byte)).next().unwrap_or_default()
    }

    pub fn get_shape_count(&self) -> u32 {
        self.shape_offsets.get_range_count()
    }

    #[inline]
    pub fn get_element_range(&self, shape: u32) -> Range<u32> {
        self.shape_offsets.get_range(shape, self.elements.len())
    }

    #[inline]
    pub fn get_format(&self, slot: u32) -> SlotFormat {
        SlotFormat::from_code(self.formats.get_u32(slot))
    }
}
