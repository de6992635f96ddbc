//! Reads a row group into a batch, for a computed filter or a table aggregation.

use dunlin_core::{HashSet, Result, SegmentId, check_step};
use dunlin_segment::{Bitmap, ColumnInfo, NumberColumn, Shortcut, ValueOrder, ValueType};

use super::extraction::{extract_columns, find_plain_strings};
use super::group::{GroupReader, StoredColumn, ValueColumn};
use super::row_classes::RowClassifier;
use super::rows::Rows;
use super::state::CollectContext;
use crate::plan::field::{KEYWORD, Source};
use crate::plan::table::ScanPlan;
use crate::table::batch::{Batch, Codes, Column};
use crate::table::equivalence::{RowEquivalence, SharedPart};
use crate::table::field::ValueReader;
use crate::table::partial::PartialTable;
use crate::table::{
    Cell, ComputedFilter, DataType, Expression, Pattern, Scan, Slot, Stage, TableAggregation, TableOutput,
};
use crate::{Hit, Value};

/// A column with more codes is read in batches of this many rows, whose cells fit in the processor's cache.
const BATCH_ROW_COUNT: usize = 2_048;
/// A scan with more columns keeps those batches even for an extraction, which bounds its memory.
const MAX_UNBATCHED_COLUMN_COUNT: usize = 32;

/// The stored columns of each field of a scan.
type FieldColumns<'a> = Vec<Vec<ValueColumn<'a>>>;

/// For each field whose first path has columns of several types, if the scan reads the order of their values: that order,
/// and the number of the field's columns that are at this path.
type FieldOrders<'a> = Vec<Option<(ValueOrder<'a>, usize)>>;

fn open_fields<'a, 'b: 'a, Request>(
    reader: &mut GroupReader<'b>,
    plan: &'a ScanPlan<Request>,
) -> Result<(FieldColumns<'a>, FieldOrders<'a>)> {
    let (mut field_columns, mut orders) = (Vec::new(), Vec::new());
    for field in &plan.fields {
        let (mut columns, mut order) = (Vec::new(), None);
        reader.read_field(field, &mut columns)?;
        if let Some((source @ Source::Columns(path), _)) =
            field.parts.first().filter(|_| plan.reads_value_order)
        {
            let parts = field.parts.iter().filter(|part| part.0 == *source);
            let column_count = parts.map(|part| reader.find_columns(path, &part.1).count()).sum::<usize>();
            if column_count > 1 {
                order = reader
                    .record_read(reader.group.read_value_order(path))?
                    .map(|order| (order, column_count));
            }
        }
        field_columns.push(columns);
        orders.push(order);
    }
    Ok((field_columns, orders))
}

fn read_column(
    stored: &[ValueColumn],
    order: Option<&(ValueOrder, usize)>,
    reader: ValueReader,
    rows: &[u32],
) -> Result<Column> {
    let mut buffer = Vec::new();
    let mut read_value = |column: &ValueColumn, code| {
        let mut value = Value::Missing;
        if code < column.code_count {
            column.read_value(code, &mut buffer, &mut value);
        }
        reader.read_value(value)
    };
    let mut cells = Vec::new();
    let mut append_cell = |cell: Cell| check_step(cell.estimate_work()).map(|()| cells.push(cell));
    match stored {
        [] => return Ok(Batch::new(rows.len()).create_constant(Cell::NULL)),
        [column] if !column.may_be_multi_valued() => {
            let mut codes = Vec::with_capacity(rows.len());
            column.gather_codes(Rows::List(rows), &mut Vec::new(), &mut codes);
            if column.has_shared_codes() && column.code_count as usize <= 2 * rows.len() {
                let codes = Codes::new(codes, column.code_count as usize + 1);
                return Column::from_codes(codes, |code, _| Ok(read_value(column, code).into()));
            }
            codes.into_iter().try_for_each(|code| append_cell(read_value(column, code).into()))?;
        }
        _ if let Some((order, column_count)) = order => {
            let (mut values, mut codes) = (Vec::new(), vec![Vec::new(); stored.len()]);
            for row in rows.chunks(1) {
                for (column, codes) in stored.iter().zip(&mut codes) {
                    column.visit_codes(Rows::List(row), |_, code| codes.push(code));
                    codes.reverse();
                }
                if codes.iter().filter(|codes| !codes.is_empty()).count() > 1 {
                    for value_type in order.list_value_types(row[0]) {
                        let columns = stored.iter().zip(&mut codes).take(*column_count);
                        for (column, codes) in
                            columns.filter(|(column, _)| column.get_value_type() == value_type)
                        {
                            values.extend(codes.pop().map(|code| read_value(column, code)));
                        }
                    }
                }
                for (column, codes) in stored.iter().zip(&mut codes) {
                    values.extend(codes.drain(..).rev().map(|code| read_value(column, code)));
                }
                append_cell(values.drain(..).collect())?;
            }
        }
        _ => {
            let mut values = Vec::new();
            for row in rows.chunks(1) {
                for column in stored {
                    column.visit_codes(Rows::List(row), |_, code| values.push(read_value(column, code)));
                }
                append_cell(values.drain(..).collect())?;
            }
        }
    }
    Ok(Column::from_cells(cells))
}

