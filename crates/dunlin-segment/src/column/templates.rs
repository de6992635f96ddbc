//! The template of each value of a text column, as a code.

use super::StringColumn;
use super::strings::Entries;
use crate::PackedArray;

const NO_ENTRY: u32 = u32::MAX;

/// Values with equal codes differ only in their tokens that have a digit.
pub struct TemplateCodes<'a> {
    /// By entry.
    template_ids: PackedArray<'a>,
    /// If values share entries: each value's template id, as 2 bytes.
    value_codes: Option<Vec<[u8; 2]>>,
    /// By code, an entry that has it.
    sample_entries: Vec<u32>,
}

impl TemplateCodes<'_> {
    /// By value index.
    pub fn get_codes(&self) -> PackedArray<'_> {
        match &self.value_codes {
            Some(codes) => PackedArray::new(codes.as_flattened(), codes.len() as u32, 2),
            None => self.template_ids,
        }
    }

    pub fn count_codes(&self) -> u32 {
        self.sample_entries.len() as u32
    }

    /// An entry with the template `code`.
    pub fn get_sample_entry(&self, code: u32) -> u32 {
        self.sample_entries.get(code as usize).copied().filter(|&entry| entry != NO_ENTRY).unwrap_or(0)
    }
}

impl<'a> StringColumn<'a> {
    /// `None` unless the column is text with 1 to 65,536 templates.
    pub fn compute_template_codes(&self) -> Option<TemplateCodes<'a>> {
        let Entries::Text(text) = &self.entries else { return None };
        let template_ids = text.template_ids;
        let last_code = u16::try_from(text.template_offsets.get_range_count().checked_sub(1)?).ok()?;
        let (mut sample_entries, mut entry) = (vec![NO_ENTRY; usize::from(last_code) + 1], 0);
        template_ids.visit_range(0..template_ids.len(), |code| {
            sample_entries[code.min(last_code.into()) as usize] = entry;
            entry += 1;
        });
        let value_codes = self.get_ordinals().map(|ordinals| {
            let read_code = |index| (template_ids.get(self.get_ordinal(index)) as u16).to_le_bytes();
            (0..ordinals.len()).map(read_code).collect()
        });
        Some(TemplateCodes { template_ids, value_codes, sample_entries })
    }
}
