//! The timed loops.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};

use super::corpus::{Corpus, LineSource, Query};
use super::engine::{Deployment, Engine, EngineKind};
use super::report::{ColdSample, EngineResults, ShapeResults, WorkSample};
use super::{clickhouse, elasticsearch};
use crate::clock::{get_time_ms, sleep_ms};
use crate::http::{Method, Request, check_bulk_response};
use crate::latency::LatencyHistogram;
use crate::metrics::sample_store;

const INGEST_CONCURRENCY: usize = 4;
const WARMUP_CHUNK_COUNT: usize = 50;
pub const SEARCH_CONCURRENCY: usize = 16;
const BATCH_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(120);
/// An engine that uses less than this share of one core has no merge running.
const IDLE_CORE_SHARE: f64 = 0.1;
const SETTLE_TIMEOUT_MS: f64 = 1_800_000.0;

/// Counts CPU time from the first request until the engine is idle again, so merges are included.
pub async fn measure_ingest(
    engine: &Engine,
    corpus: &Arc<impl LineSource>,
    chunks: Range<usize>,
) -> Result<WorkSample> {
    let is_clickhouse = engine.kind.is_clickhouse();
    let chunks_per_batch = if is_clickhouse { 5 } else { 1 };
    let send_batch = |first_chunk: usize| {
        let batch = first_chunk..chunks.end.min(first_chunk + chunks_per_batch);
        let (corpus, line_count) = (corpus.clone(), corpus.get_line_range(&batch).count() as u64);
        let build_request = move || {
            let lines = corpus.read_chunks(&batch)?;
            anyhow::Ok(if is_clickhouse {
                clickhouse::build_insert(lines)
            } else {
                elasticsearch::build_bulk(&lines)
            })
        };
        async move {
            let request = tokio::task::spawn_blocking(build_request).await??;
            let send_until_accepted = async {
                loop {
                    let response = engine.client.send_request(&engine.write_address, &request).await?;
                    match response.status {
                        429 => sleep_ms(500).await,
                        200 if is_clickhouse => return Ok(()),
                        _ => return check_bulk_response(&response, line_count),
                    }
                }
            };
            tokio::time::timeout(BATCH_TIMEOUT, send_until_accepted).await?
        }
    };
    let (start_ms, start_cpu_seconds) = (get_time_ms(), engine.read_cpu_seconds()?);
    let batches = futures::stream::iter(chunks.clone().step_by(chunks_per_batch)).map(send_batch);
    batches
        .buffer_unordered(INGEST_CONCURRENCY)
        .try_collect::<()>()
        .await
        .with_context(|| format!("ingest into {}", engine.kind))?;
    let wall_seconds = (get_time_ms() - start_ms) / 1e3;
    engine.flush_writes().await?;
    wait_until_idle(engine).await?;
    let cpu_seconds = engine.read_cpu_seconds()? - start_cpu_seconds;
    Ok(WorkSample { count: corpus.get_line_range(&chunks).count() as u64, cpu_seconds, wall_seconds })
}

async fn wait_until_idle(engine: &Engine) -> Result<()> {
    // Dunlin's next commit, and the merges that follow it, can be 10 s away.
    let required_seconds = if engine.kind.is_dunlin() { 15 } else { 5 };
    let deadline_ms = get_time_ms() + SETTLE_TIMEOUT_MS;
    let mut idle_seconds = 0;
    while idle_seconds < required_seconds {
        ensure!(
            get_time_ms() < deadline_ms,
            "{} is still busy {SETTLE_TIMEOUT_MS} ms after ingest",
            engine.kind
        );
        let cpu_seconds = engine.read_cpu_seconds()?;
        sleep_ms(1_000).await;
        idle_seconds =
            if engine.read_cpu_seconds()? - cpu_seconds < IDLE_CORE_SHARE { idle_seconds + 1 } else { 0 };
    }
    Ok(())
}

/// Sends `searches` cyclically in a closed loop, until `seconds` have passed and `min_count` were sent.
async fn run_closed_loop(
    engine: &Engine,
    searches: &[Vec<Request>],
    concurrency: usize,
    seconds: f64,
    min_count: usize,
) -> Result<LatencyHistogram> {
    let deadline_ms = get_time_ms() + seconds * 1e3;
    let sent_count = Cell::new(0);
    let run_client = |_| async {
        let mut latencies = LatencyHistogram::default();
        while get_time_ms() < deadline_ms || sent_count.get() < min_count {
            let requests = &searches[sent_count.replace(sent_count.get() + 1) % searches.len()];
            let sent_ms = get_time_ms();
            engine.send_search(requests).await?;
            latencies.record_latency(get_time_ms() - sent_ms);
        }
        anyhow::Ok(latencies)
    };
    Ok(LatencyHistogram::merge_all(&try_join_all((0..concurrency).map(run_client)).await?))
}

