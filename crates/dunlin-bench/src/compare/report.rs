//! The measurements of a comparison, and their tables.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Serialize;

use super::CompareOptions;
use super::corpus::QueryShape;
use super::engine::EngineKind;
use crate::latency::LatencyHistogram;
use crate::table::Target::{self, AtLeast, AtMost};
use crate::table::{Figure, format_figures, format_number, format_table};

/// Lines ingested or searches answered in one round.
#[derive(Clone, Copy, Serialize)]
pub struct WorkSample {
    pub count: u64,
    pub cpu_seconds: f64,
    pub wall_seconds: f64,
}

impl WorkSample {
    pub fn get_rate(&self) -> f64 {
        self.count as f64 / self.cpu_seconds
    }
}

#[derive(Serialize)]
pub struct ColdSample {
    pub latency_ms: f64,
    /// Includes the nodes' background requests.
    pub get_count: f64,
    pub bytes_read: f64,
}

#[derive(Default, Serialize)]
pub struct ShapeResults {
    pub latency: LatencyHistogram,
    pub throughput: Vec<WorkSample>,
    pub cold: Vec<ColdSample>,
}

#[derive(Serialize)]
pub struct EngineResults {
    kind: EngineKind,
    pub ingest: Vec<WorkSample>,
    pub stored_bytes: Option<u64>,
    /// All that Dunlin's bucket holds after the warm searches, including garbage that is not yet deleted.
    pub bucket_bytes: Option<f64>,
    pub shapes: BTreeMap<QueryShape, ShapeResults>,
}

impl EngineResults {
    pub fn new(kind: EngineKind) -> Self {
        Self { kind, ingest: Vec::new(), stored_bytes: None, bucket_bytes: None, shapes: BTreeMap::new() }
    }
}

/// The work per CPU-second over all rounds.
pub fn compute_total_rate(samples: &[WorkSample]) -> f64 {
    samples.iter().map(|sample| sample.count as f64).sum::<f64>()
        / samples.iter().map(|sample| sample.cpu_seconds).sum::<f64>()
}

pub fn format_rates(samples: &[WorkSample]) -> String {
    let rates = || samples.iter().map(WorkSample::get_rate);
    let [total, worst, best] =
        [compute_total_rate(samples), rates().fold(f64::MAX, f64::min), rates().fold(0.0, f64::max)]
            .map(format_number);
    format!("{total} ({worst}-{best})")
}

fn compute_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

fn format_measurements(engines: &[EngineResults], shapes: &[QueryShape], line_count: f64) -> String {
    let build_row = |name: String, format_cell: &dyn Fn(&EngineResults) -> String| -> Vec<String> {
        std::iter::once(name).chain(engines.iter().map(format_cell)).collect()
    };
    let mut rows = vec![
        build_row("Total (worst-best round)".to_owned(), &|engine| engine.kind.to_string()),
        build_row("Ingest, lines per CPU-second".to_owned(), &|engine| format_rates(&engine.ingest)),
        build_row("Stored bytes per line".to_owned(), &|engine| {
            format_number(engine.stored_bytes.unwrap_or(0) as f64 / line_count)
        }),
    ];
    for shape in shapes {
        rows.push(build_row(format!("{shape}: searches per CPU-second"), &|engine| {
            format_rates(&engine.shapes[shape].throughput)
        }));
    }
    for shape in shapes {
        rows.push(build_row(format!("{shape}: p50 / p99 ms, 1 in flight"), &|engine| {
            let latency = &engine.shapes[shape].latency;
            let [p50, p99] = [0.5, 0.99]
                .map(|quantile| format_number(latency.get_quantile_ms(quantile).unwrap_or(f64::NAN)));
            format!("{p50} / {p99} (n={})", latency.get_count())
        }));
    }
    format_table(&rows)
}

