//! Seeded mutations of valid input. No input may cause a panic, and every refusal is the client's error.

use dunlin_core::{ErrorKind, Result};
use dunlin_dsl::{
    IndexFields, ResponseMetadata, parse_multi_search, parse_search, write_mapping, write_search_response,
};
use dunlin_query::PartialResult;
use dunlin_schema::parse_mapping;
use fastrand::Rng;
use serde_json::{Value, json};

use crate::NOW;
use crate::responses::build_response;

const FRAGMENTS: [&str; 44] = [
    "\\",
    "\"",
    "(",
    ")",
    "[",
    "]",
    "{",
    "}",
    "*",
    "?",
    "~",
    "^",
    ":",
    "/",
    "+",
    "-",
    "!",
    "|",
    "||",
    " ",
    " AND ",
    " TO ",
    ">",
    "<=",
    "\\u12",
    "é",
    "😀",
    "\u{3000}",
    "now",
    "/d",
    "+999999999999999999y",
    ".",
    ",",
    "'",
    "%",
    "#",
    "0",
    "1e308",
    "-9223372036854775808",
    "18446744073709551616",
    "2147483647",
    "yyyy",
    "SSSSSSSSS",
    "9999-12-31",
];

fn build_seed_bodies() -> Vec<Value> {
    let histogram = json!({"field": "t", "calendar_interval": "1d", "offset": "-6h", "time_zone": "Europe/Berlin", "format": "yyyy-MM-dd['T'HH]", "extended_bounds": {"min": "now-1d/d", "max": 1_767_323_045_000_i64}});
    let pipelines = json!({
        "m": {"extended_stats": {"field": "n", "sigma": 2, "format": "#,##0.0%"}},
        "d": {"derivative": {"buckets_path": "m.avg", "unit": "1h"}},
        "f": {"moving_fn": {"buckets_path": "_count", "window": 2, "script": "MovingFunctions.holt(values, 0.3, 0.1)"}},
        "s": {"bucket_script": {"buckets_path": {"a": "_count"}, "script": {"source": "params.a > 1 ? -(params.a % params.k) : 2.5", "params": {"k": 3}}}},
    });
    vec![
        json!({"query": {"query_string": {"query": "a:(b OR \"c d\"~2)^3 -e* /f.+/ g:[1 TO now/d} h~1 i:>=2", "fields": ["m^2"], "minimum_should_match": "2<75%"}}}),
        json!({"query": {"query_string": {"query": "(a.b:1 OR 10.0.0.1:80) - http://c/d* e(f) \"for user\" g::h", "match_fragments": true}}, "highlight": {"fields": {"*": {}}}}),
        json!({"query": {"simple_query_string": {"query": "a + (\"b c\"~1 | -d*) e~2 \\f", "flags": "ALL"}}, "highlight": {"fields": {"*": {"fragment_size": 5, "no_match_size": 3}}}}),
        json!({"query": {"category": {"fields": ["message", "n"], "value": ".*?card.*?"}}}),
        json!({"query": {"match": {"message": "card for user"}}, "highlight": {"fields": {"message": {"fragment_size": 7, "number_of_fragments": 2}}}}),
        json!({"query": {"bool": {"filter": [{"range": {"t": {"gte": "02 Jan 26 3:04 PM +01:00||-1M/w", "format": "dd MMM yy h:mm a XXX||epoch_second"}}}, {"regexp": {"r": {"value": "a[b-c]&~d", "flags": "NONE"}}}, {"fuzzy": {"f": {"value": "a", "fuzziness": "AUTO:3,6"}}}]}}}),
        json!({"sort": [{"t": {"missing": "2026-01-02T03:04:05.678Z"}}], "search_after": [1], "size": 5, "timeout": "5s", "_source": {"includes": ["h*.name"], "excludes": ["n"]}, "fields": ["*", {"field": "n", "format": "0.00"}, {"field": "seen", "format": "YYYY-'W'ww-e SSS z"}]}),
        json!({"aggs": {"h": {"date_histogram": histogram, "aggs": pipelines}, "r": {"ip_range": {"field": "ip", "ranges": [{"mask": "10.0.0.0/8"}]}}}}),
        json!({"aggs": {"c": {"composite": {"sources": [{"k": {"terms": {"field": "k"}}}], "after": {"k": "a"}}}, "r": {"range": {"field": "n", "ranges": [{"from": 1}, {"to": 2}]}}}}),
    ]
}

