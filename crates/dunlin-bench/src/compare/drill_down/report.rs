//! The tables of a comparison of drill-down steps.

use std::collections::BTreeMap;
use std::iter::once;

use anyhow::Result;
use serde_json::json;

use super::Configuration;
use crate::compare::CompareOptions;
use crate::compare::report::{compute_total_rate, format_rates, save_report};
use crate::surge::investigations::StepKind;
use crate::table::Target::AtLeast;
use crate::table::{Figure, format_figures, format_table};

fn list_target_figures(dunlin: &Configuration, peers: &[&Configuration]) -> Vec<Figure> {
    let ratios = StepKind::ALL.map(|kind| {
        let compute_rate =
            |configuration: &Configuration| compute_total_rate(&configuration.samples[kind as usize]);
        Some(compute_rate(dunlin) / peers.iter().copied().map(compute_rate).reduce(f64::max)?)
    });
    let mean =
        ratios.into_iter().product::<Option<f64>>().map(|product| product.powf(1.0 / ratios.len() as f64));
    let build_figure =
        |(kind, ratio)| Figure::new(format!("{kind:?}: against the best peer"), ratio, "x", AtLeast(2.0));
    let figures = StepKind::ALL.into_iter().zip(ratios).map(build_figure);
    figures.chain([Figure::new("Geometric mean", mean, "x", AtLeast(4.0))]).collect()
}

pub fn write_report(
    options: &CompareOptions,
    line_count: u64,
    configurations: &[Configuration],
    disagreements: &[String],
) -> Result<()> {
    let names = configurations.iter().map(|configuration| configuration.name.clone());
    let mut rows = vec![once("Steps per CPU-second (worst-best round)".to_owned()).chain(names).collect()];
    rows.extend(StepKind::ALL.map(|kind| {
        let cells =
            configurations.iter().map(|configuration| format_rates(&configuration.samples[kind as usize]));
        once(format!("{kind:?}")).chain(cells).collect()
    }));
    let (mut tables, mut targets) = (format_table(&rows), BTreeMap::new());
    let (dunlins, peers): (Vec<_>, Vec<_>) =
        configurations.iter().partition(|configuration| configuration.engine.kind.is_dunlin());
    for dunlin in dunlins {
        let figures = list_target_figures(dunlin, &peers);
        tables += &format!("\n## {}\n\n{}", dunlin.name, format_figures(&figures));
        targets.insert(&dunlin.name, figures);
    }
    let samples: BTreeMap<_, _> =
        configurations.iter().map(|configuration| (&configuration.name, &configuration.samples)).collect();
    let document = json!({"targets": targets, "kinds": StepKind::ALL.map(|kind| format!("{kind:?}")), "samples": samples});
    save_report(options, line_count, &tables, document, configurations.len(), disagreements)
}
