//! Benchmarks of size: many indexes, large inputs and large searches. docs/benchmarks.md defines them.

mod cluster;
mod cold;
mod figures;
mod growth;
mod history;
mod indexer_cores;
mod indexes;
mod ingest;
mod last_hour;
mod patterns;
mod search_growth;
mod short_lines;
mod wide;
mod workload;
mod zipf_load;

use anyhow::Result;

use self::cluster::ClusterOptions;
use self::figures::FigureList;
use crate::table::format_figures;

#[derive(clap::Subcommand)]
pub enum ScaleCommand {
    /// CPU of the search mix, of drill-down steps and of the largest search. A size is the rows in one index's last hour.
    LastHour(last_hour::LastHourOptions),
    /// CPU of a trace look-up and of errors by service. A size is the number of written indexes.
    Wide(wide::WideOptions),
    /// Store reads of an id look-up with every cache empty. A size is the rows in 30 days of 1,400 indexes.
    ColdIds(cold::ColdOptions),
    /// As `cold-ids`, with lines of only a timestamp and an id, so that a billion fit in 20 GB.
    ShortLines(short_lines::ShortLinesOptions),
    /// Store reads of a rare word and of errors per minute, likewise. A size is the rows in a day of one index.
    ColdDay(cold::ColdOptions),
    /// The most lines per second that one indexer takes, by its number of cores.
    IndexerCores(indexer_cores::IndexerCoresOptions),
    /// Lines per CPU-second of one indexer, with one index and with many Zipf-skewed indexes.
    Ingest(ingest::IngestOptions),
    /// Creates many indexes under load, and measures them idle and behind wildcards.
    Indexes(indexes::IndexesOptions),
    /// CPU, latency and memory of writes and gets as each dimension of the input grows tenfold.
    Growth(growth::GrowthOptions),
    /// CPU of warm searches as buckets, terms, hits, fields and late lines grow tenfold.
    SearchGrowth(search_growth::SearchGrowthOptions),
    /// Cold searches of 30 days of one index. The bucket needs about 9 GB.
    History(history::HistoryOptions),
}

/// Writes report.md and results.json, and returns the table.
fn save_figures(list: FigureList, options: &ClusterOptions) -> Result<String> {
    let table = format_figures(&list.figures);
    std::fs::write(options.output_dir.join("results.json"), serde_json::to_vec(&list.figures)?)?;
    std::fs::write(options.output_dir.join("report.md"), &table)?;
    Ok(table)
}

/// A wrong answer is an error. A missed target is only reported.
pub async fn run_scale(command: ScaleCommand) -> Result<bool> {
    let report = match command {
        ScaleCommand::LastHour(options) => {
            save_figures(last_hour::measure_last_hour(&options).await?, &options.workload.cluster)?
        }
        ScaleCommand::Wide(options) => {
            save_figures(wide::measure_wide_searches(&options).await?, &options.workload.cluster)?
        }
        ScaleCommand::ColdIds(options) => {
            save_figures(cold::measure_id_lookups(&options).await?, &options.workload.cluster)?
        }
        ScaleCommand::ShortLines(options) => {
            save_figures(short_lines::measure_short_lines(&options).await?, &options.cluster)?
        }
        ScaleCommand::ColdDay(options) => {
            save_figures(cold::measure_day_searches(&options).await?, &options.workload.cluster)?
        }
        ScaleCommand::IndexerCores(options) => {
            save_figures(indexer_cores::measure_indexer_cores(&options).await?, &options.cluster)?
        }
        ScaleCommand::Ingest(options) => format_figures(&ingest::measure_ingest(&options).await?),
        ScaleCommand::Indexes(options) => format_figures(&indexes::measure_indexes(&options).await?),
        ScaleCommand::Growth(options) => growth::measure_growth(&options).await?,
        ScaleCommand::SearchGrowth(options) => search_growth::measure_search_growth(&options).await?,
        ScaleCommand::History(options) => history::measure_history(&options).await?,
    };
    print!("{report}");
    Ok(true)
}