fn list_target_figures(dunlin: &EngineResults, peers: &[&EngineResults], line_count: f64) -> Vec<Figure> {
    let mut figures = Vec::new();
    let mut search_ratios = Vec::new();
    for (shape, results) in &dunlin.shapes {
        let best_rate =
            peers.iter().map(|peer| compute_total_rate(&peer.shapes[shape].throughput)).reduce(f64::max);
        let ratio = best_rate.map(|best_rate| compute_total_rate(&results.throughput) / best_rate);
        search_ratios.extend(ratio);
        figures.push(Figure::new(format!("Shape {shape}: against the best peer"), ratio, "x", AtLeast(2.0)));
    }
    let geometric_mean =
        (search_ratios.len() == 6).then(|| search_ratios.iter().product::<f64>().powf(1.0 / 6.0));
    let compute_ingest_ratio = |is_clickhouse: bool| {
        let selected = peers.iter().filter(|peer| peer.kind.is_clickhouse() == is_clickhouse);
        let best_rate = selected.map(|peer| compute_total_rate(&peer.ingest)).reduce(f64::max)?;
        Some(compute_total_rate(&dunlin.ingest) / best_rate)
    };
    figures.extend([
        Figure::new("Geometric mean of the six shapes", geometric_mean, "x", AtLeast(5.0)),
        Figure::new("Ingest against ClickHouse", compute_ingest_ratio(true), "x", AtLeast(1.0)),
        Figure::new("Ingest against OpenSearch", compute_ingest_ratio(false), "x", AtLeast(8.0)),
        Figure::new(
            "Stored bytes per line",
            dunlin.stored_bytes.map(|bytes| bytes as f64 / line_count),
            "B",
            AtMost(80.0),
        ),
        Figure::new(
            "Bucket bytes per line, with garbage",
            dunlin.bucket_bytes.map(|bytes| bytes / line_count),
            "B",
            Target::None,
        ),
    ]);
    for (shape, results) in &dunlin.shapes {
        let Some(target_ms) = shape.get_cold_target_ms().filter(|_| !results.cold.is_empty()) else {
            continue;
        };
        let compute_cold_median =
            |get_value: fn(&ColdSample) -> f64| compute_median(results.cold.iter().map(get_value));
        let slowest_ms = results.cold.iter().map(|sample| sample.latency_ms).reduce(f64::max);
        figures.extend([
            Figure::new(
                format!("Cold {shape}: p50"),
                compute_cold_median(|sample| sample.latency_ms),
                "ms",
                AtMost(target_ms),
            ),
            Figure::new(format!("Cold {shape}: slowest"), slowest_ms, "ms", Target::None),
            Figure::new(
                format!("Cold {shape}: median GETs"),
                compute_cold_median(|sample| sample.get_count),
                "",
                Target::None,
            ),
            Figure::new(
                format!("Cold {shape}: median read"),
                compute_cold_median(|sample| sample.bytes_read / 1e6),
                "MB",
                Target::None,
            ),
        ]);
    }
    figures
}

pub fn write_report(
    options: &CompareOptions,
    line_count: u64,
    engines: &[EngineResults],
    disagreements: &[String],
) -> Result<()> {
    let mut text = format_measurements(engines, &options.list_shapes(), line_count as f64);
    let mut targets = BTreeMap::new();
    let peers: Vec<_> = engines.iter().filter(|engine| !engine.kind.is_dunlin()).collect();
    for dunlin in
        engines.iter().filter(|engine| matches!(engine.kind, EngineKind::Dunlin | EngineKind::DunlinDev))
    {
        let figures = list_target_figures(dunlin, &peers, line_count as f64);
        text += &format!("\n## {}\n\n{}", dunlin.kind, format_figures(&figures));
        targets.insert(dunlin.kind.to_string(), figures);
    }
    let document = serde_json::json!({"targets": targets, "engines": engines});
    save_report(options, line_count, &text, document, engines.len(), disagreements)
}

/// Prints `tables` between a title and the verdict, and writes report.md and, from `document`, results.json.
pub fn save_report(
    options: &CompareOptions,
    line_count: u64,
    tables: &str,
    mut document: serde_json::Value,
    engine_count: usize,
    disagreements: &[String],
) -> Result<()> {
    let mut text = format!(
        "# Comparison: {line_count} lines, {} cores, {} rounds\n\n{tables}",
        options.server_core_count, options.rounds
    );
    text += match (disagreements.len(), engine_count) {
        (0, 1) => "\nOnly one engine ran, so no answers were compared.\n",
        (0, _) => "\nThe engines' answers agree.\n",
        _ => "\nThe figures do not count: the answers disagree.\n",
    };
    text.extend(disagreements.iter().take(20).map(|disagreement| format!("- {disagreement}\n")));
    println!("{text}");
    (document["line_count"], document["disagreements"]) = (line_count.into(), disagreements.into());
    std::fs::write(options.output_dir.join("results.json"), serde_json::to_vec(&document)?)?;
    Ok(std::fs::write(options.output_dir.join("report.md"), text)?)
}
