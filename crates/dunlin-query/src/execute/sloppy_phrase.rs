//! Matches phrases with a slop, which need the positions of their tokens.

use dunlin_core::{HashMap, Result};
use dunlin_json::visit_scalars;
use dunlin_segment::{Bitmap, ColumnInfo, StringColumn};

use super::group::GroupReader;
use crate::phrase::{Phrase, PhrasePositions};

impl GroupReader<'_> {
    /// By row, the positions of `phrase` in those of `rows` whose `strings` may have numbers or booleans between them.
    /// Columns keep no order between types, so the source is read.
    pub(super) fn read_mixed_arrays(
        &mut self,
        phrase: &Phrase,
        (column, strings): (ColumnInfo, &StringColumn),
        rows: &Bitmap,
    ) -> Result<HashMap<u32, PhrasePositions>> {
        let (group, mut array_rows, mut positions_by_row) = (self.group, Vec::new(), HashMap::default());
        let is_other_column = |other: ColumnInfo| other.id != column.id && group.has_column(other.id);
        if !phrase.may_span_values() || !self.segment.find_columns(column.path).any(is_other_column) {
            return Ok(positions_by_row);
        }
        rows.visit_ones(|row| {
            let is_array = strings.get_value_index().get_value_range(row).len() > 1;
            array_rows.extend(is_array.then_some(group.get_first_row() + row));
        });
        for row in array_rows {
            let Some(fetched) = self.record_read(self.segment.fetch_rows(self.chunks, &[row]))? else {
                break;
            };
            let mut positions = PhrasePositions::new(phrase);
            visit_scalars(&fetched[0].source, |path, value| match (path == column.path, value.is_string) {
                (true, true) => phrase.append_positions(value.text, &mut positions),
                (true, false) => positions.skip_value(value.text),
                (false, _) => {}
            })?;
            positions_by_row.insert(row - group.get_first_row(), positions);
        }
        Ok(positions_by_row)
    }

    /// Calls `visit(row, tokens in the row, sloppy frequency)` for each of `rows`, by tokenizing its values.
    pub(super) fn visit_sloppy_frequencies(
        &mut self,
        phrase: &Phrase,
        (column, strings): (ColumnInfo, &StringColumn),
        rows: &Bitmap,
        mut visit: impl FnMut(u32, u32, f32),
    ) -> Result<()> {
        let mut mixed_rows = self.read_mixed_arrays(phrase, (column, strings), rows)?;
        let (mut buffer, mut outcomes) = (Vec::new(), vec![None; strings.get_entry_count() as usize]);
        phrase.call_with_matchers(|matchers| {
            let get_class = strings.get_token_classifier(matchers);
            rows.visit_ones(|row| {
                let mut ordinals = strings
                    .get_value_index()
                    .get_value_range(row)
                    .map(|value_index| strings.get_ordinal(value_index));
                if ordinals.len() > 1 {
                    let positions = mixed_rows.remove(&row).unwrap_or_else(|| {
                        let mut positions = PhrasePositions::new(phrase);
                        ordinals.for_each(|ordinal| {
                            phrase.append_positions(strings.get_entry(ordinal, &mut buffer), &mut positions)
                        });
                        positions
                    });
                    return visit(row, positions.token_count, phrase.measure_row_frequency(&positions));
                }
                let outcome = ordinals.next().and_then(|ordinal| {
                    let measure_entry = || phrase.measure_frequency(strings.get_entry(ordinal, &mut buffer));
                    Some(*outcomes.get_mut(get_class(ordinal) as usize)?.get_or_insert_with(measure_entry))
                });
                let (token_count, frequency) = outcome.unwrap_or_default();
                visit(row, token_count, frequency);
            });
        });
        Ok(())
    }

    /// Finds the rows that have every token, then checks the positions in their text.
    pub(super) fn match_sloppy_phrase(
        &mut self,
        phrase: &Phrase,
        column: ColumnInfo,
        candidates: &Bitmap,
    ) -> Result<Option<Bitmap>> {
        let (mut rows, postings) = (candidates.clone(), self.read_postings(column.id)?);
        phrase.call_with_matchers(|matchers| {
            matchers.chunks(1).try_for_each(|token| {
                if let Some(selection) =
                    self.record_read(self.group.select_phrase(column.id, postings, token))?.flatten()
                {
                    rows = selection.find_rows(&rows);
                }
                Result::<_>::Ok(())
            })
        })?;
        let Some(strings) = self.record_read(self.group.read_strings(column.id))?.flatten() else {
            return Ok(None);
        };
        let mut matched = Bitmap::new_empty(rows.len());
        self.visit_sloppy_frequencies(phrase, (column, &strings), &rows, |row, _, frequency| {
            matched.insert_if(row, frequency > 0.0)
        })?;
        Ok(Some(matched))
    }
}