/// The peers' files are in the page cache after ingest. Dunlin's searcher has to read its own from the
/// store, so it runs every query once.
pub async fn warm_engine(
    engine: &Engine,
    searches: &[Vec<Request>],
    concurrency: usize,
    jvm_cpu_seconds: f64,
) -> Result<()> {
    let min_count = if engine.kind.is_dunlin() { searches.len() } else { 0 };
    // CPU time, because on a busy machine the JVM compiles little in any fixed wall time.
    let warm_cpu_seconds = engine.read_cpu_seconds()?
        + if engine.kind == EngineKind::Opensearch { jvm_cpu_seconds } else { 0.0 };
    loop {
        run_closed_loop(engine, searches, concurrency, 2.0, min_count).await?;
        if engine.read_cpu_seconds()? >= warm_cpu_seconds {
            return Ok(());
        }
    }
}

/// Has OpenSearch's JVM compile the write path, on lines that are then deleted.
pub async fn warm_ingest(engine: &Engine, corpus: &Arc<Corpus>) -> Result<()> {
    if engine.kind == EngineKind::Opensearch {
        measure_ingest(engine, corpus, 0..corpus.get_chunk_count().min(WARMUP_CHUNK_COUNT)).await?;
        for request in
            [Request::new(Method::DELETE, "/logs", ""), elasticsearch::build_index_creation(engine.kind)]
        {
            engine.client.fetch_body(&engine.write_address, &request).await?;
        }
    }
    Ok(())
}

/// Measures latency with one search in flight, and then searches per CPU-second with 16.
pub async fn measure_searches(
    engine: &Engine,
    queries: &[Query],
    first_index: usize,
    seconds: f64,
    results: &mut ShapeResults,
) -> Result<WorkSample> {
    let mut searches: Vec<_> = queries.iter().map(|query| engine.build_requests(query)).collect();
    searches.rotate_left(first_index);
    results.latency.merge_from(&run_closed_loop(engine, &searches, 1, seconds / 3.0, 1).await?);
    let (start_ms, start_cpu_seconds) = (get_time_ms(), engine.read_cpu_seconds()?);
    let count = run_closed_loop(engine, &searches, SEARCH_CONCURRENCY, seconds, SEARCH_CONCURRENCY)
        .await?
        .get_count();
    let cpu_seconds = engine.read_cpu_seconds()? - start_cpu_seconds;
    let sample = WorkSample { count, cpu_seconds, wall_seconds: (get_time_ms() - start_ms) / 1e3 };
    results.throughput.push(sample);
    Ok(sample)
}

/// Sends all of `searches`, and repeats that until `seconds` have passed.
pub async fn measure_whole_passes(
    engine: &Engine,
    searches: &[Vec<Request>],
    concurrency: usize,
    seconds: f64,
) -> Result<WorkSample> {
    let (start_ms, start_cpu_seconds, mut count) = (get_time_ms(), engine.read_cpu_seconds()?, 0);
    while count == 0 || get_time_ms() < start_ms + seconds * 1e3 {
        count += run_closed_loop(engine, searches, concurrency, 0.0, searches.len()).await?.get_count();
    }
    let cpu_seconds = engine.read_cpu_seconds()? - start_cpu_seconds;
    Ok(WorkSample { count, cpu_seconds, wall_seconds: (get_time_ms() - start_ms) / 1e3 })
}

/// Restarts Dunlin's indexer once, without caches, and its searcher before each search, with empty data directories.
/// Returns how the cold answers differ from the warm ones.
pub async fn measure_cold_searches(
    engine: &mut Engine,
    queries: &[Query],
    results: &mut EngineResults,
) -> Result<Vec<String>> {
    let mut warm_answers = Vec::new();
    for query in queries {
        warm_answers.push(engine.fetch_answer(query).await?);
    }
    let Deployment::Dunlin(dunlin) = &mut engine.deployment else { return Ok(Vec::new()) };
    let blob_addresses = [dunlin.cluster.blob_address.clone()];
    results.bucket_bytes =
        sample_store(&engine.client, &blob_addresses).await.map(|store| store.stored_bytes);
    if !queries.is_empty() {
        dunlin.cluster.restart_node(&dunlin.indexer.disable_caches()).await?;
        let count_path = "/logs/_count?q=status:0";
        engine.client.wait_until_ready(&engine.search_address, count_path, 60_000.0, || Ok(())).await?;
    }
    let mut disagreements = Vec::new();
    for (query, warm_answer) in queries.iter().zip(warm_answers) {
        if let Deployment::Dunlin(dunlin) = &mut engine.deployment {
            dunlin.cluster.restart_node(&dunlin.searcher).await?;
        }
        let before = sample_store(&engine.client, &blob_addresses).await.context("no blob statistics")?;
        let sent_ms = get_time_ms();
        let answer = engine.fetch_answer(query).await?;
        let latency_ms = get_time_ms() - sent_ms;
        let after = sample_store(&engine.client, &blob_addresses).await.context("no blob statistics")?;
        let (get_count, bytes_read) =
            (after.get_count - before.get_count, after.bytes_read - before.bytes_read);
        eprintln!("Cold shape {}: {latency_ms:.0} ms, {get_count} GETs, {bytes_read} bytes", query.shape);
        results.shapes.entry(query.shape).or_default().cold.push(ColdSample {
            latency_ms,
            get_count,
            bytes_read,
        });
        if let Err(error) = warm_answer.check_agreement(&answer) {
            disagreements.push(format!("Dunlin warm and cold on {query:?}: {error}"));
        }
    }
    Ok(disagreements)
}
