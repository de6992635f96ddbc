//! The oracle must accept the answers of `reference_engine`, and must reject each kind of wrong answer.

use std::sync::LazyLock;

use serde_json::{Value, json};

use super::conditions::Condition;
use super::dataset::{DAY_MS, Dataset, HOUR_MS, MINUTE_MS, Service};
use super::fields::{Field, Measure};
use super::investigations::{DrillDown, StepKind};
use super::ledger::{ShipperLedger, VisibleSpan};
use super::options::{Profile, Settings};
use super::oracle::Oracle;
use super::query::{Metric, Search, SearchClass};
use super::reference_engine::{self, Document, format_response};
use super::searches::{FIRST_DRILL_DOWN_SLOT, FIRST_WIDE_SLOT, build_search};

const START_MS: i64 = 20_000 * DAY_MS + 12_345;
const NOW_MS: i64 = START_MS + 60_000;
/// Service 0 has client ids and service 1 has none.
const SERVICE_COUNT: usize = 4;

static DATASET: LazyLock<Dataset> = LazyLock::new(|| {
    let settings = Settings {
        last_hour_line_count: 12_000,
        older_line_count: 8_000,
        line_rate: 200.0,
        ..Settings::for_sparse_profile(Profile::Smoke)
    };
    Dataset::new(&settings, START_MS - 10_000, START_MS)
});

static DIVERSE_DATASET: LazyLock<Dataset> = LazyLock::new(|| {
    let settings = Settings { is_sparse: false, last_hour_line_count: 30_000, ..DATASET.settings.clone() };
    Dataset::new(&settings, START_MS - 10_000, START_MS)
});
static DIVERSE_DOCUMENTS: LazyLock<Vec<Document>> = LazyLock::new(|| {
    DIVERSE_DATASET.services.iter().flat_map(|service| Document::list_emitted(service, NOW_MS)).collect()
});

fn list_documents(service_index: usize, end_ms: i64) -> Vec<Document> {
    Document::list_emitted(&DATASET.services[service_index], end_ms)
}

fn evaluate_search(search: &Search, documents: &[Document]) -> Value {
    let request = search.build_request(&DATASET);
    reference_engine::build_response(&request, reference_engine::list_matches(&request, documents))
}

/// Returns "accepted", or the oracle's reason for rejecting the response.
fn get_verdict(oracle: &Oracle, response: Value) -> String {
    let verdict = oracle.check_answer(format_response(response).as_bytes());
    verdict.map_or_else(|error| format!("{error:#}"), |_| "accepted".to_owned())
}

fn check_response(search: &Search, spans: &[VisibleSpan], response: Value) -> String {
    get_verdict(&Oracle::new(&DATASET, search, |_| Some(spans), 0.02), response)
}

fn create_span(end_ms: i64, is_required: bool, max_copies: u32) -> VisibleSpan {
    VisibleSpan { end_ms, is_required, max_copies }
}

fn create_newest_search(service_index: usize) -> Search {
    let search = Search::new(SearchClass::Newest, service_index, NOW_MS - HOUR_MS..NOW_MS);
    Search {
        conditions: vec![Condition::Equals(Field::Level, 1)],
        hit_count: 100,
        histogram_interval_ms: Some(MINUTE_MS),
        ..search
    }
}

#[track_caller]
fn assert_verdict(verdict: &str, expected: &str) {
    assert!(verdict.contains(expected), "expected {expected:?}, got {verdict:?}");
}

#[test]
fn accepts_every_state_between_the_bounds() {
    let doubtful_spans = [create_span(NOW_MS - 6_000, true, 1), create_span(NOW_MS, false, 1)];
    for service_index in 0..SERVICE_COUNT {
        let documents = list_documents(service_index, NOW_MS);
        let searches = (0..).map(|slot| build_search(&DATASET, slot, 60_000.0));
        for (slot, search) in
            searches.filter(|search| search.service_index == service_index).take(60).enumerate()
        {
            let exact_response = evaluate_search(&search, &documents);
            assert_eq!(
                check_response(&search, &[create_span(NOW_MS, true, 1)], exact_response),
                "accepted",
                "{search:?}"
            );
            let visible_count =
                DATASET.services[service_index].count_lines_before(NOW_MS - 100 * slot as i64);
            let response = evaluate_search(&search, &documents[..visible_count as usize]);
            assert_eq!(check_response(&search, &doubtful_spans, response), "accepted", "{search:?}");
        }
    }
}

