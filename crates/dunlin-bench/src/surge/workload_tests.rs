//! The generated data and searches must have the proportions that this crate's README states.

use std::collections::HashSet;

use super::conditions::Condition;
use super::dataset::{DAY_MS, Dataset, HOUR_MS, Service};
use super::fields::Field;
use super::lines::append_source;
use super::options::{Profile, Settings};
use super::query::SearchClass;
use super::searches::{
    FIRST_DRILL_DOWN_SLOT, FIRST_WIDE_SLOT, PERIOD_MS, STEPS_PER_DRILL_DOWN, build_search, schedule_searches,
};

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
    assert_near(count_lines(0..1_400, -31 * DAY_MS, 0), 249.6e6, 0.001);
    assert_near(count_lines(0..1_400, -HOUR_MS, 0), 237.6e6, 0.001);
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
    assert_eq!(list_searches(0.0, 60_000.0).len(), 633 * 6);
    assert_eq!(list_searches(410_000.0, 430_000.0).len(), 633);
    let plateau = list_searches(180_000.0, 270_000.0);
    assert_eq!(plateau.len(), (4_500 + 225 + 23) * 9);
    for (class, share) in SearchClass::RECENT.into_iter().zip([0.4, 0.3, 0.15, 0.1, 0.05]) {
        assert_near(
            plateau.iter().filter(|search| search.class == class).count() as f64,
            40_500.0 * share,
            0.001,
        );
    }
    let hot_count =
        plateau.iter().filter(|search| dataset.hot_sets[0].contains(&search.service_index)).count();
    assert_near(hot_count as f64, 0.8 * 390.0 * 90.0 * 1.055, 0.03);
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
            let has_filter = String::from_utf8_lossy(&search.build_request(&dataset).body)
                .contains(&format!(r#"\"{}\""#, service.name));
            assert_eq!(has_filter, !search.spans_services);
            search_count += 1.0;
            checked_count += f64::from(has_filter && is_owned(&service));
        }
        assert_near(search_count * 8.0 / 10.0, 4_300.0 * 1.055, 0.01);
        assert_near(checked_count / search_count, 0.02, 0.2);
    }
}

/// The checksums are those of the generator of 0.4.0.
#[test]
fn sparse_lines_and_requests_never_change() {
    let checksums = [Profile::Local, Profile::HotIndex].map(|profile| {
        let dataset = Dataset::new(&Settings::for_sparse_profile(profile), START_MS - 77_000, START_MS);
        let mut checksum = flate2::Crc::new();
        for service in &dataset.services {
            let mut sources = String::new();
            for number in (0..service.get_line_count()).step_by(997) {
                append_source(&mut sources, service, service.get_line(number));
            }
            checksum.update(sources.as_bytes());
        }
        for (slot, elapsed_ms) in schedule_searches(&dataset, 0).step_by(7) {
            let request = build_search(&dataset, slot, elapsed_ms).build_request(&dataset);
            checksum.update(request.path.as_bytes());
            checksum.update(&request.body);
        }
        checksum.sum()
    });
    assert_eq!(checksums, [1_318_810_886, 1_086_699_806]);
}

#[test]
fn later_start_of_the_timeline_leaves_no_gap_and_changes_no_preloaded_line() {
    let settings = Settings::for_profile(Profile::Local);
    let start_ms = START_MS + 45_678;
    let [planned, actual] =
        [START_MS + DAY_MS, start_ms].map(|start_ms| Dataset::new(&settings, START_MS, start_ms));
    let mut line_count = 0;
    for services in planned.services.iter().zip(&actual.services) {
        let [expected, sources] = [services.0, services.1].map(|service| {
            let mut sources = String::new();
            for number in service.get_line_range(&(start_ms - 500..start_ms)) {
                append_source(&mut sources, service, service.get_line(number));
            }
            sources
        });
        assert_eq!(sources, expected);
        line_count += services.1.get_line_range(&(start_ms - HOUR_MS..start_ms)).count();
    }
    assert_near(line_count as f64, 66_000.0 * 3_600.0, 1e-5);
}

