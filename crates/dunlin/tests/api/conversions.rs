//! Formats, and values that are read as another type than their JSON's.

use serde_json::{Value, json};

use crate::aggregations::{assert_refusal, create_index, run_aggregation};
use crate::client::*;

#[tokio::test]
async fn converts_and_formats_values() {
    let (_cluster, client) = start_cluster(&[]).await;
    run_cases!(
        client,
        formats_numbers,
        reads_numbers_for_formatted_dates,
        reads_zone_abbreviations,
        keeps_the_offset_in_a_repeated_hour,
        ignores_the_minimum_of_a_negation,
        refuses_multi_fields_of_number_templates,
        refuses_unsupported_bucket_paths,
        describes_quoted_numbers,
        applies_the_minimum_to_required_tokens,
        pages_past_half_floats_that_overflow,
        reads_padded_numbers,
        unquotes_fields_only_in_their_mixed_index,
    );
}

async fn formats_numbers(client: Client) {
    create_index(
        &client,
        "formats",
        json!({"properties": {"day": {"type": "date"}, "declared_size": {"type": "long"}, "declared_count": {"type": "long"}}}),
        &[json!({"size": -1234, "ratio": 0.1, "tie": 2.5, "large": 1e23, "count": 250, "id": i64::MAX, "day": "2027-01-08",
            "declared_size": -1234, "declared_count": 250})],
    )
    .await;
    let create_aggregation = |format| json!({"min": {"field": "size", "format": format}});
    for (format, expected) in [
        ("0.0'%'", "-1234.0%"),
        ("0‰", "-1234000‰"),
        ("0.###E0", "-1.234E3"),
        ("00.0E00", "-12.3E02"),
        ("0.00;(0.00)", "(1234.00)"),
        ("'#'0 o''c", "-#1234 o'c"),
        ("0.", "-1234."),
        (".#", "-1234.0"),
    ] {
        for field in ["size", "declared_size"] {
            let minimum = json!({"min": {"field": field, "format": format}});
            assert_eq!(run_aggregation(&client, "formats", minimum).await["value_as_string"], expected);
        }
    }
    let minimum = json!({"min": {"field": "declared_size", "format": "epoch_millis"}});
    assert_eq!(run_aggregation(&client, "formats", minimum).await["value_as_string"], "-epoch_millis1234");
    for format in ["##0.#E0", "0,0.[000]", "0.0.0", "0.0e+0", "0#", "0.#0", "0,", "0E", "0%%", "¤0", "0 s."]
    {
        assert_refusal(&client, "formats", create_aggregation(format), "is not supported").await;
    }
    for (field, format, expected) in [
        ("ratio", "0.00000000000000000000", "0.10000000000000000000"),
        ("ratio", "0.####################E0", "1E-1"),
        ("id", "#,###", "9,223,372,036,854,775,807"),
        ("declared_size", "epoch_millis", "-epoch_millis1234"),
        ("tie", "0E0%", "3E2%"),
        ("tie", "0E0", "2E0"),
        ("count", "0E0", "2E2"),
        ("declared_count", "0E0", "2E2"),
        ("large", "0.################E0", "9.999999999999999E22"),
        ("day", "00:00 dd.MM", "00:00 08.01"),
    ] {
        let result =
            run_aggregation(&client, "formats", json!({"terms": {"field": field, "format": format}})).await;
        assert_eq!(result["buckets"][0]["key_as_string"], expected);
    }
    let range = json!({"range": {"field": "declared_size", "format": "yyyy", "ranges": [{"to": 5}]}});
    assert_eq!(run_aggregation(&client, "formats", range).await["buckets"][0]["key"], "*-yyyy5");
    for (option, expected) in [("docvalue_fields", json!("yyyy250")), ("fields", json!(250))] {
        let result = client
            .fetch_json(
                "POST /formats/_search",
                json!({option: [{"field": "declared_count", "format": "yyyy"}]}),
            )
            .await;
        assert_eq!(result["hits"]["hits"][0]["fields"]["declared_count"][0], expected);
    }
}

async fn reads_numbers_for_formatted_dates(client: Client) {
    let mappings = json!({"properties": {"end": {"type": "date", "format": "epoch_second"}}});
    create_index(&client, "seconds", mappings, &[json!({"end": 1_767_323_045})]).await;
    let terms = json!({"terms": {"field": "end", "include": [1_767_323_045]}});
    assert_eq!(run_aggregation(&client, "seconds", terms).await["buckets"][0]["doc_count"], 1);
    let range = json!({"range": {"field": "end", "ranges": [{"from": 1_767_323_000_000_i64}]}});
    assert_eq!(
        run_aggregation(&client, "seconds", range).await["buckets"][0],
        json!({"key": "1767323000-*", "from": 1.767_323e12, "from_as_string": "1767323000", "doc_count": 1})
    );
}

async fn reads_zone_abbreviations(client: Client) {
    let mappings = json!({"properties": {"end": {"type": "date", "format": "yyyy-MM-dd HH:mm z"}}});
    create_index(&client, "zones", mappings, &[json!({"end": "2026-07-02 03:04 EDT"})]).await;
    let result = run_aggregation(&client, "zones", json!({"max": {"field": "end"}})).await;
    assert_eq!(result["value"], 1_782_975_840_000.0);
}

