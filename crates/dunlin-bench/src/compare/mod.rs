//! Measures Dunlin's efficiency against OpenSearch and ClickHouse. This crate's README has the method.
//!
//! Invariant: all engines are pinned to the same cores and only one is loaded at a time, in alternation,
//! because only ratios within a run survive a machine whose speed drifts.

mod answer;
mod clickhouse;
mod corpus;
mod drill_down;
mod elasticsearch;
mod engine;
mod esql;
mod measure;
mod report;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::ValueEnum;

use self::corpus::{Corpus, LineSource, QueryShape};
use self::engine::{Engine, EngineKind};
use self::report::EngineResults;
use crate::cores::CoreList;
use crate::local_cluster::LocalOptions;

/// How many distinct queries of each shape the timed runs draw from.
const QUERY_POOL_SIZE: usize = 2_000;
const CHECKED_QUERY_COUNT: usize = 20;

#[derive(clap::Args)]
pub struct CompareOptions {
    /// An NDJSON file of log lines with the fields that docs/benchmarks.md lists.
    #[arg(long, required_unless_present = "drill_down")]
    corpus: Option<PathBuf>,
    /// Measures the surge's drill-down steps on its generated lines, instead of six shapes on a corpus.
    #[arg(long, conflicts_with_all = ["corpus", "shapes", "cold_samples"])]
    drill_down: bool,
    /// Measures ES|QL on the corpus: against the equivalent `_search`, and its extraction against ClickHouse.
    #[arg(long, conflicts_with_all = ["drill_down", "shapes", "cold_samples", "opensearch_prefix"])]
    esql: bool,
    /// With --drill-down or --esql: the steps of each kind in one round.
    #[arg(long, default_value = "32")]
    steps_per_round: std::num::NonZeroUsize,
    /// [default: the whole corpus, or 10000000 with --drill-down]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    line_count: Option<u64>,
    /// OpenSearch's heap, and the memory cache of Dunlin's searcher.
    #[arg(long, default_value_t = 8_192)]
    memory_mb: u32,
    /// A conda environment with the opensearch package.
    #[arg(long)]
    opensearch_prefix: Option<PathBuf>,
    /// A Python interpreter that has the chdb package.
    #[arg(long)]
    chdb_python: Option<PathBuf>,
    /// Another version's `dunlin` executable, to measure in the same rounds.
    #[arg(long)]
    baseline_binary: Option<PathBuf>,
    /// [default: dunlin, dunlin-dev unless with --drill-down or --esql, and every configuration of each other engine whose path is given]
    #[arg(long, value_enum, value_delimiter = ',')]
    engines: Vec<EngineKind>,
    /// [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    shapes: Vec<QueryShape>,
    /// The engines run on this many of --cores. The client and the blob service have the rest.
    #[arg(long, default_value_t = 4)]
    server_core_count: usize,
    /// How many times each measurement alternates between the engines.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..=100))]
    rounds: u64,
    /// The duration of each throughput measurement.
    #[arg(long, default_value_t = 3.0)]
    seconds: f64,
    /// The CPU time that OpenSearch spends on each shape before it is measured, so that its JVM is warm.
    #[arg(long, default_value_t = 90.0)]
    jvm_warmup_cpu_seconds: f64,
    /// Searches per shape on a searcher that has just started with empty caches.
    #[arg(long, default_value_t = 15)]
    cold_samples: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Receives results.json, report.md and the engines' logs.
    #[arg(long, default_value = "target/bench/compare")]
    output_dir: PathBuf,
    #[command(flatten)]
    local: LocalOptions,
}

impl CompareOptions {
    fn list_engine_kinds(&self) -> Vec<EngineKind> {
        let is_selected = |kind: &EngineKind| match kind {
            _ if !self.engines.is_empty() => self.engines.contains(kind),
            EngineKind::Dunlin => true,
            EngineKind::DunlinDev => !self.drill_down && !self.esql,
            EngineKind::DunlinBaseline => self.baseline_binary.is_some(),
            EngineKind::Opensearch => self.opensearch_prefix.is_some(),
            // Its indexes do not serve extraction.
            EngineKind::ClickhouseSearch if self.esql => false,
            EngineKind::Clickhouse | EngineKind::ClickhouseSearch => self.chdb_python.is_some(),
        };
        EngineKind::value_variants().iter().copied().filter(is_selected).collect()
    }

    fn list_shapes(&self) -> Vec<QueryShape> {
        let is_selected = |shape: &QueryShape| self.shapes.is_empty() || self.shapes.contains(shape);
        QueryShape::value_variants().iter().copied().filter(is_selected).collect()
    }
}

