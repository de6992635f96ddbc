//! The mergeable result of a [`TableAggregation`].

use std::cmp::Reverse;

use dunlin_core::{Result, check_step};
use serde::{Deserialize, Serialize};

use super::batch::Batch;
use super::grouping::{Groups, measure_values};
use super::stages::compare_sort_values;
use super::{SortColumn, Stage, TableAggregation, TableOutput};
use crate::{AggregationResult, Hit, Value};

/// Only the member for the aggregation's [`TableOutput`] is filled.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PartialTable {
    groups: Groups,
    /// In the order of the sort. A stored row appears once for each row that it expanded to.
    top_rows: Vec<Hit>,
}

fn get_tie_key(hit: &Hit) -> impl Ord + use<> {
    Reverse((hit.timestamp, hit.get_doc_value()))
}

impl PartialTable {
    pub fn get_heap_size(&self) -> usize {
        let value_bytes: usize = self.top_rows.iter().map(|hit| measure_values(&hit.sort_values)).sum();
        size_of::<Self>() + self.groups.get_heap_size() + size_of_val(&self.top_rows[..]) + value_bytes
    }

    /// `create_hit` takes a row of `batch`, on which `stages` of the scan have yet to run.
    pub fn add_batch(
        &mut self,
        output: &TableOutput,
        mut batch: Batch,
        stages: &[&Stage],
        create_hit: impl Fn(u32) -> Hit,
    ) -> Result<()> {
        match output {
            TableOutput::Groups { grouping, .. } => {
                batch.run_stages(stages.iter().copied())?;
                self.groups.add_batch(grouping, &mut batch)
            }
            TableOutput::TopRows { sort, limit } => {
                batch.track_origins();
                batch.run_stages(stages.iter().copied())?;
                let origins = batch.list_origins();
                let get_row_key = |row: u32| get_tie_key(&create_hit(origins[row as usize]));
                for row in batch.sort_rows(sort, *limit as usize, |left, right| {
                    get_row_key(left).cmp(&get_row_key(right))
                })? {
                    let read_value = |key: &SortColumn| {
                        batch.get_column(key.slot).get_cell(row).get_sort_value(key.order).clone()
                    };
                    let sort_values = Vec::from_iter(sort.iter().map(read_value));
                    check_step(measure_values(&sort_values))?;
                    self.top_rows.push(Hit { sort_values, ..create_hit(origins[row as usize]) });
                }
                self.truncate_rows(sort, *limit);
                Ok(())
            }
        }
    }

    fn truncate_rows(&mut self, sort: &[SortColumn], limit: u32) {
        self.top_rows.sort_by(|left, right| {
            let get_values =
                |index| [left, right].map(|hit| hit.sort_values.get(index).unwrap_or(&Value::Missing)).into();
            compare_sort_values(sort, get_values).then_with(|| get_tie_key(left).cmp(&get_tie_key(right)))
        });
        self.top_rows.truncate(limit as usize);
    }

    /// An interrupted step leaves `self` invalid.
    pub fn merge_table(&mut self, table: &TableAggregation, other: &Self) {
        match &table.output {
            TableOutput::Groups { grouping, .. } => drop(self.groups.merge_groups(grouping, &other.groups)),
            TableOutput::TopRows { sort, limit } => {
                self.top_rows.extend_from_slice(&other.top_rows);
                self.truncate_rows(sort, *limit);
            }
        }
    }

    pub fn finalize_table(&self, table: &TableAggregation) -> Result<AggregationResult> {
        if let TableOutput::Groups { grouping, final_stages, slots } = &table.output {
            let mut batch = self.groups.create_batch(grouping)?;
            batch.run_stages(final_stages)?;
            return batch.create_table(slots).map(AggregationResult::Table);
        }
        let mut hits =
            Vec::from_iter(self.top_rows.iter().map(|hit| Hit { sort_values: Vec::new(), ..*hit }));
        hits.sort_by_key(get_tie_key);
        hits.dedup();
        Ok(AggregationResult::TopHits { total: self.top_rows.len() as u64, max_score: None, hits })
    }
}
