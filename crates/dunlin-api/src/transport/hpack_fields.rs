//! Counts the fields of an HTTP/2 header block without decoding them. See RFC 7541, sections 5 and 6.

const CONTINUATION_BIT: u8 = 0x80;
const MAX_SHIFT: u32 = 28;

#[derive(Default)]
pub(super) struct FieldCounter {
    /// Includes changes of the table's size.
    pub field_count: usize,
    /// The strings of the current field that have not begun.
    string_count: u8,
    /// While an integer continues: whether it is a string's length, and the position of its next bits.
    integer: Option<(bool, u32)>,
    /// Of the current string.
    remaining_length: u64,
}

impl FieldCounter {
    /// `bytes` may begin and end anywhere in the block.
    pub fn count_fields(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            let low_bits = byte & !CONTINUATION_BIT;
            if let Some((is_length, shift)) = self.integer {
                self.remaining_length += u64::from(if is_length { low_bits } else { 0 }) << shift;
                self.integer = (byte != low_bits).then_some((is_length, MAX_SHIFT.min(shift + 7)));
            } else if self.remaining_length > 0 {
                self.remaining_length -= 1;
            } else if self.string_count > 0 {
                (self.string_count, self.remaining_length) = (self.string_count - 1, low_bits.into());
                self.integer = (low_bits == 0x7f).then_some((true, 0));
            } else {
                let (index_mask, is_literal) = match byte {
                    0x80.. => (0x7f, false),
                    0x40.. => (0x3f, true),
                    0x20.. => (0x1f, false),
                    _ => (0x0f, true),
                };
                self.field_count += 1;
                self.string_count = if is_literal { 1 + u8::from(byte & index_mask == 0) } else { 0 };
                self.integer = (byte & index_mask == index_mask).then_some((false, 0));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_each_representation_once() {
        let long_value = [&[0x0f, 0x10, 0xff, 0x81, 0x01][..], &[0x82; 127 + 129]].concat();
        let fields: [&[u8]; 7] = [
            &[0x3f, 0xe1, 0x1f],
            &[0x82],
            &[0xff, 0x00],
            &[0x40, 0x01, 0x82, 0x02, 0x82, 0x82],
            &[0x7f, 0x00, 0x81, 0x82],
            &long_value,
            &[0x10, 0x00, 0x00],
        ];
        let mut counter = FieldCounter::default();
        for (index, field) in fields.into_iter().enumerate() {
            counter.count_fields(field);
            assert_eq!(
                (counter.field_count, counter.string_count, counter.remaining_length),
                (index + 1, 0, 0)
            );
        }
    }
}
