//! Rebuilds sources from shapes and columns.
//!
//! A row's values lie in dozens of cache lines, many behind dependent loads. Rows are therefore written in
//! batches: each link of those chains is prefetched for every row and column before the next is read.

use std::ops::Range;

use dunlin_core::limits::MAX_DOCUMENT_BYTES;
use dunlin_core::{Result, Timestamp};
use dunlin_json::escape_string;

use super::{Column, RowGroup};
use crate::document::number_text::write_number;
use crate::kernels::prefetch_elements;
use crate::packed::append_range;
use crate::section::{Section, report_malformed};
use crate::shapes::{Shapes, SlotFormat};

const UNOPENED: u32 = u32::MAX;
/// Compiled shapes are discarded between batches past this many steps.
const MAX_CACHED_STEPS: usize = 4_096;
const SHAPE_CACHE_SIZE: usize = 16;
/// Later columns, which only wide and sparse groups have, are not prefetched.
const MAX_PREFETCHED_COLUMNS: usize = 64;

pub(super) struct SourceGroup<'a, 'b> {
    pub group: RowGroup<'a>,
    pub shapes: Shapes<'a>,
    /// By position among the group's columns.
    pub column_sections: &'b [[Section<'a>; 2]],
}

/// A decoded slot.
struct Step {
    literal: Range<u32>,
    format: SlotFormat,
    /// An index in `SourceWriter::columns`, if the format has a column.
    column: u32,
    /// The number of earlier slots of the shape with the same column.
    occurrence: u32,
}

struct OpenColumn<'a> {
    column: Column<'a>,
    /// While a shape is compiled: its first step, and how many of its slots have used the column.
    occurrences: (usize, u32),
}

/// Its buffers are reused from group to group.
#[derive(Default)]
pub(super) struct SourceWriter<'a> {
    /// By position among the group's columns, an index in `columns` or `UNOPENED`.
    column_indexes: Vec<u32>,
    columns: Vec<OpenColumn<'a>>,
    steps: Vec<Step>,
    /// A direct-mapped cache of compiled shapes, each with its range of `steps`.
    shapes: [Option<(u32, Range<usize>)>; SHAPE_CACHE_SIZE],
    /// The steps of each row of the batch.
    batch_steps: Vec<Range<usize>>,
    buffer: Vec<u8>,
}

impl<'a> SourceWriter<'a> {
    pub fn start_group(&mut self, source: &SourceGroup<'a, '_>) {
        prefetch_elements(source.shapes.literals.as_bytes());
        self.column_indexes.clear();
        self.column_indexes.resize(source.column_sections.len(), UNOPENED);
        self.columns.clear();
        self.columns.reserve(source.column_sections.len().min(MAX_PREFETCHED_COLUMNS));
        self.discard_shapes();
    }

    fn discard_shapes(&mut self) {
        self.steps.clear();
        self.shapes = Default::default();
        self.columns.iter_mut().for_each(|column| column.occurrences = (0, 0));
    }

    fn compile_shape(&mut self, source: &SourceGroup<'a, '_>, shape: u32) -> Result<Range<usize>> {
        let (shapes, first_step) = (&source.shapes, self.steps.len());
        self.steps.reserve(shapes.get_element_range(shape).len());
        for slot in shapes.get_element_range(shape).map(|element| shapes.elements.get_u32(element)) {
            let (literal, format) =
                (shapes.literals.offsets.get_range(slot, u32::MAX), shapes.get_format(slot));
            let (mut column, mut occurrence) = (UNOPENED, 0);
            if format.has_column() {
                let position = shapes.columns.get(slot) as usize;
                let index =
                    self.column_indexes.get_mut(position).ok_or_else(|| report_malformed("slot column"))?;
                if *index == UNOPENED {
                    *index = self.columns.len() as u32;
                    let column = source.group.open_column_at(position, source.column_sections[position])?;
                    self.columns.push(OpenColumn { column, occurrences: (0, 0) });
                }
                column = *index;
                let occurrences = &mut self.columns[column as usize].occurrences;
                occurrence = if occurrences.0 == first_step { occurrences.1 } else { 0 };
                *occurrences = (first_step, occurrence + 1);
            }
            self.steps.push(Step { literal, format, column, occurrence });
        }
        Ok(first_step..self.steps.len())
    }

