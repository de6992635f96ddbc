//! The generated data and searches must have the proportions that docs/benchmarks.md states.

use std::collections::HashSet;

use super::dataset::{DAY_MS, Dataset, HOUR_MS, Service};
use super::lines::append_source;
use super::options::{Profile, Settings};
use super::query::SearchClass;
use super::searches::{build_search, schedule_searches};

const START_MS: i64 = 20_000 * DAY_MS;

fn create_dataset(generator_count: usize) -> Dataset {
    Dataset::new(&Settings { generator_count, ..Settings::for_profile(Profile::Local) }, START_MS, START_MS)
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!((actual / expected - 1.0).abs() <= tolerance, "expected about {expected}, got {actual}");
}

#[test]
fn data_has_the_stated_rates_and_sizes() {
    let dataset = create_dataset(1);
    let count_lines = |services: std::ops::Range<usize>, start_ms: i64, end_ms: i64| -> f64 {
        let time_range_ms = START_MS + start_ms..START_MS + end_ms;
        dataset.services[services]
            .iter()
            .map(|service| service.get_line_range(&time_range_ms).count() as f64)
            .sum()
    };
    assert_near(count_lines(0..1_400, -31 * DAY_MS, 0), 30e6, 0.001);
    assert_near(count_lines(0..1_400, -HOUR_MS, 0), 18e6, 0.001);
    for start_ms in [0, 100_000, 200_000, 300_000, 400_000] {
        assert_near(count_lines(0..1_400, start_ms, start_ms + 10_000), 660_000.0, 0.001);
    }
    assert_eq!(count_lines(1_050..1_400, -HOUR_MS, 420_000), 0.0);
    assert_near(count_lines(0..1, 0, 60_000), 10.0 * count_lines(9..10, 0, 60_000), 0.001);
    assert_near(count_lines(2..3, 200_000, 260_000), 5.0 * count_lines(2..3, 0, 60_000), 0.001);
    assert_near(count_lines(3..4, 300_000, 360_000), 5.0 * count_lines(3..4, 0, 60_000), 0.001);

    let (mut sources, mut late_count) = (String::new(), 0.0);
    let mut rng = fastrand::Rng::with_seed(1);
    for number in 0..50_000 {
        let service = &dataset.services[dataset.draw_weighted_service(&mut rng)];
        let line = service.get_line(number % service.get_line_count());
        append_source(&mut sources, service, line);
        late_count += f64::from(line.get_delay_ms() > 0);
    }
    assert_near(sources.len() as f64 / 50_000.0, 500.0, 0.02);
    assert_near(late_count / 50_000.0, 0.02, 0.1);
}

#[test]
fn searches_have_the_stated_rates_and_mix() {
    let dataset = create_dataset(3);
    let list_searches = |start_ms: f64, end_ms: f64| -> Vec<_> {
        (0..3)
            .flat_map(|generator_index| schedule_searches(&dataset, generator_index))
            .filter(|(_, elapsed_ms)| (start_ms..end_ms).contains(elapsed_ms))
            .map(|(slot, elapsed_ms)| build_search(&dataset, slot, elapsed_ms))
            .collect()
    };
    assert_eq!(list_searches(0.0, 60_000.0).len(), 60 * 60);
    assert_eq!(list_searches(410_000.0, 430_000.0).len(), 60 * 10);
    let plateau = list_searches(180_000.0, 270_000.0);
    assert_eq!(plateau.len(), 450 * 90);
    for (class, share) in SearchClass::RECENT.into_iter().zip([0.4, 0.3, 0.15, 0.1]) {
        assert_near(
            plateau.iter().filter(|search| search.class == class).count() as f64,
            40_500.0 * share,
            0.001,
        );
    }
    let hot_count =
        plateau.iter().filter(|search| dataset.hot_sets[0].contains(&search.service_index)).count();
    assert_near(hot_count as f64, 0.8 * 390.0 * 90.0, 0.03);
    // Unique even if the time range is disregarded, as a per-segment result cache does.
    let distinct: HashSet<_> =
        plateau.iter().map(|search| format!("{:?}", (search.service_index, &search.conditions))).collect();
    assert!(distinct.len() * 2 >= plateau.len(), "{} of {} are distinct", distinct.len(), plateau.len());
}

#[test]
fn hot_index_has_one_index_whose_writes_and_checks_are_divided_among_generators() {
    let settings = Settings { generator_count: 8, ..Settings::for_profile(Profile::HotIndex) };
    let dataset = Dataset::new(&settings, START_MS, START_MS);
    assert!(dataset.services.iter().all(|service| service.index_name == "svc-000-00"));
    for generator_index in 0..8 {
        let is_owned = |service: &&Service| service.shipper_index % 8 == generator_index;
        for (start_ms, expected_rate) in [(START_MS, 61_200.0), (START_MS + 300_000, 306_000.0)] {
            let services = dataset.services.iter().filter(is_owned);
            let lines = services.flat_map(|service| service.get_line_range(&(start_ms..start_ms + 8_000)));
            assert_near(lines.count() as f64, expected_rate, 0.001);
        }
        let (mut search_count, mut checked_count) = (0.0, 0.0);
        let schedule = schedule_searches(&dataset, generator_index);
        for (slot, elapsed_ms) in schedule.filter(|(_, elapsed_ms)| (2e5..2.1e5).contains(elapsed_ms)) {
            let search = build_search(&dataset, slot, elapsed_ms);
            let service = &dataset.services[search.service_index];
            let has_filter =
                String::from_utf8_lossy(&search.build_request(&dataset).body).contains(&service.name);
            assert_eq!(has_filter, !search.spans_services);
            search_count += 1.0;
            checked_count += f64::from(has_filter && is_owned(&service));
        }
        assert_near(search_count * 8.0 / 10.0, 4_300.0, 0.01);
        assert_near(checked_count / search_count, 0.02, 0.2);
    }
}
