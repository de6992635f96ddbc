//! Which lines share a trace id.
//!
//! Time is divided into epochs. Each epoch has a width from 3 to 20, and a row of cells of which each service owns
//! a run in proportion to its line rate. A service spreads its lines of the epoch over its cells, in order of time.
//! A trace consists of `width` cells at equal distances, which therefore belong to different services unless one
//! service has over 1 / `width` of all lines. So both directions, from a line to its trace and back, need no table.

use std::ops::Range;

use super::dataset::Service;
use super::lines::{LINES_PER_TRACE, Line, append_hex, hash_pair};

const WIDTHS: Range<u64> = 3..21;
const MIN_EPOCH_MS: f64 = 2_000.0;
/// The slowest service has about this many cells in an epoch, and so at least one after rounding.
const MIN_CELLS_PER_SERVICE: f64 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Trace {
    /// That of the `TracePlan`, or of the only service of the trace.
    seed: u64,
    number: u64,
}

impl Trace {
    pub fn append_id(self, output: &mut String) {
        append_hex(output, hash_pair(self.seed ^ 1, self.number), 16);
        append_hex(output, hash_pair(self.seed ^ 2, self.number), 16);
    }
}

/// What all services with common traces agree on.
#[derive(Clone, Copy)]
pub struct TracePlan {
    seed: u64,
    /// Epoch 0 starts here.
    origin_ms: f64,
    /// Before and after the origin.
    epoch_ms: [f64; 2],
    cells_per_epoch: u64,
}

impl TracePlan {
    /// `line_rates` are the total lines per second before and after `origin_ms`. The slowest service has `min_share`
    /// of them.
    pub fn new(seed: u64, origin_ms: i64, line_rates: [f64; 2], min_share: f64) -> Self {
        let get_ms_per_cell = |line_rate: f64| 1e3 * LINES_PER_TRACE as f64 / line_rate;
        let cell_count =
            (MIN_EPOCH_MS / get_ms_per_cell(line_rates[1])).max(MIN_CELLS_PER_SERVICE / min_share);
        Self {
            seed,
            origin_ms: origin_ms as f64,
            epoch_ms: line_rates.map(|line_rate| cell_count * get_ms_per_cell(line_rate)),
            cells_per_epoch: cell_count as u64,
        }
    }
}

/// One service's part of a `TracePlan`.
#[derive(Clone)]
pub struct TraceShare {
    pub plan: TracePlan,
    /// The services' ranges are disjoint, and cover 0 to 1.
    pub cumulative_share: Range<f64>,
}

impl TraceShare {
    /// The number of traces in `epoch`, and the service's cells.
    fn get_cells(&self, epoch: i32) -> (u64, Range<u64>) {
        let width = WIDTHS.start + hash_pair(self.plan.seed, epoch as u64) % (WIDTHS.end - WIDTHS.start);
        let trace_count = (self.plan.cells_per_epoch / width).max(1);
        let get_cell = |share: f64| (share * (trace_count * width) as f64 + 0.5) as u64;
        (trace_count, get_cell(self.cumulative_share.start)..get_cell(self.cumulative_share.end))
    }

    /// The epoch and the cell of a line. They never decrease with `emission_time_ms`.
    fn find_cell(&self, emission_time_ms: f64) -> (i32, u64) {
        let offset_ms = emission_time_ms - self.plan.origin_ms;
        let position = offset_ms / self.plan.epoch_ms[usize::from(offset_ms >= 0.0)];
        let epoch = position.floor();
        let (_, cells) = self.get_cells(epoch as i32);
        (epoch as i32, cells.start + ((position - epoch) * (cells.end - cells.start) as f64) as u64)
    }
}

impl Service {
    /// Without a `trace_share`, `line` need not exist.
    pub fn get_trace(&self, line: Line) -> Trace {
        let Some(share) = &self.trace_share else {
            return Trace { seed: self.seed, number: line.number / LINES_PER_TRACE };
        };
        let (epoch, cell) = share.find_cell(self.get_exact_emission_time_ms(line));
        Trace { seed: share.plan.seed, number: (epoch as u64) << 32 | (cell % share.get_cells(epoch).0) }
    }

    /// The numbers of this service's lines of `trace`, as disjoint ranges that are not empty.
    pub fn list_trace_lines(&self, trace: Trace) -> Vec<Range<u64>> {
        let mut ranges = Vec::new();
        match &self.trace_share {
            None if trace.seed == self.seed => {
                let first = trace.number * LINES_PER_TRACE;
                ranges.push(first..self.get_line_count().min(first + LINES_PER_TRACE));
            }
            Some(share) if trace.seed == share.plan.seed => {
                let (epoch, first_cell) = ((trace.number >> 32) as i32, trace.number & u64::from(u32::MAX));
                let (trace_count, cells) = share.get_cells(epoch);
                let count_lines_before = |cell| {
                    self.count_leading_lines(|line| {
                        share.find_cell(self.get_exact_emission_time_ms(line)) < (epoch, cell)
                    })
                };
                let trace_cells = (first_cell..cells.end).step_by(trace_count as usize);
                let own_cells = trace_cells.filter(|cell| cells.contains(cell));
                ranges.extend(own_cells.map(|cell| count_lines_before(cell)..count_lines_before(cell + 1)));
            }
            _ => {}
        }
        ranges.retain(|lines| !lines.is_empty());
        ranges
    }
}