    /// Compiles the shapes of `rows`, which are ascending, and prefetches their values.
    pub fn prepare_batch(&mut self, source: &SourceGroup<'a, '_>, rows: &[u32]) -> Result<()> {
        if self.steps.len() > MAX_CACHED_STEPS {
            self.discard_shapes();
        }
        rows.iter().for_each(|&row| source.shapes.row_shapes.prefetch(row));
        self.batch_steps.clear();
        for &row in rows {
            let shape = source.shapes.row_shapes.get_u32(row);
            let steps = match &self.shapes[shape as usize % SHAPE_CACHE_SIZE] {
                Some((cached_shape, steps)) if *cached_shape == shape => steps.clone(),
                _ => {
                    let steps = self.compile_shape(source, shape)?;
                    self.shapes[shape as usize % SHAPE_CACHE_SIZE] = Some((shape, steps.clone()));
                    steps
                }
            };
            self.batch_steps.push(steps);
        }
        self.prefetch_values(rows);
        Ok(())
    }

    fn prefetch_values(&self, rows: &[u32]) {
        let columns = &self.columns[..self.columns.len().min(MAX_PREFETCHED_COLUMNS)];
        // One bit for each column with a load left to prefetch.
        let mut pending = (0..).zip(columns).fold(0_u64, |pending, (index, open)| {
            pending | u64::from(open.column.get_value_index().is_direct()) << index
        });
        let mut depth = 0;
        while pending != 0 {
            let mut remaining = pending;
            while remaining != 0 {
                let column = &columns[remaining.trailing_zeros() as usize].column;
                let values = rows.iter().map(|&row| column.get_value_index().count_values_before(row));
                let mut has_next = false;
                match column {
                    Column::Numbers(numbers) => values.for_each(|value| numbers.get_keys().prefetch(value)),
                    Column::Strings(strings) => has_next = strings.prefetch_values(values, depth),
                }
                pending ^= u64::from(!has_next) << remaining.trailing_zeros();
                remaining &= remaining - 1;
            }
            depth += 1;
        }
    }

    /// `row` is at `batch_index` in the prepared batch.
    pub fn write_source(
        &mut self,
        source: &SourceGroup<'a, '_>,
        batch_index: usize,
        row: u32,
        timestamp: Timestamp,
        output: &mut Vec<u8>,
    ) -> Result<()> {
        let max_length = output.len() + MAX_DOCUMENT_BYTES;
        for step in &self.steps[self.batch_steps[batch_index].clone()] {
            append_range(
                source.shapes.literals.padded_bytes,
                step.literal.start as usize..step.literal.end as usize,
                output,
            );
            if output.len() > max_length {
                return Err(report_malformed("shape: its document exceeds the size limit"));
            }
            let column = self.columns.get(step.column as usize).map(|open| &open.column);
            let get_value =
                |index: &crate::ValueIndex<'_>| index.count_values_before(row).wrapping_add(step.occurrence);
            match (column, step.format) {
                (Some(Column::Strings(strings)), SlotFormat::Verbatim) => {
                    strings.append_entry(strings.get_ordinal(get_value(strings.get_value_index())), output);
                }
                (Some(Column::Strings(strings)), SlotFormat::Escaped(flags)) => {
                    let ordinal = strings.get_ordinal(get_value(strings.get_value_index()));
                    escape_string(strings.get_entry_bytes(ordinal, &mut self.buffer), flags, output);
                }
                (Some(Column::Numbers(numbers)), SlotFormat::Number(style)) => {
                    write_number(numbers.get_number(get_value(numbers.get_value_index())), style, output);
                }
                (_, SlotFormat::Timestamp(style)) => style.write_timestamp(timestamp, output),
                (_, SlotFormat::Irregular | SlotFormat::End) => {}
                _ => return Err(report_malformed("shape: a slot has the wrong type")),
            }
        }
        Ok(())
    }
}
