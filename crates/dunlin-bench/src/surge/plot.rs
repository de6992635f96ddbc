//! Draws latency, load, node counts and store requests over time as an SVG.

use super::results::{ClusterSample, Results, SecondLatencies};
use super::timeline::Timeline;
use crate::metrics::StoreSample;
use crate::table::format_number;

const WIDTH: f64 = 960.0;
const LEFT_MARGIN: f64 = 64.0;
const PLOT_WIDTH: f64 = WIDTH - LEFT_MARGIN - 24.0;
const PANEL_HEIGHT: f64 = 150.0;
const PANEL_PITCH: f64 = PANEL_HEIGHT + 58.0;
const COLORS: [&str; 4] = ["#0072b2", "#d55e00", "#009e73", "#777777"];
/// Each point covers this many seconds.
const STEP_SECONDS: usize = 2;

/// A name and points of (seconds, value).
type Curve = (&'static str, Vec<(f64, f64)>);

struct Panel {
    title: &'static str,
    /// From 1 to 10,000, with larger and infinite values drawn at the top.
    is_logarithmic: bool,
    curves: Vec<Curve>,
}

fn list_panels(results: &Results) -> [Panel; 4] {
    let step_starts = || (0..results.seconds.len().saturating_sub(STEP_SECONDS - 1)).step_by(STEP_SECONDS);
    let trace_steps = |get_value: &dyn Fn(usize) -> Option<f64>| -> Vec<(f64, f64)> {
        let get_point = |start| Some((start as f64 + STEP_SECONDS as f64 / 2.0, get_value(start)?));
        step_starts().filter_map(get_point).collect()
    };
    let trace_requests = |get_value: fn(SecondLatencies) -> Option<f64>| {
        trace_steps(&|start| get_value(results.merge_seconds(start, start + STEP_SECONDS)))
    };
    let trace_nodes = |get_count: fn(&ClusterSample) -> usize| {
        results.samples.iter().map(|sample| (sample.elapsed_ms / 1e3, get_count(sample) as f64)).collect()
    };
    let trace_store = |get_count: fn(&StoreSample) -> f64| {
        trace_steps(&|start| {
            let period_ms = (start as f64 * 1e3, (start + STEP_SECONDS) as f64 * 1e3 + 500.0);
            results.compute_rate(period_ms, |sample| sample.store.as_ref().map(get_count))
        })
    };
    let latencies = vec![
        ("search p50", trace_requests(|step| step.searches.get_quantile_ms(0.5))),
        ("search p99", trace_requests(|step| step.searches.get_quantile_ms(0.99))),
        ("bulk p99", trace_requests(|step| step.bulks.get_quantile_ms(0.99))),
        ("search p99 target", trace_requests(|_| Some(250.0))),
    ];
    let load = vec![
        (
            "searches up to 1 h",
            trace_requests(|step| Some(step.searches.get_count() as f64 / STEP_SECONDS as f64)),
        ),
        ("failed", trace_requests(|step| Some(step.searches.failure_count as f64 / STEP_SECONDS as f64))),
    ];
    let nodes = vec![
        ("searchers", trace_nodes(|sample| sample.ready_searcher_count)),
        ("indexers", trace_nodes(|sample| sample.ready_indexer_count)),
    ];
    let store = vec![
        ("GET", trace_store(|store| store.get_count)),
        ("throttled", trace_store(|store| store.throttled_count)),
        ("PUT", trace_store(|store| store.put_count)),
    ];
    [
        Panel { title: "Latency, ms (failures at the top)", is_logarithmic: true, curves: latencies },
        Panel { title: "Searches per second", is_logarithmic: false, curves: load },
        Panel { title: "Ready nodes", is_logarithmic: false, curves: nodes },
        Panel { title: "Store requests per second", is_logarithmic: false, curves: store },
    ]
}

fn format_text(x: f64, y: f64, attributes: &str, text: &str) -> String {
    format!("<text x='{x:.1}' y='{y:.1}' {attributes}>{text}</text>\n")
}

fn format_polyline(color: &str, points: impl IntoIterator<Item = (f64, f64)>) -> String {
    let points: String = points.into_iter().map(|(x, y)| format!("{x:.1},{y:.1} ")).collect();
    format!("<polyline fill='none' stroke='{color}' stroke-width='1.4' points='{points}'/>\n")
}

fn render_panel(panel: &Panel, top: f64, timeline: &Timeline) -> String {
    let max_value =
        panel.curves.iter().flat_map(|(_, points)| points).map(|point| point.1).fold(4.0, f64::max);
    let magnitude = 10_f64.powf((max_value / 4.0).log10().floor());
    let tick_step = (max_value / 4.0 / magnitude).ceil() * magnitude;
    let get_x = |seconds: f64| LEFT_MARGIN + PLOT_WIDTH * (seconds * 1e3 / timeline.end_ms).min(1.0);
    let get_y = |value: f64| {
        let tick_position = if panel.is_logarithmic { value.log10() } else { value / tick_step };
        top + PANEL_HEIGHT * (1.0 - tick_position.clamp(0.0, 4.0) / 4.0)
    };
    let mut svg = format_text(LEFT_MARGIN, top - 10.0, "font-weight='bold'", panel.title);
    for tick in 0..=4 {
        let value = if panel.is_logarithmic { 10_f64.powi(tick) } else { tick_step * f64::from(tick) };
        svg += &format_polyline(
            "#e4e4e4",
            [(LEFT_MARGIN, get_y(value)), (LEFT_MARGIN + PLOT_WIDTH, get_y(value))],
        );
        svg +=
            &format_text(LEFT_MARGIN - 6.0, get_y(value) + 4.0, "text-anchor='end'", &format_number(value));
    }
    for phase_start_ms in [0.0, timeline.ramp_start_ms, timeline.plateau_start_ms, timeline.scale_in_start_ms]
    {
        let x = get_x(phase_start_ms / 1e3);
        let label = format!("{} s: {}", phase_start_ms / 1e3, timeline.get_phase_name(phase_start_ms));
        svg += &format_polyline("#c4c4c4", [(x, top), (x, top + PANEL_HEIGHT)]);
        svg += &format_text(x, top + PANEL_HEIGHT + 16.0, "", &label);
    }
    for (index, ((name, points), color)) in panel.curves.iter().zip(COLORS).enumerate() {
        svg += &format_polyline(color, points.iter().map(|&(seconds, value)| (get_x(seconds), get_y(value))));
        svg += &format_text(400.0 + 135.0 * index as f64, top - 10.0, &format!("fill='{color}'"), name);
    }
    svg
}

pub fn render_plot(results: &Results, title: &str) -> String {
    let timeline = results.settings.get_timeline();
    let panels = list_panels(results);
    let height = 40.0 + PANEL_PITCH * panels.len() as f64;
    let mut svg = format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {WIDTH} {height}' font-family='sans-serif' \
         font-size='12'>\n<rect width='100%' height='100%' fill='white'/>\n"
    );
    svg += &format_text(LEFT_MARGIN, 24.0, "font-size='15'", title);
    for (index, panel) in panels.iter().enumerate() {
        svg += &render_panel(panel, 64.0 + PANEL_PITCH * index as f64, &timeline);
    }
    svg + "</svg>\n"
}