/// A stage that [`extract_columns`] runs.
struct StoredExtraction<'a> {
    stage_index: usize,
    pattern: &'a Pattern,
    column: &'a ValueColumn<'a>,
    outputs: &'a [Option<Slot>],
}

/// Those of the stages before any filter that extract from a stored string column.
fn list_stored_extractions<'a>(scan: &'a Scan, columns: &'a FieldColumns) -> Vec<StoredExtraction<'a>> {
    let stages = scan
        .stages
        .iter()
        .take_while(|stage| matches!(stage, Stage::Extract { .. } | Stage::Evaluate { .. }));
    let find_extraction = |(stage_index, stage): (usize, &'a Stage)| {
        let Stage::Extract { input: Expression::Column(slot), pattern, outputs } = stage else { return None };
        let index =
            scan.fields.iter().position(|field| field.slot == *slot && field.data_type.is_string())?;
        Some(StoredExtraction { stage_index, pattern, column: find_plain_strings(&columns[index])?, outputs })
    };
    let count_columns = |stage: &Stage| {
        if let Stage::Extract { outputs, .. } = stage { outputs.iter().flatten().count() } else { 1 }
    };
    let column_count = scan.fields.len() + scan.stages.iter().map(count_columns).sum::<usize>();
    stages
        .enumerate()
        .filter(|_| column_count <= MAX_UNBATCHED_COLUMN_COUNT)
        .filter_map(find_extraction)
        .collect()
}

/// Calls `visit` with consecutive parts of `rows`, each with its batch and the stages that remain to be run on it.
/// `output_slots` are read after those.
fn visit_batches(
    (scan, output_slots): (&Scan, &[Slot]),
    (columns, orders, readers): (&FieldColumns, &FieldOrders, &[ValueReader]),
    rows: Rows,
    mut visit: impl FnMut(&[u32], Batch, &[&Stage]) -> Result<()>,
) -> Result<()> {
    let extractions = list_stored_extractions(scan, columns);
    let mut stages = Vec::from_iter(&scan.stages);
    extractions.iter().rev().for_each(|extraction| _ = stages.remove(extraction.stage_index));
    let mut fields = Vec::from_iter(scan.fields.iter().zip(columns.iter().zip(orders).zip(readers)));
    if !extractions.is_empty() {
        let slots = HashSet::from_iter(
            stages.iter().flat_map(|stage| stage.list_inputs()).chain(output_slots.iter().copied()),
        );
        fields.retain(|(field, _)| slots.contains(&field.slot));
    }
    // An extraction works once per template and variable of its batch.
    let has_many_codes = extractions.is_empty()
        && columns.iter().flatten().any(|column| column.code_count as usize > BATCH_ROW_COUNT);
    for rows in
        rows.list_rows(&mut Vec::new()).chunks(if has_many_codes { BATCH_ROW_COUNT } else { usize::MAX })
    {
        let mut batch = Batch::new(rows.len());
        for (field, ((stored, order), reader)) in &fields {
            check_step(rows.len())?;
            batch.set_column(field.slot, read_column(stored, order.as_ref(), **reader, rows)?);
        }
        for StoredExtraction { pattern, column, outputs, .. } in &extractions {
            let indexes = Vec::from_iter((0..outputs.len()).filter(|&index| outputs[index].is_some()));
            for (&slot, column) in
                outputs.iter().flatten().zip(extract_columns(pattern, &indexes, column, rows)?)
            {
                batch.set_column(slot, column);
            }
        }
        visit(rows, batch, &stages)?;
    }
    Ok(())
}

