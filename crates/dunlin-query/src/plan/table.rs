//! A [`Scan`] compiled against one schema.

use dunlin_core::Result;

use super::Compiler;
use super::field::{Source, ValueField};
use crate::table::description::resolve_field;
use crate::table::equivalence::{RowEquivalence, SharedPart};
use crate::table::field::ValueReader;
use crate::table::{AggregateFunction, Scan, TableAggregation, TableOutput};

/// A request with a scan, and where each field of that scan is stored.
#[derive(Clone, Debug)]
pub(crate) struct ScanPlan<Request> {
    pub request: Request,
    /// A field has no parts if no row has a value in it.
    pub fields: Vec<ValueField>,
    /// Parallel to `fields`.
    pub readers: Vec<ValueReader>,
    /// The result depends on the order of the values in a cell.
    pub reads_value_order: bool,
}

impl ScanPlan<TableAggregation> {
    /// The index of the field by which rows are stored.
    pub fn find_time_field(&self) -> Option<usize> {
        let mut fields = self.request.scan.fields.iter().zip(&self.fields);
        fields.position(|(input, values)| {
            input.data_type.is_date() && matches!(values.parts[..], [(Source::Timestamp, _)])
        })
    }

    /// A guess, from whether each source `has_many_values`.
    pub fn has_few_row_classes(&self, has_many_values: impl Fn(&Source) -> bool) -> bool {
        self.find_row_equivalence().is_some_and(|equivalence| {
            let fields = self.fields.iter().zip(equivalence.shared_parts);
            let mut parts =
                fields.filter(|field| field.1 == SharedPart::Value).flat_map(|field| &field.0.parts);
            !parts.any(|(source, _)| has_many_values(source))
        })
    }

    pub fn find_row_equivalence(&self) -> Option<RowEquivalence<'_>> {
        RowEquivalence::new(
            &self.request,
            self.find_time_field().map(|index| self.request.scan.fields[index].slot),
        )
    }
}

impl Compiler<'_> {
    /// `scan` is that of `request`.
    pub(super) fn compile_scan<Request: Clone>(
        &mut self,
        request: &Request,
        scan: &Scan,
    ) -> Result<Box<ScanPlan<Request>>> {
        for pattern in scan.list_patterns() {
            self.account_automaton(pattern.compile_program()?)?;
        }
        let resolve_input = |input: &crate::table::InputField| {
            let field = resolve_field(&mut self.resolver, &input.name, input.data_type);
            (ValueField { parts: field.parts }, ValueReader::new(input, field.description.data_type))
        };
        let (fields, readers) = scan.fields.iter().map(resolve_input).collect();
        let reads_value_order = scan.reads_value_order();
        Ok(Box::new(ScanPlan { request: request.clone(), fields, readers, reads_value_order }))
    }

    pub(super) fn compile_table(
        &mut self,
        table: &TableAggregation,
    ) -> Result<Box<ScanPlan<TableAggregation>>> {
        let mut plan = self.compile_scan(table, &table.scan)?;
        if let TableOutput::Groups { grouping, .. } = &table.output {
            let mut functions = grouping.aggregates.iter().map(|aggregate| aggregate.function);
            plan.reads_value_order |=
                functions.any(|function| matches!(function, AggregateFunction::First { .. }));
        }
        Ok(plan)
    }
}