#[test]
fn rejects_lost_stale_unsent_and_duplicated_lines() {
    let search = create_newest_search(1);
    let documents = list_documents(1, NOW_MS);
    let exact_spans = [create_span(NOW_MS, true, 1)];
    let check_documents = |spans: &[VisibleSpan], documents: &[Document]| {
        check_response(&search, spans, evaluate_search(&search, documents))
    };
    assert_verdict(&check_documents(&exact_spans, &list_documents(1, NOW_MS - 1_000)), "stale or lost");
    assert_verdict(&check_documents(&[create_span(NOW_MS - 1_000, true, 1)], &documents), "sent 0 times");

    let is_old_match = |document: &Document| {
        (NOW_MS - HOUR_MS..NOW_MS - HOUR_MS / 2).contains(&document.timestamp_ms)
            && document.source.contains("INFO")
    };
    let old_index = documents.iter().position(is_old_match).unwrap();
    let with_loss = [&documents[..old_index], &documents[old_index + 1..]].concat();
    assert_verdict(&check_documents(&exact_spans, &with_loss), "stale or lost");
    // Lines in doubt hide the loss from the total, but not from its histogram bucket.
    let doubtful_spans = [create_span(NOW_MS - 6_000, true, 1), create_span(NOW_MS, false, 1)];
    assert_verdict(&check_documents(&doubtful_spans, &with_loss), "histogram bucket");
    let with_duplicate = [&documents[..], &documents[old_index..=old_index]].concat();
    assert_verdict(&check_documents(&exact_spans, &with_duplicate), "lines sent");
}

#[test]
fn allows_duplicates_only_after_a_retry_without_ids() {
    for (service_index, max_copies, expected) in
        [(1, 2, "accepted"), (1, 1, "sent 1 times"), (0, 2, "sent 1 times")]
    {
        let search = create_newest_search(service_index);
        let mut documents = list_documents(service_index, NOW_MS);
        let retried =
            &documents[DATASET.services[service_index].count_lines_before(NOW_MS - 1_000) as usize..];
        let copies: Vec<_> =
            retried.iter().map(|item| Document { id: item.id.clone() + "x", ..item.clone() }).collect();
        documents.extend(copies);
        let spans = [create_span(NOW_MS - 1_000, true, 1), create_span(NOW_MS, true, max_copies)];
        let verdict = check_response(&search, &spans, evaluate_search(&search, &documents));
        assert_verdict(&verdict, expected);
    }
}

fn get_array<'a>(response: &'a mut Value, pointer: &str) -> &'a mut Vec<Value> {
    response.pointer_mut(pointer).unwrap().as_array_mut().unwrap()
}

fn change_number(response: &mut Value, pointer: &str, increment: i64) {
    let number = response.pointer_mut(pointer).unwrap();
    *number = json!(number.as_i64().unwrap() + increment);
}

type Mutation<'a> = (&'a str, &'a dyn Fn(&mut Value));

fn assert_mutations_rejected(search: &Search, mutations: &[Mutation]) {
    let spans = [create_span(NOW_MS, true, 1)];
    let correct = evaluate_search(search, &list_documents(search.service_index, NOW_MS));
    assert_eq!(check_response(search, &spans, correct.clone()), "accepted");
    for (expected, mutate_response) in mutations {
        let mut response = correct.clone();
        mutate_response(&mut response);
        assert_verdict(&check_response(search, &spans, response), expected);
    }
}

#[test]
fn rejects_wrong_hits_totals_and_histograms() {
    let search = create_newest_search(0);
    let documents = list_documents(0, NOW_MS);
    let longer = evaluate_search(&Search { hit_count: 110, ..search.clone() }, &documents);
    let errors = evaluate_search(
        &Search { conditions: vec![Condition::Equals(Field::Level, 3)], ..search.clone() },
        &documents,
    );
    let (hits, buckets) = ("/hits/hits", "/aggregations/histogram/buckets");
    assert_mutations_rejected(
        &search,
        &[
            ("99 hits", &|response| _ = get_array(response, hits).pop()),
            ("not sorted", &|response| get_array(response, hits).swap(0, 50)),
            ("missing from the hits", &|response| {
                get_array(response, hits).remove(10);
                get_array(response, hits).push(longer["hits"]["hits"][109].clone());
            }),
            ("2 hits", &|response| response["hits"]["hits"][1] = response["hits"]["hits"][0].clone()),
            ("does not match", &|response| {
                response["hits"]["hits"][0]["_source"] = errors["hits"]["hits"][0]["_source"].clone()
            }),
            ("source is", &|response| {
                let source = &mut response["hits"]["hits"][7]["_source"];
                *source = json!(source.as_str().unwrap().replace("eu-west-1", "eu-west-2"));
            }),
            ("has id", &|response| response["hits"]["hits"][3]["_id"] = json!("other")),
            ("from index", &|response| response["hits"]["hits"][3]["_index"] = json!("other")),
            ("sort value", &|response| change_number(response, "/hits/hits/0/sort/0", 1)),
            ("not exact", &|response| response["hits"]["total"]["relation"] = json!("gte")),
            ("lines sent", &|response| change_number(response, "/hits/total/value", 1)),
            ("stale or lost", &|response| change_number(response, "/hits/total/value", -1)),
            ("histogram has", &|response| _ = get_array(response, buckets).pop()),
            ("histogram key", &|response| change_number(response, &format!("{buckets}/5/key"), 1)),
            ("histogram bucket", &|response| {
                change_number(response, &format!("{buckets}/5/doc_count"), 1);
                change_number(response, &format!("{buckets}/6/doc_count"), -1);
            }),
        ],
    );
    let alert = Search::new(SearchClass::Alert, 1, NOW_MS - MINUTE_MS..NOW_MS);
    assert_mutations_rejected(&alert, &[("lines sent", &|response| change_number(response, "/count", 1))]);
}

