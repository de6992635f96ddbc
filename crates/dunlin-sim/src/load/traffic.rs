//! The bulks and searches of an incident, in the proportions of `dunlin-bench surge`.

use std::collections::BTreeMap;

use dunlin_catalog::AutoCreate;
use dunlin_core::Result;
use dunlin_protocol::WriteCondition;
use dunlin_router::{BulkWrite, ItemAction, TargetName, WriteItem};
use dunlin_searcher::{SearchCall, SearchOptions};
use serde_json::{Value, json};

use crate::executor::Executor;
use crate::process::START_WALL_TIME;
use crate::workload::create_target;

const HOT_RANKS: [usize; 5] = [3, 10, 30, 100, 300];
const HOT_SEARCH_SHARE: f64 = 0.8;
const HOT_LINE_FACTOR: f64 = 5.0;
const WORDS: [&str; 6] = ["completed", "completed", "retrying", "timeout", "refused", "declined"];

/// The state of the incident at one time.
pub struct Traffic<'a> {
    pub executor: &'a Executor,
    pub service_count: usize,
    /// 0 at normal load, and 1 on the plateau.
    pub intensity: f64,
    /// Added to `HOT_RANKS`.
    pub hot_rank_offset: usize,
    /// Subtracted from the timestamps of new lines.
    pub line_age_millis: i64,
    pub has_multi_day_searches: bool,
    pub has_client_ids: bool,
}

pub fn format_index_name(service: usize) -> String {
    // The multiplier is a prime, so names are distinct, and a wildcard covers services of all sizes.
    format!("logs-{:05}", service * 7_919 % 100_000)
}

pub fn create_search(expression: &str, body: &Value) -> Result<SearchCall> {
    let request = dunlin_dsl::parse_search(body.to_string().as_bytes(), &[], 0)?.request;
    Ok(SearchCall { target: create_target(expression), request, options: SearchOptions::default() })
}

impl Traffic<'_> {
    fn get_wall_millis(&self) -> i64 {
        START_WALL_TIME / 1_000_000 + self.executor.get_time().as_millis() as i64
    }

    /// The sum of 1 / rank over all services, approximately.
    fn get_total_weight(&self) -> f64 {
        (self.service_count as f64 + 1.0).ln()
    }

    pub fn draw_weighted_service(&self) -> usize {
        (self.executor.draw_f64(0.0..self.get_total_weight()).exp() as usize).min(self.service_count) - 1
    }

    fn get_hot_service(&self, rank: usize) -> usize {
        (rank - 1 + self.hot_rank_offset) % self.service_count
    }

    fn draw_writing_service(&self) -> usize {
        let weights = HOT_RANKS.map(|rank| (HOT_LINE_FACTOR - 1.0) * self.intensity / rank as f64);
        let mut position = self.executor.draw_f64(0.0..self.get_total_weight() + weights.iter().sum::<f64>());
        for (rank, weight) in HOT_RANKS.into_iter().zip(weights) {
            if position < weight {
                return self.get_hot_service(rank);
            }
            position -= weight;
        }
        self.draw_weighted_service()
    }

    /// Half of the bulks hold one service.
    pub fn draw_bulk(&self, line_count: usize) -> BulkWrite {
        let only_service = self.executor.draw_bool(0.5).then(|| self.draw_writing_service());
        self.create_bulk((0..line_count).map(|_| only_service.unwrap_or_else(|| self.draw_writing_service())))
    }

    /// One line for each of `services`.
    pub fn create_bulk(&self, services: impl Iterator<Item = usize>) -> BulkWrite {
        let (mut bulk, mut targets, random) = (BulkWrite::default(), BTreeMap::new(), self.executor);
        for service in services {
            let target = *targets.entry(service).or_insert_with(|| {
                bulk.targets
                    .push(TargetName { name: format_index_name(service), auto_create: AutoCreate::Index });
                bulk.targets.len() - 1
            });
            let source = format!(
                r#"{{"@timestamp":{},"host":"host-{}","trace_id":"{:016x}{:016x}","span_id":"{:016x}","duration":{},"user":{},"message":"request {} {}","pod":"{service:0300}"}}"#,
                self.get_wall_millis() - self.line_age_millis,
                random.draw_index(0..64),
                random.draw_u64(),
                random.draw_u64(),
                random.draw_u64(),
                random.draw_index(0..50_000),
                random.draw_index(0..1_000_000),
                random.draw_u64(),
                random.choose_value(WORDS),
            );
            let (action, condition) = (ItemAction::Index, WriteCondition::None);
            let id = (self.has_client_ids && service % 3 == 1).then(|| format!("{:x}", random.draw_u64()));
            bulk.items.push(WriteItem { target, action, condition, id, source: source.into() });
        }
        bulk
    }

    /// `added_share` of the searches are those that the surge adds. Also returns whether the search covers days.
    pub fn draw_search(&self, added_share: f64) -> (Result<SearchCall>, bool) {
        let random = self.executor;
        let service = if random.draw_bool(added_share * HOT_SEARCH_SHARE) {
            self.get_hot_service(random.choose_value(HOT_RANKS))
        } else if random.draw_bool(0.5) {
            self.draw_weighted_service()
        } else {
            random.draw_index(0..self.service_count)
        };
        let (mut expression, minutes) = (format_index_name(service), random.choose_value([5, 15, 60]));
        let is_multi_day = self.has_multi_day_searches && random.draw_bool(0.05);
        let minutes = if is_multi_day { random.choose_value([2, 7, 30]) * 1_440 } else { minutes };
        let range = json!({"range": {"@timestamp": {"gte": self.get_wall_millis() - minutes * 60_000}}});
        let mut filters = vec![range, json!({"match": {"message": random.choose_value(WORDS)}})];
        let (size, aggregations) = match random.draw_index(0..20) {
            0..9 => {
                filters.push(json!({"range": {"duration": {"gt": random.draw_index(0..50_000)}}}));
                let histogram = json!({"field": "@timestamp", "fixed_interval": format!("{minutes}s")});
                (100, json!({"volume": {"date_histogram": histogram}}))
            }
            9..15 => (0, json!({"hosts": {"terms": {"field": "host.keyword"}}})),
            15..18 => (0, json!({})),
            _ => {
                filters[1] = json!({"match": {"trace_id": format!("{:032x}", random.draw_u64())}});
                if random.draw_bool(0.5) {
                    // The wildcard covers 10 to 100 services.
                    let digit_count = (self.service_count.ilog10() as usize).saturating_sub(1);
                    expression.replace_range("logs-".len() + digit_count.., "*");
                }
                (100, json!({}))
            }
        };
        let body = json!({
            "query": {"bool": {"filter": filters}},
            "size": size,
            "aggs": aggregations,
            "track_total_hits": true,
            "sort": [{"@timestamp": "desc"}],
        });
        (create_search(&expression, &body), is_multi_day)
    }
}
