//! Compares the engines on the drill-down steps of `surge`, over an hour of its busiest service.
//!
//! Steps of one kind differ a hundredfold in cost, so every engine runs the same list a whole number of times.

mod clickhouse;
mod elasticsearch;
mod report;

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};

use super::CompareOptions;
use super::answer::Answer;
use super::corpus::LineSource;
use super::engine::{Engine, EngineKind};
use super::measure::{measure_ingest, measure_whole_passes, warm_engine};
use super::report::WorkSample;
use crate::clock::get_time_ms;
use crate::cores::CoreList;
use crate::http::Request;
use crate::surge::dataset::{Dataset, HOUR_MS};
use crate::surge::investigations::{DrillDown, StepKind};
use crate::surge::ledger::VisibleSpan;
use crate::surge::lines::append_source;
use crate::surge::options::{Profile, Settings};
use crate::surge::oracle::Oracle;
use crate::surge::query::Search;
use crate::surge::searches::STEPS_PER_DRILL_DOWN;
use crate::surge::shapes::DIVERSE_SHAPES;

const DEFAULT_LINE_COUNT: u64 = 10_000_000;
/// A failed step is infinitely slow, so its kind has the rate 0.
const FAILED_SAMPLE: WorkSample =
    WorkSample { count: 0, cpu_seconds: f64::INFINITY, wall_seconds: f64::INFINITY };
const PERCENTILE_TOLERANCE: f64 = 0.02;

struct Configuration {
    name: String,
    engine: Engine,
    has_mapping: bool,
    /// For each of `StepKind::ALL`, a sample of each round.
    samples: Vec<Vec<WorkSample>>,
}

impl Configuration {
    fn build_searches(&self, dataset: &Dataset, steps: &[Search]) -> Vec<Vec<Request>> {
        let kind = self.engine.kind;
        let build_requests = |step| match kind.is_clickhouse() {
            true => clickhouse::build_statements(dataset, step, kind),
            false => vec![elasticsearch::build_search(dataset, step, kind, self.has_mapping)],
        };
        steps.iter().map(build_requests).collect()
    }

    /// Runs every step once. The oracle checks Dunlin's answers, and its objections are added to `disagreements`.
    /// A step that Dunlin fails has no answer. One that a peer fails is an error, since it would flatter Dunlin.
    async fn fetch_answers(
        &self,
        dataset: &Dataset,
        steps: &[Search],
        concurrency: usize,
        disagreements: &mut Vec<String>,
    ) -> Result<Vec<Option<Answer>>> {
        let searches = self.build_searches(dataset, steps);
        let responses = stream::iter(&searches).map(|requests| self.engine.send_search(requests));
        let allow_failure = |response: Result<_>| match response {
            Err(error) if self.engine.kind.is_dunlin() => {
                eprintln!("{error:#}");
                Ok(None)
            }
            response => response.map(Some),
        };
        let responses: Vec<_> = responses.buffered(concurrency).map(allow_failure).try_collect().await?;
        let spans = [VisibleSpan { end_ms: dataset.start_ms, is_required: true, max_copies: 1 }];
        let checked_count = if self.engine.kind.is_dunlin() { super::CHECKED_QUERY_COUNT } else { 0 };
        for (step, bodies) in steps.iter().zip(&responses).take(checked_count) {
            let Some(bodies) = bodies else { continue };
            let oracle = Oracle::new(dataset, step, |_| Some(&spans), PERCENTILE_TOLERANCE);
            if let Err(error) = oracle.check_answer(&bodies[0]) {
                disagreements.push(format!("{} and the oracle on {step:?}: {error:#}", self.name));
            }
        }
        let parse_answer = |bodies: &Vec<bytes::Bytes>| {
            let mut answer = Answer::default();
            bodies.iter().try_for_each(|body| match self.engine.kind.is_clickhouse() {
                true => super::clickhouse::parse_response(body, &mut answer),
                false => elasticsearch::parse_response(body, &mut answer),
            })?;
            Ok(answer)
        };
        responses.iter().map(|bodies| bodies.as_ref().map(parse_answer).transpose()).collect()
    }
}

impl LineSource for Dataset {
    fn get_line_count(&self) -> u64 {
        self.services[0].count_lines_before(self.start_ms)
    }

    fn read_chunks(&self, chunks: &Range<usize>) -> Result<Vec<u8>> {
        let (service, mut lines) = (&self.services[0], String::new());
        for number in self.get_line_range(chunks) {
            append_source(&mut lines, service, service.get_line(number));
            lines.push('\n');
        }
        Ok(lines.into_bytes())
    }
}

