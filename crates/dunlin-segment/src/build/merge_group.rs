//! Makes one output group of a merge, from one whole input group or from rows of several.

use std::collections::BTreeMap;
use std::ops::Range;

use dunlin_core::{Result, SequenceNumber};

use super::group_builder::{EncodedColumn, EncodedGroup, GroupBuilder, RowHeader};
use super::{ColumnPaths, MergeInput};
use crate::column::RowSelection;
use crate::filter::FILTER_UNIT_BYTES;
use crate::footer::{SYSTEM_SECTION_COUNT, SectionLocation, SystemSection};
use crate::interner::StringList;
use crate::read::Column;
use crate::section::report_malformed;
use crate::shapes::SlotFormat;
use crate::{Bitmap, Number, RowGroup, ValueType};

const UNMAPPED: u32 = u32::MAX;
const OMITTED: u32 = u32::MAX - 1;

/// Consecutive rows of one input group that are consecutive in the output.
pub(super) struct GroupRun {
    pub input: usize,
    pub group: usize,
    pub rows: Range<u32>,
}

impl GroupRun {
    pub fn open_group<'a>(&self, inputs: &[MergeInput<'a>]) -> RowGroup<'a> {
        inputs[self.input].reader.get_group(self.group, inputs[self.input].source)
    }
}

pub(super) fn copy_group(group: &RowGroup<'_>) -> Result<EncodedGroup> {
    let mut sections = Vec::new();
    let mut byte_count = 0;
    let mut copy_section = |location: SectionLocation| -> Result<Range<usize>> {
        sections.push(group.read_section(location)?.as_bytes());
        byte_count += location.length as usize;
        Ok(byte_count - location.length as usize..byte_count)
    };
    let mut system_sections: [Range<usize>; SYSTEM_SECTION_COUNT] = Default::default();
    for (range, &location) in system_sections.iter_mut().zip(&group.entry.system_sections) {
        *range = copy_section(location)?;
    }
    let (mut paths, mut columns) = (StringList::default(), Vec::new());
    for (path, location) in (0..).zip(group.get_column_locations()) {
        let info = group.reader.get_column_info(location.column);
        paths.bytes.extend_from_slice(info.path.as_bytes());
        paths.end_string();
        let [main, variables, postings] = location.sections;
        let sections = [copy_section(main)?, copy_section(variables)?, copy_section(postings)?];
        columns.push(EncodedColumn {
            path,
            value_type: info.value_type,
            has_only_dates: info.has_only_dates,
            has_only_short_numbers: info.has_only_short_numbers,
            sections,
            part_sketch: group.compute_part_sketch(path as usize)?,
        });
    }
    if !columns.is_sorted_by(|left, right| {
        (paths.get(left.path), left.value_type) < (paths.get(right.path), right.value_type)
    }) {
        return Err(report_malformed("column order"));
    }
    let filter = group.read_filter()?;
    if !filter.len().is_multiple_of(FILTER_UNIT_BYTES) {
        return Err(report_malformed("identifier filter"));
    }
    let sequences = group.read_sequences()?;
    let decode_sequence = |key| match sequences.decode_key(key) {
        Number::Integer(sequence) => SequenceNumber(sequence as u64),
        _ => SequenceNumber::default(),
    };
    Ok(EncodedGroup {
        statistics: group.get_statistics(),
        min_sequence: decode_sequence(0),
        max_sequence: decode_sequence(sequences.get_max_key()),
        bytes: sections.concat(),
        system_sections,
        paths,
        columns,
        filter,
        minute_counts: group.get_minute_count_bytes().to_vec(),
    })
}