async fn keeps_the_offset_in_a_repeated_hour(client: Client) {
    create_index(&client, "repeated", json!({}), &[json!({})]).await;
    for (bound, offset) in
        [("26T02:30||-1d", "+01:00"), ("24T02:30||+1d", "+02:00"), ("25T01:30||+2h", "+01:00")]
    {
        let ranges = json!([{"from": format!("2026-10-{bound}")}]);
        let range =
            json!({"date_range": {"field": "@timestamp", "time_zone": "Europe/Berlin", "ranges": ranges}});
        let result = run_aggregation(&client, "repeated", range).await;
        assert_eq!(result["buckets"][0]["from_as_string"], format!("2026-10-25T02:30:00.000{offset}"));
    }
}

async fn ignores_the_minimum_of_a_negation(client: Client) {
    client.write_numbers("negated", 0..3).await;
    let query =
        json!({"bool": {"must_not": {"term": {"number": 1}}, "should": [], "minimum_should_match": 1}});
    assert_eq!(client.fetch_json("POST /negated/_count", json!({"query": query})).await["count"], 2);
}

async fn refuses_multi_fields_of_number_templates(client: Client) {
    let create_definition = |name: &str| {
        let mapping = json!({"type": "long", "fields": {name: {"type": "keyword"}}});
        json!({"mappings": {"dynamic_templates": [{"integers": {"match_mapping_type": "long", "mapping": mapping}}]}})
    };
    client.assert_error("PUT /multi", create_definition("raw"), 400, "a multi-field").await;
    client.fetch_json("PUT /multi", create_definition("keyword")).await;
}

async fn refuses_unsupported_bucket_paths(client: Client) {
    client.write_numbers("paths", 0..1).await;
    for path in ["keys['0']>_count", "stats.std_upper"] {
        let children = json!({
            "keys": {"terms": {"field": "number"}},
            "stats": {"extended_stats": {"field": "number"}},
            "sum": {"cumulative_sum": {"buckets_path": path}},
        });
        let histogram = json!({"histogram": {"field": "number", "interval": 1}, "aggs": children});
        assert_refusal(&client, "paths", histogram, "is not supported").await;
    }
}

async fn describes_quoted_numbers(client: Client) {
    let sources = [
        json!({"a": 1, "b": true, "c": true, "d": 1}),
        json!({"a": "0.25", "b": "5", "c": "false", "d": "ann"}),
    ];
    create_index(&client, "quoted", json!({}), &sources).await;
    let response = client.fetch_json("GET /quoted/_mapping", "").await;
    let types = ["a", "b", "c", "d"].map(|name| &response["quoted"]["mappings"]["properties"][name]["type"]);
    assert_eq!(types.map(Value::as_str), ["double", "boolean", "boolean", "long"].map(Some));
}

async fn applies_the_minimum_to_required_tokens(client: Client) {
    create_index(&client, "required", json!({}), &[json!({"user": "ann-lee"})]).await;
    for (field, minimum, expected) in [("user", "1", 0), ("user", "50%", 1), ("user.keyword", "1", 1)] {
        for match_type in ["best_fields", "cross_fields"] {
            let options = json!({"query": "ann-lee", "fields": field, "type": match_type, "operator": "and", "minimum_should_match": minimum});
            let search = json!({"query": {"multi_match": options}});
            assert_eq!(
                client.fetch_json("POST /required/_count", &search).await["count"],
                expected,
                "{search}"
            );
        }
    }
}

async fn pages_past_half_floats_that_overflow(client: Client) {
    let mappings = json!({"properties": {"load": {"type": "half_float"}}});
    create_index(&client, "half", mappings, &[json!({"load": 1e39})]).await;
    let page = client.fetch_json("POST /half/_search", json!({"sort": "load"})).await;
    let search = json!({"sort": "load", "search_after": page["hits"]["hits"][0]["sort"]});
    assert_eq!(client.fetch_json("POST /half/_search", search).await["hits"]["hits"], json!([]));
}

async fn reads_padded_numbers(client: Client) {
    let mappings = json!({"properties": {"size": {"type": "byte", "ignore_malformed": false}}});
    create_index(&client, "padded", mappings, &[json!({"size": " 1"})]).await;
    let search = json!({"query": {"term": {"size": 1}}, "fields": ["size"]});
    let page = client.fetch_json("POST /padded/_search", search).await;
    assert_eq!(page["hits"]["hits"][0]["fields"]["size"], json!([1]));
}

async fn unquotes_fields_only_in_their_mixed_index(client: Client) {
    let document = json!({"zip": "01234", "kind": "quoted"});
    create_index(&client, "zips-a", json!({}), &[json!({"zip": 0}), document.clone()]).await;
    create_index(&client, "zips-b", json!({}), &[document]).await;
    let search = json!({"query": {"term": {"kind": "quoted"}}, "fields": ["zip"], "sort": "_index"});
    let page = client.fetch_json("POST /zips-*/_search", search).await;
    assert_eq!(
        [0, 1].map(|index| &page["hits"]["hits"][index]["fields"]["zip"][0]),
        [&json!(1234), &json!("01234")]
    );
}