#[test]
fn rejects_wrong_terms_and_percentiles() {
    let panel = Search { class: SearchClass::Panel, hit_count: 0, ..create_newest_search(1) };
    let buckets = "/aggregations/terms/buckets";
    assert_mutations_rejected(
        &Search { terms: Some((Field::Host, 5)), ..panel.clone() },
        &[
            ("out of order", &|response| get_array(response, buckets).swap(0, 4)),
            ("lines sent", &|response| change_number(response, &format!("{buckets}/0/doc_count"), 1)),
            ("unknown or repeated", &|response| get_array(response, buckets)[1]["key"] = json!("other")),
            ("sum_other_doc_count", &|response| {
                change_number(response, "/aggregations/terms/sum_other_doc_count", 1)
            }),
            ("histogram bucket", &|response| {
                change_number(response, &format!("{buckets}/2/histogram/buckets/9/doc_count"), 1)
            }),
            ("is missing", &|response| {
                let count = get_array(response, buckets).remove(1)["doc_count"].as_i64().unwrap();
                change_number(response, "/aggregations/terms/sum_other_doc_count", count);
            }),
        ],
    );
    let scale_median = |response: &mut Value, factor: Option<f64>| {
        let median =
            response.pointer_mut("/aggregations/histogram/buckets/60/percentiles/values/50.0").unwrap();
        *median = json!(factor.map(|factor| median.as_f64().unwrap() * factor));
    };
    assert_mutations_rejected(
        &Search { metric: Some(Metric::Percentiles(Measure::Duration)), conditions: Vec::new(), ..panel },
        &[
            ("accepted", &|response| scale_median(response, Some(1.015))),
            ("percentile 50", &|response| scale_median(response, Some(1.1))),
            ("percentile 50", &|response| scale_median(response, Some(0.9))),
            ("wrong presence", &|response| scale_median(response, None)),
        ],
    );
}

#[test]
fn ledger_requires_a_write_5_seconds_after_its_acknowledgement() {
    let ledger = ShipperLedger::default();
    // End of the emission range, creation time, attempts and acknowledgement time.
    for (end_ms, created_ms, attempt_count, acknowledged_ms) in [
        (1, 0.0, 1, 100.0),
        (2, 0.0, 1, 1_000.0),
        (3, 0.0, 2, 1_000.0),
        (4, 0.0, 1, 1_001.0),
        (5, 7_000.0, 1, 7_100.0),
    ] {
        let index = ledger.append_bulk(end_ms, created_ms);
        (0..attempt_count).for_each(|_| ledger.record_attempt(index..index + 1));
        ledger.record_acknowledgement(index..index + 1, acknowledged_ms);
    }
    let expected = [create_span(2, true, 1), create_span(3, true, 2), create_span(4, false, 1)];
    assert_eq!(ledger.list_visible_spans(6_000.0, 6_500.0), expected);
}

#[test]
fn accepts_every_class_on_diverse_data_with_doubtful_lines_or_another_generator() {
    let dataset = &*DIVERSE_DATASET;
    let exact_spans = [create_span(NOW_MS, true, 1)];
    let doubtful_spans = [create_span(NOW_MS - 6_000, true, 1), create_span(NOW_MS + 3_000, false, 2)];
    let slots = [(0, 200), (FIRST_DRILL_DOWN_SLOT, 400), (FIRST_WIDE_SLOT, 30)];
    for slot in slots.into_iter().flat_map(|(first, slot_count)| first..first + slot_count) {
        let search = build_search(dataset, slot, 62_000.0);
        let request = search.build_request(dataset);
        let response = reference_engine::build_response(
            &request,
            reference_engine::list_matches(&request, &DIVERSE_DOCUMENTS),
        );
        let shipper_index = dataset.services[search.service_index].shipper_index;
        for (spans, generator_count) in [(&exact_spans[..], 1), (&doubtful_spans, 1), (&exact_spans, 3)] {
            let get_spans = |service: &Service| {
                (service.shipper_index % generator_count == shipper_index % generator_count).then_some(spans)
            };
            let oracle = Oracle::new(dataset, &search, get_spans, 0.02);
            assert_eq!(get_verdict(&oracle, response.clone()), "accepted", "{search:?}");
        }
    }
}

