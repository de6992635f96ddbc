//! Tables of figures beside their targets.

use serde::Serialize;

#[derive(Clone, Copy)]
pub enum Target {
    AtMost(f64),
    AtLeast(f64),
    /// The figure is reported without a target.
    None,
}

#[derive(Serialize)]
pub struct Figure {
    pub name: String,
    pub target: String,
    pub measured: String,
    /// Null in JSON if the figure was not measured or is infinite.
    pub value: Option<f64>,
    pub is_met: Option<bool>,
}

impl Figure {
    pub fn new(name: impl Into<String>, value: Option<f64>, unit: &str, target: Target) -> Self {
        let value = value.filter(|value| !value.is_nan());
        let format_value = |value: f64| format!("{} {unit}", format_number(value)).trim_end().to_owned();
        let (target, is_met) = match target {
            Target::AtMost(limit) => (format!("<= {}", format_value(limit)), value.map(|v| v <= limit)),
            Target::AtLeast(limit) => (format!(">= {}", format_value(limit)), value.map(|v| v >= limit)),
            Target::None => (String::new(), None),
        };
        let measured = value.map_or("not measured".to_owned(), format_value);
        Self { name: name.into(), target, measured, value, is_met }
    }
}

/// Formats with at least three significant digits.
pub fn format_number(value: f64) -> String {
    match value.abs() {
        magnitude if magnitude >= 100.0 || value.fract() == 0.0 => format!("{value:.0}"),
        magnitude if magnitude >= 10.0 => format!("{value:.1}"),
        magnitude if magnitude >= 1.0 => format!("{value:.2}"),
        _ => format!("{value:.3}"),
    }
}

pub fn format_optional_number(value: Option<f64>) -> String {
    value.map_or("-".to_owned(), format_number)
}

pub fn format_figures(figures: &[Figure]) -> String {
    let mut rows = vec![["Figure", "Target", "Measured", "Result"].map(String::from).to_vec()];
    rows.extend(figures.iter().map(|figure| {
        let verdict = figure.is_met.map_or("", |is_met| if is_met { "met" } else { "MISSED" });
        vec![figure.name.clone(), figure.target.clone(), figure.measured.clone(), verdict.to_owned()]
    }));
    format_table(&rows)
}

/// Formats an aligned Markdown table. The first row is the header.
pub fn format_table(rows: &[Vec<String>]) -> String {
    let get_width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: Vec<usize> = (0..rows[0].len()).map(get_width).collect();
    let format_row = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths).map(|(cell, &width)| format!("| {cell:width$} "));
        cells.collect::<String>() + "|\n"
    };
    let separator = widths.iter().map(|&width| "-".repeat(width)).collect();
    [&rows[0], &separator].into_iter().chain(&rows[1..]).map(format_row).collect()
}
