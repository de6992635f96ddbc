//! Recovers the source text of numbers from the shapes. A column holds only values, so `1.10` and `1.1` are equal in it.

use super::{ColumnId, RowGroup};
use crate::document::number_text::{NumberStyle, write_number};
use crate::shapes::{Shapes, SlotFormat};
use crate::{Number, ReadResult, ValueType};

/// The spellings of one column of numbers in one row group.
pub struct NumberTexts<'a> {
    shapes: Shapes<'a>,
    /// By value index.
    slots: Vec<u32>,
}

impl<'a> RowGroup<'a> {
    /// The ascending columns that have a number with an exponent, a trailing zero or over 15 digits, or a negative zero.
    pub fn list_irregular_number_columns(&self) -> ReadResult<Vec<ColumnId>> {
        let (shapes, locations) = (self.read_shapes()?, self.get_column_locations());
        let mut is_irregular = vec![false; locations.len()];
        for slot in 0..shapes.columns.len() {
            if let SlotFormat::Irregular | SlotFormat::Number(NumberStyle::FractionDigits(_)) =
                shapes.get_format(slot)
                && let Some(flag) = is_irregular.get_mut(shapes.columns.get(slot) as usize)
            {
                *flag = true;
            }
        }
        let columns = locations.iter().zip(is_irregular).filter(|(location, is_irregular)| {
            *is_irregular
                && self.reader.footer.columns[location.column as usize].value_type != ValueType::String
        });
        Ok(columns.map(|(location, _)| ColumnId(location.column)).collect())
    }

    /// `value_count` is that of `column` in this group.
    pub fn read_number_texts(&self, column: ColumnId, value_count: u32) -> ReadResult<NumberTexts<'a>> {
        let (shapes, position) = (self.read_shapes()?, self.find_position(column));
        let is_in_column = |&slot: &u32| {
            Some(shapes.columns.get(slot) as usize) == position && shapes.get_format(slot).has_column()
        };
        // By shape, the range of `slots` that its first row has.
        let (mut slots, mut first_ranges) = (Vec::new(), vec![None; shapes.get_shape_count() as usize]);
        for shape in (0..self.get_row_count()).map(|row| shapes.row_shapes.get_u32(row)) {
            let start = slots.len();
            match first_ranges.get_mut(shape as usize).filter(|_| start < value_count as usize) {
                None => break,
                Some(Some(range)) => slots.extend_from_within(std::ops::Range::clone(range)),
                Some(range) => {
                    let elements = shapes.get_element_range(shape);
                    slots.extend(
                        elements.map(|element| shapes.elements.get_u32(element)).filter(is_in_column),
                    );
                    *range = Some(start..slots.len());
                }
            }
        }
        Ok(NumberTexts { shapes, slots })
    }
}

impl NumberTexts<'_> {
    /// The text of `number`, which is the value at `value_index`. `buffer` is scratch space.
    pub fn get_text<'b>(&self, value_index: u32, number: Number, buffer: &'b mut Vec<u8>) -> &'b str {
        buffer.clear();
        let slot = self.slots.get(value_index as usize).copied().unwrap_or_default();
        if let SlotFormat::Number(style) = self.shapes.get_format(slot) {
            write_number(number, style, buffer);
        } else {
            buffer.extend_from_slice(self.shapes.get_irregular_number(slot));
        }
        str::from_utf8(buffer).unwrap_or_default()
    }
}