fn mutate_text(random: &mut Rng, text: &str) -> String {
    let start = text.floor_char_boundary(random.usize(..=text.len()));
    let end = text.ceil_char_boundary(start + random.usize(..3));
    [&text[..start], FRAGMENTS[random.usize(..FRAGMENTS.len())], &text[end..]].concat()
}

/// Changes one value of the tree, usually a leaf.
fn mutate_value(random: &mut Rng, value: &mut Value) {
    match value {
        _ if random.u8(..30) == 0 => {
            *value = random
                .choice([json!(null), json!([]), json!({}), json!(-1), json!(""), json!([value])])
                .unwrap()
        }
        Value::Object(members) if !members.is_empty() => {
            let index = random.usize(..members.len());
            mutate_value(random, members.values_mut().nth(index).unwrap());
        }
        Value::Array(elements) if !elements.is_empty() => {
            let index = random.usize(..elements.len());
            mutate_value(random, &mut elements[index]);
        }
        Value::String(text) => *text = mutate_text(random, text),
        _ => *value = mutate_text(random, &value.to_string()).into(),
    }
}

fn generate_input(random: &mut Rng, seed: &Value) -> Vec<u8> {
    let mut value = seed.clone();
    (0..random.u8(1..4)).for_each(|_| mutate_value(random, &mut value));
    let mut bytes = value.to_string().into_bytes();
    if random.u8(..10) == 0 {
        let index = random.usize(..bytes.len());
        bytes[index] = random.u8(..);
    }
    bytes
}

/// Checks an error's kind, and returns the value otherwise.
fn check_refusal<T>(result: Result<T>) -> Option<T> {
    let client_kinds =
        [ErrorKind::InvalidArgument, ErrorKind::Parsing, ErrorKind::Unsupported, ErrorKind::LimitExceeded];
    result.inspect_err(|error| assert!(client_kinds.contains(&error.kind), "{error:?}")).ok()
}

#[test]
fn survives_mutated_searches() {
    let (mut random, mut response) = (Rng::with_seed(1), build_response(Vec::new(), Vec::new()));
    for seed in build_seed_bodies() {
        crate::parse_body(&seed, "").unwrap();
        let mut accepted_count = 0;
        for _ in 0..5_000 {
            let input = generate_input(&mut random, &seed);
            for item in check_refusal(parse_multi_search(&input, &[])).into_iter().flatten() {
                check_refusal(parse_search(&input[item.line_range], &item.parameters, NOW));
            }
            let Some(search) = check_refusal(parse_search(&input, &[], NOW)) else { continue };
            accepted_count += 1;
            let mut output = Vec::new();
            let Some(result) = check_refusal(PartialResult::default().finalize(&search.request)) else {
                continue;
            };
            response.result.aggregations = result.aggregations;
            if check_refusal(write_search_response(
                &mut output,
                &search,
                &response,
                ResponseMetadata::default(),
            ))
            .is_some()
            {
                serde_json::from_slice::<Value>(&output).unwrap();
            }
        }
        assert!(accepted_count > 250, "only {accepted_count} mutations of {seed} are valid");
    }
}

#[test]
fn describes_every_accepted_mapping() {
    let (mut random, seed) = (Rng::with_seed(2), crate::mapping::build_mapping_json());
    for _ in 0..5_000 {
        let input = generate_input(&mut random, &seed);
        if let Some(mapping) = check_refusal(parse_mapping(&input)) {
            let mut output = Vec::new();
            let index = IndexFields {
                name: "logs",
                mapping_sources: &[input.into()],
                rules: &mapping.rules,
                stored_fields: &Default::default(),
            };
            write_mapping(&mut output, index).unwrap();
            serde_json::from_slice::<Value>(&output).unwrap();
        }
    }
}
