//! The sequence of passes of a breadth-first search. See [`super::nested_terms`].
//!
//! A level whose keys exceed the memory limit is selected in one pass per hash partition of its keys.
//!
//! Invariant: a key has all its rows in one partition, so each key of the result is among the first of its partition.

use dunlin_core::Result;

use super::SearchRequest;
use crate::SearchResult;
use crate::partial::is_memory_error;

const PARTITION_GROWTH_FACTOR: u32 = 4;
/// Each partition reads every row, so this bounds the cost of a search.
const MAX_PARTITION_COUNT: u32 = 64;

pub struct TermsPasses {
    /// Has the selections of the levels before `level`.
    request: SearchRequest,
    level: usize,
    /// The number of levels that are selected before the final pass.
    selected_level_count: usize,
    partition_count: u32,
    /// One for each finished partition of `level`.
    selections: Vec<SearchResult>,
}

impl TermsPasses {
    /// `request` has at least one `terms` aggregation.
    pub fn new(request: &SearchRequest) -> Self {
        let level_count = request.count_terms_levels();
        Self {
            request: request.clone(),
            level: 0,
            selected_level_count: level_count.saturating_sub(1).max(1),
            partition_count: 1,
            selections: Vec::new(),
        }
    }

    pub fn create_next_request(&self) -> SearchRequest {
        if self.level == self.selected_level_count {
            return self.request.clone();
        }
        let partition =
            (self.partition_count > 1).then_some((self.selections.len() as u32, self.partition_count));
        self.request.create_selection_request(self.level, partition)
    }

    /// Takes the `outcome` of [`Self::create_next_request`]. Returns `None` if another pass is needed.
    pub fn record_outcome(&mut self, outcome: Result<SearchResult>) -> Result<Option<SearchResult>> {
        let is_final = self.level == self.selected_level_count;
        match outcome {
            Ok(result) if is_final => return Ok(Some(result)),
            Ok(result) => {
                self.selections.push(result);
                if self.selections.len() == self.partition_count as usize {
                    self.request.apply_selection(self.level, &std::mem::take(&mut self.selections));
                    (self.level, self.partition_count) = (self.level + 1, 1);
                }
            }
            Err(error) if !is_memory_error(&error) || !self.request.can_partition_level(self.level) => {
                return Err(error);
            }
            Err(_) if is_final => self.selected_level_count += 1,
            Err(error) if self.partition_count == MAX_PARTITION_COUNT => return Err(error),
            Err(_) => {
                self.partition_count *= PARTITION_GROWTH_FACTOR;
                self.selections.clear();
            }
        }
        Ok(None)
    }
}
