//! A [`Scan`] compiled against one schema.

use dunlin_core::Result;

use super::Compiler;
use super::field::ValueField;
use crate::table::Scan;

/// A request with a scan, and where each field of that scan is stored.
#[derive(Clone, Debug)]
pub(crate) struct ScanPlan<Request> {
    pub request: Request,
    pub fields: Vec<ValueField>,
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
