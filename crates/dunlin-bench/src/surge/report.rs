//! Writes a run's table, JSON and plot, and merges the results of several generators.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde_json::json;

use super::costs::format_rpc_table;
use super::isolation::read_baseline;
use super::plot::render_plot;
use super::query::SearchClass;
use super::results::{Counter, Results};
use super::targets::{is_generator_saturated, list_context_figures, list_target_figures};
use crate::table::{format_figures, format_optional_number, format_table};

const WINDOW_SECONDS: usize = 10;

#[derive(clap::Args)]
pub struct ReportOptions {
    /// The results.json of each generator.
    #[arg(required = true)]
    results: Vec<PathBuf>,
    /// The merged results.json of a run with --no-searches, against which the indexers' isolation is measured.
    #[arg(long)]
    baseline: Option<PathBuf>,
    #[arg(long, default_value = "target/bench/report")]
    output_dir: PathBuf,
}

/// Returns whether every answer was right and every promise kept.
pub fn merge_reports(options: &ReportOptions) -> Result<bool> {
    let mut parts =
        options.results.iter().map(|path| Results::read_file(path)).collect::<Result<Vec<_>>>()?;
    // Generator 0 goes first, because it alone has the samples of the cluster.
    parts.sort_by_key(|part| part.generator_indexes.clone());
    let mut merged = parts.remove(0);
    for part in parts {
        let is_same_run = part.settings == merged.settings && part.start_ms == merged.start_ms;
        ensure!(is_same_run, "generators {:?} belong to another run", part.generator_indexes);
        merged.merge_from(part);
    }
    let (indexes, count) = (&merged.generator_indexes, merged.settings.generator_count);
    ensure!(
        indexes.iter().copied().eq(0..count),
        "the run had {count} generators, but the files are from {indexes:?}"
    );
    if let Some(path) = &options.baseline {
        merged.baseline = Some(read_baseline(path, &merged.settings)?);
    }
    std::fs::create_dir_all(&options.output_dir)?;
    print_report(&merged, &options.output_dir)
}

/// Prints the report and writes it to `output_directory`. Returns whether the run had no violation.
pub fn print_report(results: &Results, output_directory: &Path) -> Result<bool> {
    println!("{}", write_report(results, output_directory)?);
    let is_correct = results.get_count(Counter::Violations) == 0;
    ensure!(!is_correct || results.is_audited, "the audit did not finish");
    ensure!(!is_correct || results.disturbance_error.is_none(), "the disturbance could not be applied");
    Ok(is_correct)
}

/// Searches of up to 1 h and bulks, by the time of their scheduled send.
fn format_window_table(results: &Results) -> String {
    let timeline = results.settings.get_timeline();
    let header =
        ["Second", "Phase", "Searches", "p50 ms", "p99 ms", "Failed", "Bulks", "p50 ms", "p99 ms", "Failed"];
    let mut rows = vec![header.map(String::from).to_vec()];
    for start in (0..results.seconds.len()).step_by(WINDOW_SECONDS) {
        let window = results.merge_seconds(start, start + WINDOW_SECONDS);
        let mut row = vec![start.to_string(), timeline.get_phase_name(start as f64 * 1e3).to_owned()];
        for histogram in [window.searches, window.bulks] {
            row.push(histogram.get_count().to_string());
            row.extend(
                [0.5, 0.99].map(|quantile| format_optional_number(histogram.get_quantile_ms(quantile))),
            );
            row.push(histogram.failure_count.to_string());
        }
        rows.push(row);
    }
    format_table(&rows)
}

/// The latencies are those of the surge. The checks include the normal phase and the audit.
fn format_class_table(results: &Results) -> String {
    let header = ["Class", "Searches", "p50 ms", "p90 ms", "p99 ms", "Failed", "Checked", "Checked exactly"];
    let mut rows = vec![header.map(String::from).to_vec()];
    for class in SearchClass::list_classes(results.settings.is_sparse) {
        let histogram = results.merge_series(&[class.get_series()]);
        let checks = results.checks.get(&class).copied().unwrap_or_default();
        let mut row = vec![class.get_name().to_owned(), histogram.get_count().to_string()];
        row.extend(
            [0.5, 0.9, 0.99].map(|quantile| format_optional_number(histogram.get_quantile_ms(quantile))),
        );
        row.extend(
            [histogram.failure_count, checks.checked_count, checks.exact_count]
                .map(|count| count.to_string()),
        );
        rows.push(row);
    }
    format_table(&rows)
}

