//! Evaluates a leaf on each stored value of each row. Deletions verify their hits with it, and tests compare searches with it.
//!
//! Invariant: it reads no filter, postings, template, sort order, statistic or in-memory index.

use dunlin_core::{Result, check_step};
use dunlin_segment::{Bitmap, ColumnInfo, ValueType};

use super::group::GroupReader;
use super::leaf::match_converted;
use crate::phrase::{Phrase, PhrasePositions};
use crate::plan::node::{Leaf, ValueRanges};
use crate::{Hit, SearchPlan};

impl GroupReader<'_> {
    /// Those of `candidates` that have a value at `path` which matches `leaf`.
    pub(super) fn scan_path(&mut self, leaf: &Leaf, path: &str, candidates: &Bitmap) -> Result<Bitmap> {
        let mut matches = Bitmap::new_empty(candidates.len());
        for column in self.find_columns(path, leaf.get_conversion()) {
            let rows = match leaf {
                Leaf::Phrase(_) if column.value_type != ValueType::String => None,
                Leaf::Phrase(phrase) => self.scan_phrase(phrase, column, candidates)?,
                _ => (self.read_value_column(column, leaf.get_conversion())?)
                    .map(|values| match_converted(leaf, values, candidates)),
            };
            rows.iter().for_each(|rows| matches.union_with(rows));
        }
        Ok(matches)
    }

    fn scan_phrase(
        &mut self,
        phrase: &Phrase,
        column: ColumnInfo,
        candidates: &Bitmap,
    ) -> Result<Option<Bitmap>> {
        let Some(strings) = self.read_text(column.id)? else { return Ok(None) };
        let mut mixed_rows = self.read_mixed_arrays(phrase, (column, &strings), candidates)?;
        let (mut matches, mut buffer) = (candidates.clone(), Vec::new());
        let mut entry_outcomes = vec![None; strings.get_entry_count() as usize];
        matches.retain(|row| {
            let mut ordinals = strings
                .get_value_index()
                .get_value_range(row)
                .map(|value_index| strings.get_ordinal(value_index));
            if phrase.slop == 0 {
                return ordinals.any(|ordinal| {
                    let test_entry = || {
                        let text = strings.get_entry(ordinal, &mut buffer);
                        [phrase]
                            .into_iter()
                            .chain(phrase.unsplit.as_deref())
                            .any(|phrase| phrase.has_occurrence(text))
                    };
                    entry_outcomes
                        .get_mut(ordinal as usize)
                        .is_some_and(|outcome| *outcome.get_or_insert_with(test_entry))
                });
            }
            let positions = mixed_rows.remove(&row).unwrap_or_else(|| {
                let mut positions = PhrasePositions::new(phrase);
                ordinals.for_each(|ordinal| {
                    phrase.append_positions(strings.get_entry(ordinal, &mut buffer), &mut positions)
                });
                positions
            });
            phrase.measure_row_frequency(&positions) > 0.0
        });
        check_step(candidates.len() as usize).map(|()| Some(matches))
    }

    /// Those of `candidates` whose timestamp is in `values`.
    pub(super) fn scan_timestamps(&mut self, values: &ValueRanges, candidates: &Bitmap) -> Result<Bitmap> {
        let (mut matches, time_ranges) = (candidates.clone(), Vec::from_iter(values.list_time_ranges()));
        if let Some(timestamps) = self.read_timestamps()? {
            matches.retain(|row| time_ranges.iter().any(|range| range.contains(timestamps.get_i64(row))));
        }
        Ok(matches)
    }

    /// Those of `candidates` whose `_id` is in the sorted `ids`. While chunks are missing, all of them.
    pub(super) fn scan_ids(&mut self, ids: &[String], candidates: &Bitmap) -> Result<Bitmap> {
        let (mut matches, mut rows, first_row) = (candidates.clone(), Vec::new(), self.group.get_first_row());
        candidates.visit_ones(|row| rows.push(first_row + row));
        let metadata = self.record_read(self.segment.fetch_metadata(self.chunks, &rows))?;
        for (row, metadata) in rows.into_iter().zip(metadata.into_iter().flatten()) {
            if ids.binary_search(&metadata.id.encode(self.context.index_uuid)).is_err() {
                matches.remove(row - first_row);
            }
        }
        Ok(matches)
    }
}

