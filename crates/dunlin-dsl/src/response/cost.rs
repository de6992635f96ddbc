//! Estimates the CPU time of writing a response, which decides on which thread it is written.
//!
//! Patterns are matched with every key of every hit, names and `meta` are repeated in every bucket, and a highlight's
//! query is compiled for every index. So the size of the result alone bounds nothing.

use dunlin_query::SearchResponse;

use crate::aggregation::{AggregationFormat, Layout};
use crate::hit_options::HitOptions;
use crate::search::ParsedSearch;
use crate::source_filter::weigh_patterns;

/// Compiling a query costs as much as writing this many bytes, for each unit of its weight.
const BYTES_PER_QUERY_WEIGHT: usize = 4 << 10;

impl ParsedSearch {
    /// What the options of hits add to the cost of writing `response`, in bytes of plain output.
    pub fn estimate_hit_cost(&self, response: &SearchResponse, source_bytes: usize) -> usize {
        let index_count = response.indexes.len().min(response.rows.len());
        let estimate_cost = |options: &HitOptions, compilation_count: usize| {
            let patterns = options.fields.iter().map(|request| &request.format.field);
            let patterns = patterns.chain(options.highlights.iter().map(|request| &request.pattern));
            let queries = options
                .highlights
                .iter()
                .map(|request| request.query.as_deref().unwrap_or(&self.request.query));
            let query_weight: usize = queries.map(|query| query.estimate_weight()).sum();
            source_bytes * (options.source.estimate_weight() + weigh_patterns(patterns))
                + compilation_count * query_weight * BYTES_PER_QUERY_WEIGHT
        };
        estimate_cost(&self.hit_options, index_count)
            + sum_top_hits_costs(&self.aggregations, &|options| estimate_cost(options, response.rows.len()))
    }
}

fn sum_top_hits_costs(formats: &[AggregationFormat], estimate_cost: &dyn Fn(&HitOptions) -> usize) -> usize {
    let estimate_format = |format: &AggregationFormat| match &format.layout {
        Layout::TopHits(options) => estimate_cost(options),
        _ => sum_top_hits_costs(&format.children, estimate_cost),
    };
    formats.iter().map(estimate_format).sum()
}
