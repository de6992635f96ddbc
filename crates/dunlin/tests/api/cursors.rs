//! Paging with the returned cursors gives exactly the hits or buckets of one large page.

use fastrand::Rng;
use serde_json::{Value, json};

use crate::client::*;

const SEED_COUNT: u64 = 42;
/// From this seed on, the first index makes every undeclared value but a date a keyword.
const FIRST_KEYWORD_TEMPLATE_SEED: u64 = 24;
const FIELD_COUNT: usize = 6;
const DOCUMENTS_PER_INDEX: usize = 14;
const SEARCHES_PER_SEED: usize = 12;

const NUMBER_TYPES: &[&str] = &["", "long", "double", "float", "half_float", "scaled_float"];
const DATE_TYPES: &[&str] = &["", "date", "date_nanos"];
const OTHER_TYPES: &[&str] = &["", "keyword", "ip", "boolean", "long", "float", "date", "date_nanos"];
const FORMATS: &[&str] = &[
    "epoch_millis",
    "epoch_second",
    "strict_date_optional_time",
    "strict_date_optional_time_nanos",
    "dd.MM.yyyy HH:mm:ss.SSS",
    "yyyy-MM-dd",
    "HH:mm",
    "yyyy",
];

fn generate_number(random: &mut Rng) -> Value {
    match random.u8(..6) {
        0 => json!(random.i64(-3..4)),
        1 => json!((1 << 53) + random.i64(-2..4)),
        2 => json!(i64::MAX - random.i64(0..3)),
        3 => json!(f64::from(random.u8(..9) as f32 / 10.0)),
        _ => json!(f64::from(random.i8(-3..9)) / 10.0),
    }
}

fn generate_date(random: &mut Rng) -> Value {
    let (day, second) = (random.u8(1..3), random.u8(..3));
    let fraction = random.choice(["", ".001", ".123", ".123456", ".123456789"]).unwrap();
    match random.u8(..8) {
        0 => json!(1_767_323_040_000 + random.i64(0..3_000)),
        1 => json!(format!("2026/01/0{day} 03:04:0{second}")),
        _ => json!(format!("2026-01-0{day}T03:04:0{second}{fraction}Z")),
    }
}

fn generate_any_value(random: &mut Rng) -> Value {
    let texts = ["10.0.0.2", "10.0.0.10", "::1", "true", "false", "7", "2026", "0.1", "-", "", "now", "ann"];
    match random.u8(..7) {
        0 => generate_number(random),
        1 => generate_date(random),
        2 => json!(random.bool()),
        _ => json!(random.choice(texts).unwrap()),
    }
}

/// The empty type leaves a field undeclared.
fn generate_mappings(random: &mut Rng) -> Value {
    let mut properties = json!({});
    let fields = (0..FIELD_COUNT)
        .map(|field| (format!("f{field}"), [NUMBER_TYPES, DATE_TYPES, OTHER_TYPES][field % 3]));
    for (name, types) in fields.chain([("@timestamp".to_owned(), DATE_TYPES)]) {
        match *random.choice(types).unwrap() {
            "" => {}
            "scaled_float" => properties[name] = json!({"type": "scaled_float", "scaling_factor": 100}),
            field_type => properties[name] = json!({"type": field_type}),
        }
    }
    let mut mappings = json!({"properties": properties});
    let template = match random.u8(..5) {
        0 => json!({"match_mapping_type": "string", "mapping": {"type": "keyword", "ignore_above": 1024}}),
        1 => json!({"match_mapping_type": "double", "mapping": {"type": "float"}}),
        _ => return mappings,
    };
    mappings["dynamic_templates"] = json!([{"generated": template}]);
    mappings
}

fn generate_document(random: &mut Rng, id: usize) -> Value {
    let mut source = json!({"id": id, "@timestamp": generate_date(random)});
    for field in 0..FIELD_COUNT {
        let generate_value = [generate_number, generate_date, generate_any_value][field % 3];
        let value_count = random.choice([0, 1, 1, 1, 2, 3]).unwrap();
        source[format!("f{field}")] = (0..value_count).map(|_| generate_value(random)).collect();
    }
    source
}