/// Returns whether the engines' answers agree.
pub async fn run_compare(options: CompareOptions) -> Result<bool> {
    let mut client_cores = CoreList::resolve_option(options.local.cores.as_ref())?;
    let core_count = client_cores.0.len();
    ensure!(
        (1..core_count).contains(&options.server_core_count),
        "--server-core-count must be from 1 to {}",
        core_count - 1
    );
    let server_cores = CoreList(client_cores.0.split_off(core_count - options.server_core_count));
    client_cores.pin_current_process()?;
    std::fs::create_dir_all(options.output_dir.join("logs"))?;
    let Some(corpus_path) = &options.corpus else {
        return drill_down::compare_drill_downs(&options, &server_cores, &client_cores).await;
    };
    let corpus = Arc::new(Corpus::read_file(corpus_path, options.line_count)?);
    let mut engines: Vec<(Engine, EngineResults)> = Vec::new();
    for kind in options.list_engine_kinds() {
        eprintln!("Starting {kind}");
        let creation = if kind.is_clickhouse() {
            clickhouse::build_table_creation(kind)
        } else {
            elasticsearch::build_index_creation(kind)
        };
        engines.push((
            Engine::start(kind, &creation, &options, &server_cores, &client_cores).await?,
            EngineResults::new(kind),
        ));
    }

    for (engine, _) in &engines {
        measure::warm_ingest(engine, &corpus).await?;
    }
    let get_slice_boundary = |round: u64| corpus.get_chunk_count() * round as usize / options.rounds as usize;
    for chunks in (0..options.rounds).map(|round| get_slice_boundary(round)..get_slice_boundary(round + 1)) {
        for (engine, results) in engines.iter_mut().filter(|_| !chunks.is_empty()) {
            let sample = measure::measure_ingest(engine, &corpus, chunks.clone()).await?;
            eprintln!("Ingest, {}: {:.0} lines per CPU-second", engine.kind, sample.get_rate());
            results.ingest.push(sample);
        }
    }
    let mut disagreements = Vec::new();
    for (engine, results) in &mut engines {
        // OpenSearch keeps the inputs of its last merges until the next flush.
        engine.flush_writes().await?;
        results.stored_bytes = Some(engine.fetch_stored_bytes().await?);
        disagreements.extend(engine.check_line_count(corpus.get_line_count()).await?);
    }

    if options.esql {
        let engines = Vec::from_iter(engines.into_iter().map(|(engine, _)| engine));
        return esql::compare_queries(&options, &corpus, &engines, disagreements).await;
    }
    for shape in options.list_shapes() {
        let queries = corpus.draw_queries(shape, options.seed, QUERY_POOL_SIZE);
        for query in &queries[..CHECKED_QUERY_COUNT] {
            let answers =
                futures::future::try_join_all(engines.iter().map(|(engine, _)| engine.fetch_answer(query)))
                    .await?;
            for ((engine, _), answer) in engines.iter().zip(&answers).skip(1) {
                if let Err(error) = answers[0].check_agreement(answer) {
                    disagreements
                        .push(format!("{} and {} on {query:?}: {error}", engines[0].0.kind, engine.kind));
                }
            }
        }
        for (engine, _) in &engines {
            let searches: Vec<_> = queries.iter().map(|query| engine.build_requests(query)).collect();
            measure::warm_engine(
                engine,
                &searches,
                measure::SEARCH_CONCURRENCY,
                options.jvm_warmup_cpu_seconds,
            )
            .await?;
        }
        for round in 0..options.rounds as usize {
            let first_index = round * QUERY_POOL_SIZE / options.rounds as usize;
            for (engine, results) in &mut engines {
                let shape_results = results.shapes.entry(shape).or_default();
                let sample =
                    measure::measure_searches(engine, &queries, first_index, options.seconds, shape_results)
                        .await?;
                eprintln!("Shape {shape}, {}: {:.1} searches per CPU-second", engine.kind, sample.get_rate());
            }
        }
    }

    if let Some((engine, results)) = engines.iter_mut().find(|(engine, _)| engine.kind == EngineKind::Dunlin)
    {
        let shapes = options.list_shapes().into_iter().filter(|shape| shape.get_cold_target_ms().is_some());
        let queries =
            shapes.flat_map(|shape| corpus.draw_queries(shape, !options.seed, options.cold_samples));
        disagreements
            .extend(measure::measure_cold_searches(engine, &queries.collect::<Vec<_>>(), results).await?);
    }
    let results: Vec<EngineResults> = engines.into_iter().map(|(_, results)| results).collect();
    report::write_report(&options, corpus.get_line_count(), &results, &disagreements)?;
    Ok(disagreements.is_empty())
}