/// Writes the report to `output_directory`, and returns its text.
pub fn write_report(results: &Results, output_directory: &Path) -> Result<String> {
    let settings = &results.settings;
    let (targets, context) = (list_target_figures(results), list_context_figures(results));
    let is_correct = results.get_count(Counter::Violations) == 0;
    let is_saturated = is_generator_saturated(results);
    let title = format!(
        "Surge, {:?} profile{}: {} searches/s before the surge, {} to {} searchers, {} lines/s",
        settings.profile,
        if settings.is_sparse { ", sparse" } else { "" },
        settings.search_rate,
        settings.normal_searcher_count,
        settings.normal_searcher_count + settings.surge_searcher_count,
        settings.line_rate
    );
    let mut text = format!("# {title}\n\n{}\n{}\n", format_figures(&targets), format_figures(&context));
    text.extend(
        [format_class_table, format_rpc_table, format_window_table].map(|format| format(results) + "\n"),
    );
    text += &format!("{}\n", results.slow_search_table);
    if let Some(disturbance) = settings.disturbance {
        let period_ms = disturbance.get_period_ms(&settings.get_timeline());
        let periods = [
            (format!("Disturbance {disturbance:?}"), period_ms),
            ("Exempt from the latency targets".to_owned(), settings.get_exempt_period_ms()),
        ];
        for (name, period_ms) in periods.into_iter().filter(|(_, period_ms)| !period_ms.is_empty()) {
            text += &format!("- {name}: from {} to {} s.\n", period_ms.start / 1e3, period_ms.end / 1e3);
        }
    }
    if results.generator_indexes.len() < settings.generator_count {
        text += "- This is one generator's share. Merge all shares with `dunlin-bench report`.\n";
    }
    text.extend(results.notes.iter().map(|note| format!("- Note: {note}\n")));
    text.extend(results.failures.iter().map(|(cause, count)| format!("- Failed {count} times: {cause}\n")));
    text.extend(results.violations.iter().map(|violation| format!("- VIOLATION {violation}\n")));
    let count_targets = |is_met| targets.iter().filter(|figure| figure.is_met == is_met).count();
    let [met_count, missed_count, unmeasured_count] = [Some(true), Some(false), None].map(count_targets);
    text += &format!("\nTargets: {met_count} met, {missed_count} missed, {unmeasured_count} not measured.\n");
    if !is_correct {
        text += "The figures do not count: an answer was wrong or a promise was broken.\n";
    }
    if is_saturated {
        text += "The figures do not count: the load generator was saturated.\n";
    }
    if !results.is_audited {
        text += "The figures do not count: the audit did not finish.\n";
    }
    let is_complete = results.is_audited && results.generator_indexes.len() == settings.generator_count;
    for class in SearchClass::list_classes(settings.is_sparse).filter(|_| is_complete) {
        if results.checks.get(&class).is_none_or(|checks| checks.exact_count == 0) {
            text += &format!("The figures do not count: no exact check of {}.\n", class.get_name());
        }
    }
    if let Some(error) = &results.disturbance_error {
        text += &format!("The figures do not count: the disturbance could not be applied: {error}\n");
    }

    let mut document = json!({
        "is_correct": is_correct && results.is_audited,
        "is_generator_saturated": is_saturated,
        "targets": targets,
        "context": context,
    });
    if let (Some(fields), serde_json::Value::Object(raw)) =
        (document.as_object_mut(), serde_json::to_value(results)?)
    {
        fields.extend(raw);
    }
    std::fs::write(output_directory.join("results.json"), serde_json::to_vec(&document)?)?;
    std::fs::write(output_directory.join("report.md"), &text)?;
    std::fs::write(output_directory.join("surge.svg"), render_plot(results, &title))?;
    eprintln!("Wrote results.json, report.md and surge.svg to {}", output_directory.display());
    Ok(text)
}
