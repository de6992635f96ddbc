//! Rules out most rows of a collapsed search without building their hits.
//!
//! Invariant: a row is ruled out only if a visited row with the same collapse key has a strictly better first sort value.

use super::group::ValueColumn;
use super::rows::Rows;

/// The best rank so far for each code of one row group. A greater rank means a strictly worse first sort value.
pub(super) struct BestRanks<'a> {
    column: ValueColumn<'a>,
    /// By code, with a last element for rows without a value.
    ranks: Vec<f64>,
    unseen_code_count: u32,
    /// No finite element of `ranks` exceeds it.
    max_rank: f64,
}

impl<'a> BestRanks<'a> {
    /// `columns` are those of the collapse field. `None` unless `rows` often share a code.
    pub fn new(columns: &[ValueColumn<'a>], rows: Rows) -> Option<Self> {
        let [column] = columns else { return None };
        let has_missing_rows = column.get_value_index().is_some_and(|index| !index.is_dense());
        (!column.may_be_multi_valued() && column.code_count <= rows.count_rows() / 8).then(|| Self {
            column: column.clone(),
            ranks: vec![f64::INFINITY; column.code_count as usize + 1],
            unseen_code_count: column.code_count + u32::from(has_missing_rows),
            max_rank: f64::NEG_INFINITY,
        })
    }

    /// Whether every code has a row with a better rank than `rank`.
    #[inline]
    pub fn rules_out_rank(&self, rank: f64) -> bool {
        self.unseen_code_count == 0 && rank > self.max_rank
    }

    /// Records `row`, and returns false if it is ruled out.
    #[inline]
    pub fn admit_row(&mut self, row: u32, rank: f64) -> bool {
        let (mut code, rank) = (self.column.code_count, rank.min(f64::MAX));
        self.column.visit_codes(Rows::from_range(row..row + 1), |_, row_code| code = row_code);
        let best_rank = &mut self.ranks[code as usize];
        if rank > *best_rank {
            return false;
        }
        self.unseen_code_count = self.unseen_code_count.saturating_sub((*best_rank == f64::INFINITY).into());
        (*best_rank, self.max_rank) = (rank, rank.max(self.max_rank));
        true
    }
}