/// The name of a field, and options that a sort key and a composite source share.
fn generate_key(random: &mut Rng) -> (String, Value) {
    let field = random.usize(..=FIELD_COUNT);
    let mut options = json!({"order": random.choice(["asc", "desc"])});
    if random.u8(..3) == 0 {
        options["format"] = json!(random.choice(FORMATS));
    }
    (if field == FIELD_COUNT { "@timestamp".to_owned() } else { format!("f{field}") }, options)
}

fn generate_sort_key(random: &mut Rng) -> Value {
    let (name, mut options) = generate_key(random);
    if random.bool() {
        options["mode"] = json!(random.choice(["min", "max", "sum", "avg", "median"]));
    }
    if random.u8(..4) == 0 {
        options["numeric_type"] = json!(random.choice(["date", "date_nanos", "long", "double"]));
    }
    match random.u8(..6) {
        0 => options["missing"] = json!("_first"),
        1 if name == "f0" || name == "f1" => options["missing"] = json!(2),
        _ => {}
    }
    json!({name: options})
}

fn generate_composite_source(random: &mut Rng, index: usize) -> Value {
    let (name, mut options) = generate_key(random);
    (options["field"], options["missing_bucket"]) = (json!(name), json!(random.bool()));
    let mut kind = "terms";
    if name == "f1" && random.bool() {
        (kind, options["fixed_interval"]) = ("date_histogram", json!("1s"));
    }
    json!({format!("s{index}"): {kind: options}})
}

async fn create_index(client: &Client, index: &str, mappings: Value, documents: impl Iterator<Item = Value>) {
    client.fetch_json(&format!("PUT /{index}"), json!({"mappings": mappings})).await;
    let body: String =
        documents.map(|source| format!("{}\n{source}\n", json!({"index": {"_id": source["id"]}}))).collect();
    assert_eq!(client.fetch_json(&format!("POST /{index}/_bulk?refresh"), body).await["errors"], false);
}

fn list_hits(response: &Value) -> Vec<Value> {
    response["hits"]["hits"].as_array().unwrap().iter().map(|hit| json!([hit["_id"], hit["sort"]])).collect()
}

/// Returns the ids and sort values of the large page.
async fn check_search_after(client: &Client, path: &str, mut search: Value, page_size: usize) -> Vec<Value> {
    let request_line = &format!("POST {path}/_search?_source=false");
    search["size"] = json!(1_000);
    let expected = list_hits(&client.fetch_json(request_line, &search).await);
    assert!(!expected.is_empty(), "{path} {search}");
    search["size"] = json!(page_size);
    for expected_page in expected.chunks(page_size).chain([&[][..]]) {
        let page = list_hits(&client.fetch_json(request_line, &search).await);
        assert_eq!(page, expected_page, "{path} {search}");
        search["search_after"] = page.last().map_or(Value::Null, |hit| hit[1].clone());
    }
    expected
}

async fn check_scroll(client: &Client, path: &str, search: &Value, expected: &[Value]) {
    let mut response = client.fetch_json(&format!("POST {path}/_search?scroll=1m&size=5"), search).await;
    for expected_page in expected.chunks(5) {
        assert_eq!(
            collect_values(&response["hits"]["hits"], "/_id"),
            collect_values(&json!(expected_page), "/0"),
            "{path} {search}"
        );
        response =
            client.fetch_json("POST /_search/scroll", json!({"scroll_id": response["_scroll_id"]})).await;
    }
    assert_eq!(response["hits"]["hits"], json!([]));
}

async fn check_composite(client: &Client, path: &str, sources: Vec<Value>, page_size: usize) {
    let fetch_page = async |composite: &Value| {
        let search = json!({"size": 0, "aggs": {"keys": {"composite": composite}}});
        client.fetch_json(&format!("POST {path}/_search"), search).await["aggregations"]["keys"].take()
    };
    let mut composite = json!({"sources": sources, "size": 10_000});
    let expected = fetch_page(&composite).await;
    composite["size"] = json!(page_size);
    for expected_page in expected["buckets"].as_array().unwrap().chunks(page_size).chain([&[][..]]) {
        let page = fetch_page(&composite).await;
        assert_eq!(page["buckets"], json!(expected_page), "{path} {composite}");
        composite["after"] = page["after_key"].clone();
    }
}