impl SearchPlan {
    /// Whether the row of each of `hits` matches the query when it is scanned. It means nothing if `reader` misses a chunk.
    pub(super) fn verify_hits(&self, reader: &mut GroupReader, hits: &[Hit]) -> Result<bool> {
        reader.scans_rows = true;
        let (segment, mut hit_rows) = (reader.segment, Vec::from_iter(hits.iter().map(|hit| hit.row)));
        hit_rows.sort_unstable();
        let mut are_matches = hits.iter().all(|hit| self.time_range.contains(hit.timestamp));
        for rows in hit_rows
            .chunk_by(|left, right| segment.find_group_of_row(*left) == segment.find_group_of_row(*right))
        {
            let Some(index) = segment.find_group_of_row(rows[0]) else { return Ok(false) };
            reader.group = segment.get_group(index, reader.chunks);
            let mut candidates = Bitmap::new_empty(reader.group.get_row_count());
            rows.iter().for_each(|row| candidates.insert(row - reader.group.get_first_row()));
            are_matches &= reader.filter_rows(&self.root, &candidates)? == candidates;
        }
        Ok(are_matches)
    }
}

#[cfg(test)]
mod tests {
    use dunlin_core::{Epoch, RequestLimits, SegmentId, SequenceNumber, TimeRange};
    use dunlin_schema::Mapping;
    use dunlin_segment::{InputRow, build_segment};

    use crate::matcher::TermMatcher;
    use crate::plan::field::{KEYWORD, Source};
    use crate::plan::node::{FieldSelector, Leaf, Node, SelectedFields};
    use crate::*;

    #[test]
    fn deletion_keeps_rows_that_a_faulty_prefilter_misses() {
        let (mapping, limits) = (Mapping::default(), RequestLimits::create_unlimited());
        let rows =
            (0..).zip([r#"{"state":"refused"}"#, r#"{"state":"open"}"#]).map(|(sequence, source)| InputRow {
                timestamp: 0,
                sequence: SequenceNumber(sequence),
                epoch: Epoch(1),
                version: 1,
                client_id: None,
                source: source.as_bytes(),
            });
        let built = build_segment(SegmentId::default(), &mapping, rows).unwrap();
        let context = SegmentContext {
            summary: &built.summary,
            index_name: "logs",
            index_uuid: Default::default(),
            deletes: None,
            hit_mode: HitMode::Collect,
            time_range: TimeRange::ALL,
            read_strategy: ReadStrategy::default(),
            limits: &limits,
            indexes: None,
            matching_rows: None,
        };
        let list_hit_rows = |is_deletion| {
            let matcher = TermMatcher::from_wildcard("*refused*", false).unwrap().with_substring("absent");
            let (name, node) = ("state".to_owned(), Leaf::Pattern(KEYWORD, matcher).into());
            let fields = SelectedFields::One { source: Source::Columns(name.clone()), name, node };
            let excluded =
                Node::Fields { selectors: vec![FieldSelector { boost: 1.0, fields }], tie_breaker: 0.0 };
            let request = SearchRequest { is_deletion, ..SearchRequest::default() };
            let mut plan = SearchPlan::compile(&request, &mapping).unwrap();
            plan.root = Node::All(1.0).subtract_node(excluded);
            let result = plan.search_segment(&context, &built.open_reader().unwrap(), &built.bytes).unwrap();
            Vec::from_iter(result.hits.hits.iter().map(|hit| hit.row))
        };
        assert_eq!([list_hit_rows(false), list_hit_rows(true)], [vec![0, 1], vec![1]]);
    }
}