/// Whether each row has at most one value in `stored`, of a kind that `data_type` reads.
fn is_regular(stored: &[ValueColumn], data_type: DataType) -> bool {
    let [column] = stored else { return stored.is_empty() };
    !column.may_be_multi_valued() && is_regular_type(column.get_value_type(), data_type)
}

fn is_regular_type(value_type: ValueType, data_type: DataType) -> bool {
    match value_type {
        ValueType::String => data_type.is_string(),
        ValueType::Boolean => data_type == DataType::Boolean,
        ValueType::Float => data_type == DataType::Double,
        ValueType::Integer | ValueType::Unsigned => data_type.is_number(),
    }
}

/// Lets the texts of one template share a code in each column of which `scan` reads only the category.
fn apply_template_codes(scan: &Scan, columns: &mut FieldColumns) {
    let Some(equivalence) = RowEquivalence::from_scan(scan, None) else { return };
    for (stored, part) in columns.iter_mut().zip(equivalence.shared_parts) {
        for column in stored.iter_mut().filter(|_| part == SharedPart::Category) {
            if *column.conversion == KEYWORD && !column.may_be_multi_valued() {
                *column = column.clone().with_template_codes();
            }
        }
    }
}

impl ScanPlan<ComputedFilter> {
    /// Whether the filter matches every row, judged without opening a column. `find_columns` lists those of a path.
    pub(super) fn matches_all_rows<'a, Columns: IntoIterator<Item = ColumnInfo<'a>>>(
        &self,
        find_columns: impl Fn(&str) -> Columns,
        mut has_single_values: impl FnMut(ColumnInfo<'a>) -> bool,
    ) -> bool {
        let mut fields = self.request.scan.fields.iter().zip(&self.fields);
        self.request.regular_outcome == Some(true)
            && fields.all(|(field, values)| {
                let [(Source::Columns(path), conversion)] = &values.parts[..] else { return false };
                let mut columns = find_columns(path)
                    .into_iter()
                    .filter(|column| conversion.accepts_some(column.value_type));
                let (first, second) = (columns.next(), columns.next());
                second.is_none()
                    && first.is_none_or(|column| {
                        is_regular_type(column.value_type, field.data_type) && has_single_values(column)
                    })
            })
    }
}

impl GroupReader<'_> {
    /// While chunks are missing, returns all `candidates`.
    pub fn evaluate_computed_filter(
        &mut self,
        plan: &ScanPlan<ComputedFilter>,
        candidates: &Bitmap,
    ) -> Result<Bitmap> {
        let (ComputedFilter { scan, regular_outcome }, old_miss_count) = (&plan.request, self.miss_count);
        let (mut columns, orders) = open_fields(self, plan)?;
        let are_regular =
            scan.fields.iter().zip(&columns).all(|(field, stored)| is_regular(stored, field.data_type));
        let mut matches = Bitmap::new_empty(candidates.len());
        let outcome = regular_outcome.filter(|_| are_regular && !self.scans_rows);
        Shortcut::RegularColumns.record_use_if(outcome.is_some());
        match outcome {
            _ if self.miss_count > old_miss_count => return Ok(candidates.clone()),
            Some(true) => return Ok(candidates.clone()),
            Some(false) => return Ok(matches),
            None => {}
        }
        if !self.scans_rows {
            apply_template_codes(scan, &mut columns);
        }
        let rows = Rows::Masked { bitmap: candidates, start: 0, end: candidates.len() };
        visit_batches((scan, &[]), (&columns, &orders, &plan.readers), rows, |rows, mut batch, stages| {
            batch.track_origins();
            batch.run_stages(stages.iter().copied())?;
            batch.list_origins().iter().for_each(|&index| matches.insert(rows[index as usize]));
            Ok(())
        })?;
        Ok(matches)
    }
}

