//! A [`Scan`] compiled against one schema.

use dunlin_core::Result;

use super::Compiler;
use super::field::{Source, ValueField};
use crate::table::equivalence::{RowEquivalence, SharedPart};
use crate::table::{Scan, TableAggregation};

/// A request with a scan, and where each field of that scan is stored.
#[derive(Clone, Debug)]
pub(crate) struct ScanPlan<Request> {
    pub request: Request,
    pub fields: Vec<ValueField>,
}

impl ScanPlan<TableAggregation> {
    /// The index of the field by which rows are stored.
    pub fn find_time_field(&self) -> Option<usize> {
        let mut fields = self.request.scan.fields.iter().zip(&self.fields);
        fields.position(|(input, values)| input.data_type.is_date() && values.is_timestamp())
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
        let fields = scan.fields.iter().map(|field| field.resolve_values(&mut self.resolver));
        Ok(Box::new(ScanPlan { request: request.clone(), fields: fields.collect::<Result<_>>()? }))
    }
}