/// Collects the rows of `runs`, in that order.
pub(super) fn regroup_rows(inputs: &[MergeInput<'_>], runs: &[GroupRun]) -> Result<GroupBuilder> {
    let mut source_indexes = BTreeMap::new();
    let mut sources: Vec<(RowGroup<'_>, RowSelection)> = Vec::new();
    let mut row_count = 0;
    for run in runs {
        let index = *source_indexes.entry((run.input, run.group)).or_insert_with(|| {
            let group = run.open_group(inputs);
            let (rows, contiguous_rows) =
                (Bitmap::new_empty(group.get_row_count()), Some(run.rows.start..run.rows.start));
            sources.push((
                group,
                RowSelection { output_rows: vec![0; rows.len() as usize], rows, contiguous_rows },
            ));
            sources.len() - 1
        });
        let selection = &mut sources[index].1;
        selection.contiguous_rows = selection
            .contiguous_rows
            .take()
            .filter(|rows| rows.end == run.rows.start)
            .map(|rows| rows.start..run.rows.end);
        for row in run.rows.clone() {
            selection.rows.insert(row);
            selection.output_rows[row as usize] = row_count as u16;
            row_count += 1;
        }
    }

    let mut builder = GroupBuilder::new(row_count);
    builder.headers.resize(row_count, RowHeader::default());
    for (group, selection) in &sources {
        copy_headers(group, selection, &mut builder)?;
        if let Some(client_ids) = group.read_client_ids()? {
            builder.client_ids.copy_strings(&client_ids, selection);
        }
    }
    builder.client_ids.sort_by_row(row_count as u32);
    copy_columns(&sources, None, &mut builder)?;
    Ok(builder)
}

/// Copies the columns and shapes of the selected rows to `builder`, which has their headers. With `paths` it copies only
/// those columns, and of the shapes only the spelling of their numbers and the order of values of several types.
pub(super) fn copy_columns(
    sources: &[(RowGroup<'_>, RowSelection)],
    paths: Option<&ColumnPaths>,
    builder: &mut GroupBuilder,
) -> Result<()> {
    let row_count = builder.headers.len();
    builder.shapes.row_shapes.resize(row_count, 0);
    // Each output column is completed before the next starts, so that its hash table stays in the CPU cache.
    let (mut column_sources, mut column_map) = (Vec::new(), Vec::new());
    for (source_index, (group, selection)) in sources.iter().enumerate() {
        column_map.clear();
        for (position, location) in group.get_column_locations().iter().enumerate() {
            let info = group.reader.get_column_info(location.column);
            if paths.is_some_and(|paths| !paths.contains_path(info.path)) {
                column_map.push(OMITTED);
                continue;
            }
            let path = builder.intern_path(info.path.as_bytes());
            let column = builder.get_or_add_column(path, info.value_type);
            column_sources.push((column, source_index, position));
            let has_slots = paths.is_none()
                || info.value_type != ValueType::String
                || group.reader.find_columns(info.path).count() > 1;
            column_map.push(if has_slots { column } else { OMITTED });
        }
        copy_shapes(group, selection, &column_map, paths.is_none(), builder)?;
    }
    column_sources.sort_unstable();
    for parts in column_sources.chunk_by(|left, right| left.0 == right.0) {
        let output = &mut builder.columns[parts[0].0 as usize];
        let columns =
            parts.iter().map(|&(_, source_index, position)| sources[source_index].0.read_column_at(position));
        let columns = columns.collect::<Result<Vec<_>, _>>()?;
        if columns
            .iter()
            .any(|column| matches!(column, Column::Strings(strings) if strings.has_entry_per_value()))
        {
            output.keep_templates();
        }
        for (column, &(_, source_index, _)) in columns.iter().zip(parts) {
            match column {
                Column::Numbers(numbers) => output.copy_numbers(numbers, &sources[source_index].1),
                Column::Strings(strings) => output.copy_strings(strings, &sources[source_index].1),
            }
        }
        output.sort_by_row(row_count as u32);
    }
    Ok(())
}

fn copy_headers(group: &RowGroup<'_>, selection: &RowSelection, builder: &mut GroupBuilder) -> Result<()> {
    let (timestamps, sequences) = (group.read_timestamps()?, group.read_sequences()?);
    let (epochs, versions) =
        (group.read_integers(SystemSection::Epochs)?, group.read_integers(SystemSection::Versions)?);
    selection.rows.visit_ones(|row| {
        builder.headers[usize::from(selection.output_rows[row as usize])] = RowHeader {
            timestamp: timestamps.get_i64(row),
            sequence: sequences.get_i64(row),
            epoch: epochs.get_i64(row),
            version: versions.get_i64(row),
        };
    });
    builder.source_bytes += group.get_statistics().source_bytes * u64::from(selection.rows.count_ones())
        / u64::from(group.get_row_count());
    Ok(())
}

/// `column_map` has the builder's column for each position among the group's columns, or `OMITTED`.
fn copy_shapes(
    group: &RowGroup<'_>,
    selection: &RowSelection,
    column_map: &[u32],
    keeps_plain_literals: bool,
    builder: &mut GroupBuilder,
) -> Result<()> {
    let (source, output) = (group.read_shapes()?, &mut builder.shapes);
    let mut slot_map = vec![UNMAPPED; source.literals.len() as usize];
    let mut shape_map = vec![UNMAPPED; source.get_shape_count() as usize];
    let mut copy_shape = |row: u32| {
        let shape = source.row_shapes.get_u32(row);
        let mapped_shape = shape_map.get_mut(shape as usize)?;
        if *mapped_shape == UNMAPPED {
            for slot in source.get_element_range(shape).map(|element| source.elements.get_u32(element)) {
                let mapped_slot = slot_map.get_mut(slot as usize)?;
                if *mapped_slot == UNMAPPED {
                    let format = source.get_format(slot);
                    let column = if format.has_column() {
                        *column_map.get(source.columns.get(slot) as usize)?
                    } else if keeps_plain_literals {
                        0
                    } else {
                        OMITTED
                    };
                    *mapped_slot = match column {
                        OMITTED => OMITTED,
                        _ if keeps_plain_literals || format == SlotFormat::Irregular => {
                            output.intern_slot(column, format, source.literals.get(slot))
                        }
                        _ => output.intern_slot(column, format, &[]),
                    };
                }
                if *mapped_slot != OMITTED {
                    output.push_slot(*mapped_slot);
                }
            }
            *mapped_shape = output.end_shape();
        }
        output.row_shapes[usize::from(selection.output_rows[row as usize])] = *mapped_shape;
        Some(())
    };
    selection.rows.iter().try_for_each(&mut copy_shape).ok_or_else(|| report_malformed("shape"))
}