#[test]
fn large_service_has_many_skewed_values() {
    let dataset = create_dataset(1);
    let service = &dataset.services[2];
    let lines = || (0..1_000_000).map(|number| service.get_line(number));
    let templates: HashSet<_> = lines().map(|line| service.get_template_index(line)).collect();
    assert_near(templates.len() as f64, 450.0, 0.05);
    for (field, expected_count) in [(Field::Pod, 2_880.0), (Field::Route, 300.0), (Field::User, 225_000.0)] {
        let keys: HashSet<_> = lines().map(|line| service.get_key(field, line)).collect();
        assert_near(keys.len() as f64, expected_count, 0.05);
    }
    let count_pod_lines =
        |rank| lines().filter(|&line| service.get_key(Field::Pod, line) == rank).count() as f64;
    assert_near(count_pod_lines(9), 10.0 * count_pod_lines(99), 0.15);
}

#[test]
fn trace_crosses_3_to_20_services() {
    let mut rng = fastrand::Rng::with_seed(1);
    for profile in [Profile::Local, Profile::HotIndex, Profile::Curlew] {
        let dataset = Dataset::new(&Settings::for_profile(profile), START_MS, START_MS + 777);
        let mut service_counts = Vec::new();
        for age_ms in [2 * HOUR_MS..20 * DAY_MS, 0..HOUR_MS, -410_000..0].into_iter().cycle().take(450) {
            let service = &dataset.services[dataset.draw_weighted_service(&mut rng)];
            let line = service.get_line(service.count_lines_before(START_MS - rng.i64(age_ms)));
            let trace = service.get_trace(line);
            assert!(service.list_trace_lines(trace).iter().any(|lines| lines.contains(&line.number)));
            service_counts.push(
                dataset.services.iter().filter(|other| !other.list_trace_lines(trace).is_empty()).count(),
            );
        }
        service_counts.sort_unstable();
        assert!(service_counts[0] == 3 && (18..=20).contains(&service_counts[449]), "{service_counts:?}");
    }
}

#[test]
fn drill_down_stays_in_one_service_and_the_last_hour_and_repeats_no_step() {
    let dataset = create_dataset(1);
    let mut conditions = HashSet::new();
    for slot in (FIRST_DRILL_DOWN_SLOT..).step_by(STEPS_PER_DRILL_DOWN as usize).take(200) {
        let (mut steps, mut services) = (HashSet::new(), HashSet::new());
        for elapsed_ms in (0..STEPS_PER_DRILL_DOWN).map(|step| step as f64 * PERIOD_MS) {
            let mut search = build_search(&dataset, slot, elapsed_ms);
            let now_ms = START_MS + elapsed_ms as i64;
            assert!(search.time_range_ms.start >= now_ms - HOUR_MS && search.time_range_ms.end <= now_ms);
            if search.time_range_ms.end == now_ms {
                search.time_range_ms = search.time_range_ms.start - now_ms..0;
            }
            assert!(steps.insert(format!("{search:?}")), "{search:?}");
            services.insert(search.service_index);
            let values = search.conditions.iter().filter(|item| matches!(item, Condition::Equals(..)));
            conditions.extend(values.map(|item| format!("{item:?}")));
        }
        assert_eq!(services.len(), 1);
    }
    assert!(conditions.len() > 100, "{} distinct values", conditions.len());
}

#[test]
fn wide_search_covers_up_to_4000_indexes() {
    for (profile, expected_count) in [(Profile::Local, 1_400), (Profile::Curlew, 4_000)] {
        let dataset = Dataset::new(&Settings::for_profile(profile), START_MS, START_MS);
        for search in (FIRST_WIDE_SLOT..).take(20).map(|slot| build_search(&dataset, slot, 0.0)) {
            let services = search.list_services(&dataset);
            assert!(
                services.len() == expected_count && services.contains(&search.service_index),
                "{search:?}"
            );
        }
    }
}