/// Returns whether the search has a match that could be dropped, duplicated and altered.
fn assert_damaged_line_rejected(search: &Search) -> bool {
    let (spans, request) = ([create_span(NOW_MS, true, 1)], search.build_request(&DIVERSE_DATASET));
    let oracle = Oracle::new(&DIVERSE_DATASET, search, |_| Some(&spans[..]), 0.02);
    let matches = reference_engine::list_matches(&request, &DIVERSE_DOCUMENTS);
    let correct = reference_engine::build_response(&request, matches.clone());
    assert_eq!(get_verdict(&oracle, correct.clone()), "accepted", "{search:?}");
    // The line is one that the answer shows: a hit, or a member of a returned bucket.
    let shape = DIVERSE_DATASET.services[search.service_index].shape;
    let terms_path = search.terms.map(|(field, _)| shape.get_field_path(field));
    let top_key = &correct["aggregations"]["terms"]["buckets"][0]["key"];
    let is_shown = |document: &&Document| terms_path.is_none_or(|path| document.get_field(path) == top_key);
    let Some(index) = matches.iter().position(is_shown) else { return false };
    let original = matches[index];
    let duplicate = Document { id: original.id.clone() + "x", ..original.clone() };
    let mut altered = original.clone();
    match (terms_path, search.histogram_interval_ms) {
        (Some(path), _) => altered.set_field(path, json!("altered")),
        (None, Some(interval_ms)) if search.hit_count == 0 => altered.timestamp_ms -= interval_ms,
        _ => altered.source = altered.source.replace("eu-west-1", "eu-west-2"),
    }
    // A count shows an alteration only if the line stops matching, which equals a drop.
    let damage_count = if search.class == SearchClass::Alert { 2 } else { 3 };
    for (damage, replacement) in
        [("dropped", vec![]), ("duplicated", vec![original, &duplicate]), ("altered", vec![&altered])]
            .into_iter()
            .take(damage_count)
    {
        let mut damaged = matches.clone();
        damaged.splice(index..=index, replacement);
        let verdict = get_verdict(&oracle, reference_engine::build_response(&request, damaged));
        assert_ne!(verdict, "accepted", "a line was {damage} in {search:?}");
    }
    true
}

#[test]
fn rejects_a_dropped_duplicated_or_altered_line_in_every_class_and_kind_of_step() {
    for kind in StepKind::ALL {
        let build_step = |seed: u64| {
            let mut drill_down = DrillDown::new(&DIVERSE_DATASET, seed as usize % SERVICE_COUNT, seed);
            drill_down.draw_step(NOW_MS);
            drill_down.apply_step(kind, NOW_MS)
        };
        let damaged_count = (0..16).map(build_step).filter(assert_damaged_line_rejected).count();
        assert!(damaged_count >= 8, "only {damaged_count} steps of kind {kind:?} have a match");
    }
    for class in SearchClass::list_classes(false) {
        let slots =
            (0..).flat_map(|offset| [0, FIRST_DRILL_DOWN_SLOT, FIRST_WIDE_SLOT].map(|first| first + offset));
        let searches = slots.map(|slot| build_search(&DIVERSE_DATASET, slot, 60_000.0));
        let searches = searches.filter(|search| search.class == class).take(16);
        let damaged_count = searches.filter(assert_damaged_line_rejected).count();
        assert!(damaged_count >= 4, "only {damaged_count} searches of class {class:?} have a match");
    }
}

#[test]
fn rejects_wrong_metrics_inside_terms() {
    let spans = [create_span(NOW_MS, true, 1)];
    for (metric, pointer, increment, expected) in [
        (Metric::DistinctCount(Field::Pod), "distinct/value", 1, "distinct count"),
        (Metric::DistinctCount(Field::User), "distinct/value", -1, "distinct count"),
        (Metric::Percentiles(Measure::ResponseBytes), "percentiles/values/50.0", 600, "percentile 50"),
    ] {
        let search = Search::new(SearchClass::DrillDown, 0, NOW_MS - HOUR_MS..NOW_MS);
        let search = Search { terms: Some((Field::Route, 5)), metric: Some(metric), ..search };
        let request = search.build_request(&DIVERSE_DATASET);
        let mut response = reference_engine::build_response(
            &request,
            reference_engine::list_matches(&request, &DIVERSE_DOCUMENTS),
        );
        change_number(&mut response, &format!("/aggregations/terms/buckets/1/{pointer}"), increment);
        let oracle = Oracle::new(&DIVERSE_DATASET, &search, |_| Some(&spans[..]), 0.02);
        assert_verdict(&get_verdict(&oracle, response), expected);
    }
}