/// Holds its own state, since a table aggregation has no parent buckets.
pub(crate) struct TableCollector<'a> {
    plan: &'a ScanPlan<TableAggregation>,
    segment: SegmentId,
    first_row: u32,
    columns: FieldColumns<'a>,
    orders: FieldOrders<'a>,
    /// For [`TableOutput::TopRows`], the timestamps and the sequence numbers.
    hit_columns: Option<(NumberColumn<'a>, NumberColumn<'a>)>,
    classifier: Option<RowClassifier<'a>>,
    pub result: PartialTable,
}

impl<'a> TableCollector<'a> {
    pub fn new(plan: &'a ScanPlan<TableAggregation>, segment: SegmentId) -> Self {
        Self {
            plan,
            segment,
            first_row: 0,
            columns: Vec::new(),
            orders: Vec::new(),
            hit_columns: None,
            classifier: plan.find_row_equivalence().map(RowClassifier::new),
            result: PartialTable::default(),
        }
    }

    pub fn load_group(&mut self, reader: &mut GroupReader<'a>) -> Result<()> {
        self.classifier.take_if(|_| reader.scans_rows);
        (self.first_row, (self.columns, self.orders)) =
            (reader.group.get_first_row(), open_fields(reader, self.plan)?);
        if matches!(self.plan.request.output, TableOutput::TopRows { .. }) {
            self.hit_columns = reader.read_timestamps()?.zip(reader.read_sequences()?);
        }
        Ok(())
    }

    pub fn collect_rows(&mut self, rows: Rows, context: &mut CollectContext) -> Result<()> {
        let (table, old_size) = (&self.plan.request, self.result.get_heap_size());
        let timestamps =
            self.plan.find_time_field().and_then(|index| match &self.columns[index].first()?.stored {
                StoredColumn::Numbers(timestamps) => Some(timestamps),
                _ => None,
            });
        let representatives = match &mut self.classifier {
            Some(classifier) => classifier.select_representatives(&self.columns, timestamps, rows)?,
            None => None,
        };
        Shortcut::RowClasses.record_use_if(representatives.is_some());
        let rows = representatives.as_ref().map_or(rows, |representatives| Rows::List(&representatives.rows));
        let mut batch_end = 0;
        let output_slots = match &table.output {
            TableOutput::Groups { grouping, .. } => Vec::from_iter(grouping.list_inputs()),
            TableOutput::TopRows { sort, .. } => sort.iter().map(|key| key.slot).collect(),
        };
        let fields = (&self.columns, &self.orders, &self.plan.readers[..]);
        visit_batches((&table.scan, &output_slots), fields, rows, |rows, mut batch, stages| {
            batch_end += rows.len();
            if let Some(representatives) = &representatives {
                batch.set_weights(&representatives.weights[batch_end - rows.len()..batch_end]);
            }
            self.result.add_batch(&table.output, batch, stages, |index| {
                let row = rows[index as usize];
                let (timestamp, sequence) =
                    self.hit_columns.as_ref().map_or((0, 0), |(timestamps, sequences)| {
                        (timestamps.get_i64(row), sequences.get_i64(row))
                    });
                Hit {
                    segment: self.segment,
                    row: self.first_row + row,
                    timestamp,
                    sequence: dunlin_core::SequenceNumber(sequence as u64),
                    score: None,
                    sort_values: Vec::new(),
                }
            })
        })?;
        context.account_growth(old_size, self.result.get_heap_size())
    }
}