async fn check_seed(client: &Client, seed: u64) {
    let random = &mut Rng::with_seed(seed);
    for index in 0..1 + seed as usize % 3 {
        let mut mappings = generate_mappings(random);
        if seed >= FIRST_KEYWORD_TEMPLATE_SEED && index == 0 {
            mappings["dynamic_templates"] = json!([
                {"dates": {"match_mapping_type": "date", "mapping": {"type": "date"}}},
                {"keywords": {"match": "f*", "mapping": {"type": "keyword"}}},
            ]);
        }
        let ids = index * DOCUMENTS_PER_INDEX..(index + 1) * DOCUMENTS_PER_INDEX;
        create_index(
            client,
            &format!("seed-{seed}-{index}"),
            mappings,
            ids.map(|id| {
                let mut source = generate_document(random, id);
                if seed >= FIRST_KEYWORD_TEMPLATE_SEED && id == 0 {
                    // A first value of another kind would make `f1` a keyword, which a date histogram refuses.
                    source["f1"] = json!(["2026-01-01T03:04:00Z", source["f1"]]);
                }
                source
            }),
        )
        .await;
    }
    let path = &format!("/seed-{seed}-*");
    let id = client.fetch_json(&format!("POST {path}/_pit?keep_alive=10m"), "").await["id"].take();
    for search_index in 0..SEARCHES_PER_SEED {
        let mut sort: Vec<_> = (0..random.usize(1..3)).map(|_| generate_sort_key(random)).collect();
        let page_size = random.usize(1..4);
        if search_index % 3 == 0 {
            let slice = json!({"id": 0, "max": 1 + seed % 3});
            check_search_after(
                client,
                "",
                json!({"pit": {"id": id}, "sort": sort, "slice": slice}),
                page_size,
            )
            .await;
            continue;
        }
        sort.push(json!(random.choice(["_doc", "id"])));
        let search = json!({"sort": sort});
        let expected = check_search_after(client, path, search.clone(), page_size).await;
        if search_index == 1 {
            check_scroll(client, path, &search, &expected).await;
        }
        let sources = (0..random.usize(1..3)).map(|index| generate_composite_source(random, index)).collect();
        check_composite(client, path, sources, 2 * page_size).await;
    }
    for _ in 0..SEARCHES_PER_SEED {
        let mut sort = generate_sort_key(random);
        let name = list_keys(&sort)[0].to_owned();
        match name.as_str() {
            "f0" | "f3" => sort[&name]["missing"] = json!(random.i64(-3..4)),
            "f1" | "f4" if sort[&name]["format"].is_null() => {
                sort[&name]["missing"] = json!("2026-01-01T03:04:01Z")
            }
            _ => {}
        }
        let search = json!({"sort": sort, "collapse": {"field": name}});
        check_search_after(client, path, search, random.usize(1..4)).await;
    }
}

#[tokio::test]
async fn pages_equal_one_large_page() {
    let (_cluster, client) = start_cluster(&[]).await;
    futures::future::join_all((0..SEED_COUNT).map(|seed| check_seed(&client, seed))).await;
}

/// Creates one index for each of `types`, with `values` in the field `value`.
async fn create_typed_indexes(client: &Client, prefix: &str, types: &[&str], values: &[Value]) {
    for (index, field_type) in types.iter().enumerate() {
        let create_document = |(row, value)| json!({"id": index * values.len() + row, "value": value});
        let mappings = json!({"properties": {"value": {"type": field_type}}});
        create_index(
            client,
            &format!("{prefix}-{index}"),
            mappings,
            values.iter().enumerate().map(create_document),
        )
        .await;
    }
}

async fn fetch_sort_values(client: &Client, prefix: &str, options: Value) -> Value {
    let search = json!({"sort": [{"value": options}, "id"]});
    collect_values(&json!(check_search_after(client, &format!("/{prefix}-*"), search, 1).await), "/1")
}