/// The lines have the flat layout, which suits a table. Their hour is over, so no engine reorganizes them as they age.
fn build_dataset(options: &CompareOptions) -> Dataset {
    let settings = Settings {
        seed: options.seed,
        service_count: 1,
        last_hour_line_count: options.line_count.unwrap_or(DEFAULT_LINE_COUNT),
        older_line_count: 0,
        ..Settings::for_profile(Profile::HotIndex)
    };
    let end_ms = get_time_ms() as i64 - 3 * HOUR_MS;
    let mut dataset = Dataset::new(&settings, end_ms, end_ms);
    (dataset.services[0].index_name, dataset.services[0].shape) = ("logs".to_owned(), &DIVERSE_SHAPES[0]);
    dataset
}

/// The first `count` steps of `kind` in a series of drill-downs, with the conditions and zooms of their earlier steps.
fn draw_steps(dataset: &Dataset, kind: StepKind, count: usize) -> Vec<Search> {
    let mut rng = fastrand::Rng::with_seed(dataset.settings.seed);
    let drill_downs = std::iter::repeat_with(|| DrillDown::new(dataset, 0, rng.u64(..)));
    drill_downs
        .flat_map(|mut drill_down| {
            (0..STEPS_PER_DRILL_DOWN).map(move |_| drill_down.draw_step(dataset.start_ms))
        })
        .filter(|(step_kind, _)| *step_kind == kind)
        .map(|(_, step)| Search { spans_services: true, ..step })
        .take(count)
        .collect()
}

/// Returns whether all answers agree.
pub async fn compare_drill_downs(
    options: &CompareOptions,
    server_cores: &CoreList,
    client_cores: &CoreList,
) -> Result<bool> {
    let dataset = Arc::new(build_dataset(options));
    let (mut configurations, mut disagreements) = (Vec::new(), Vec::new());
    for kind in options.list_engine_kinds() {
        // The peers always have a tuned schema.
        for has_mapping in [false, true].into_iter().filter(|&has_mapping| has_mapping || kind.is_dunlin()) {
            let name = format!("{kind}{}", if has_mapping && kind.is_dunlin() { "-mapped" } else { "" });
            eprintln!("Loading {name}");
            let creation = match kind.is_clickhouse() {
                true => clickhouse::build_table_creation(kind),
                false => elasticsearch::build_index_creation(kind, has_mapping),
            };
            let engine = Engine::start(kind, &creation, options, server_cores, client_cores).await?;
            measure_ingest(&engine, &dataset, 0..dataset.get_chunk_count()).await?;
            disagreements.extend(engine.check_line_count(dataset.get_line_count()).await?);
            configurations.push(Configuration { name, engine, has_mapping, samples: Vec::new() });
        }
    }
    let (steps_per_round, concurrency) = (options.steps_per_round.get(), options.server_core_count);
    for kind in StepKind::ALL {
        let steps = draw_steps(&dataset, kind, steps_per_round * options.rounds as usize);
        let (mut first_answers, mut failure_flags) = (None, Vec::new());
        for configuration in &configurations {
            let answers =
                configuration.fetch_answers(&dataset, &steps, concurrency, &mut disagreements).await?;
            failure_flags.push(answers.iter().any(Option::is_none));
            let expected_answers = first_answers.get_or_insert_with(|| answers.clone());
            for ((expected, answer), step) in expected_answers.iter().zip(&answers).zip(&steps) {
                let (Some(expected), Some(answer)) = (expected, answer) else { continue };
                if let Err(error) = expected.check_agreement(answer) {
                    let (first_name, name) = (&configurations[0].name, &configuration.name);
                    disagreements.push(format!("{first_name} and {name} on {step:?}: {error}"));
                }
            }
            if configuration.engine.kind == EngineKind::Opensearch {
                let searches = configuration.build_searches(&dataset, &steps);
                warm_engine(&configuration.engine, &searches, concurrency, options.jvm_warmup_cpu_seconds)
                    .await?;
            }
        }
        configurations.iter_mut().for_each(|configuration| configuration.samples.push(Vec::new()));
        for steps in steps.chunks(steps_per_round) {
            for (configuration, &has_failed_step) in configurations.iter_mut().zip(&failure_flags) {
                if has_failed_step {
                    configuration.samples[kind as usize].push(FAILED_SAMPLE);
                    continue;
                }
                let searches = configuration.build_searches(&dataset, steps);
                let sample =
                    measure_whole_passes(&configuration.engine, &searches, concurrency, options.seconds)
                        .await?;
                eprintln!("{kind:?}, {}: {:.1} steps per CPU-second", configuration.name, sample.get_rate());
                configuration.samples[kind as usize].push(sample);
            }
        }
    }
    report::write_report(options, dataset.get_line_count(), &configurations, &disagreements)?;
    Ok(disagreements.is_empty())
}