async fn check_units(client: Client) {
    create_typed_indexes(&client, "dates", &["date", "date_nanos"], &[json!("1970-01-01T00:00:01.5Z")]).await;
    for (options, expected) in [
        (json!({}), json!([[1_500_000_000, 0], [1_500_000_000, 1]])),
        (json!({"numeric_type": "date"}), json!([[1_500, 0], [1_500, 1]])),
        (json!({"format": "epoch_millis"}), json!([["1500", 0], ["1500", 1]])),
        (
            json!({"format": "yyyy"}),
            json!([["1970", 0, "exact:1500000000,"], ["1970", 1, "exact:1500000000,"]]),
        ),
    ] {
        assert_eq!(fetch_sort_values(&client, "dates", options).await, expected);
    }
    let search = json!({"sort": "value", "search_after": [1, "exact:1,2"]});
    client.assert_error("POST /dates-*/_search", search, 400, "was not returned with these values").await;
    create_typed_indexes(&client, "floats", &["float", "double"], &[json!(0.1)]).await;
    assert_eq!(
        fetch_sort_values(&client, "floats", json!({})).await,
        json!([[0.1, 1], [f64::from(0.1_f32), 0]])
    );
}

async fn keeps_the_unit_of_a_cursor(client: Client) {
    let values =
        ["1.000500", "1", "1.000200", "2.000500"].map(|second| json!(format!("2026-01-02T03:04:0{second}Z")));
    create_typed_indexes(&client, "units", &["date"], &values).await;
    let definition = json!({"mappings": {"properties": {"value": {"type": "date_nanos"}}}}).to_string();
    let formatted_options = FORMATS.iter().map(|format| json!({"format": format}));
    for options in formatted_options.chain([json!({})]) {
        for (request_line, body) in [("PUT /units-new", definition.as_str()), ("DELETE /units-new", "")] {
            let mut search = json!({"sort": [{"value": options}, "_doc"]});
            let hits = list_hits(&client.fetch_json("POST /units-*/_search", &search).await);
            client.fetch_json(request_line, body).await;
            for (index, hit) in hits.iter().enumerate() {
                search["search_after"] = hit[1].clone();
                let page = list_hits(&client.fetch_json("POST /units-*/_search", &search).await);
                // An `exact:` element depends on the searched mappings.
                let pointer = if options == json!({}) { "" } else { "/0" };
                assert_eq!(
                    collect_values(&json!(page), pointer),
                    collect_values(&json!(hits[index + 1..]), pointer),
                    "{request_line} {search}"
                );
            }
        }
    }
}

async fn reads_missing_in_the_declared_type(client: Client) {
    create_typed_indexes(&client, "sparse", &["long"], &[json!(200)]).await;
    create_index(&client, "sparse-1", json!({}), [json!({"id": 1})].into_iter()).await;
    assert_eq!(
        fetch_sort_values(&client, "sparse", json!({"missing": "0"})).await,
        json!([[0, 1], [200, 0]])
    );
}

async fn check_modes(client: Client) {
    create_typed_indexes(
        &client,
        "longs",
        &["long"],
        &[json!([1, 2]), json!([922_337_203_685_477_777_i64, 2])],
    )
    .await;
    create_typed_indexes(&client, "times", &["date_nanos"], &[json!([1_000, 1_001])]).await;
    for (prefix, mode, expected) in [
        ("longs", "sum", json!([[3, 0], [922_337_203_685_477_779_i64, 1]])),
        ("longs", "avg", json!([[1.5, 0], [461_168_601_842_738_890_i64, 1]])),
        ("times", "median", json!([[1_000_500_000, 0]])),
    ] {
        assert_eq!(fetch_sort_values(&client, prefix, json!({"mode": mode})).await, expected);
    }
}

async fn check_collapse(client: Client) {
    create_typed_indexes(&client, "groups", &["long"], &[json!([1, 5]), json!([1, 3]), json!(3), json!(2)])
        .await;
    let mut search = json!({"sort": {"value": "desc"}, "collapse": {"field": "value"}});
    let expected = check_search_after(&client, "/groups-0", search.clone(), 1).await;
    assert_eq!(collect_values(&json!(expected), "/1"), json!([[5], [3], [2]]));
    search["pit"] = json!({"id": client.fetch_json("POST /groups-0/_pit?keep_alive=10m", "").await["id"]});
    assert_eq!(check_search_after(&client, "", search, 1).await, expected);
}

#[tokio::test]
async fn sort_values_are_exact_and_have_one_unit() {
    let (_cluster, client) = start_cluster(&[]).await;
    run_cases!(
        client,
        check_units,
        keeps_the_unit_of_a_cursor,
        reads_missing_in_the_declared_type,
        check_modes,
        check_collapse
    );
}
