//! Seeded log lines, with every documented spelling of times and numbers, in indexes of several layouts and mappings.

use fastrand::Rng;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde_json::{Value, json};

use crate::cluster::Cluster;

pub const SECOND: i64 = 1_000;
pub const MINUTE: i64 = 60 * SECOND;
pub const DAY: i64 = 1_440 * MINUTE;
/// 2010-11-07T02:31:00Z, when the date ran backward in St. John's.
const TRANSITION_TIME: i64 = 1_289_097_060_000;
const SMALL_INDEX_COUNT: usize = 12;

const TIME_FORMATS: [&str; 24] = [
    "%Y-%m-%dT%H:%M:%S%.3fZ",
    "%Y-%m-%dT%H:%M:%S%.9fZ",
    "%Y-%m-%dT%H:%M:%S",
    "%Y-%m-%dT%H:%MZ",
    "%Y-%m-%dT%H:%M:%S+00",
    "%Y-%m-%d %H:%M:%S UTC",
    "%Y-%m-%d %H:%M:%S +0000",
    "%Y/%m/%d %H:%M:%S",
    "%Y/%m/%d %H:%M:%S,%3f",
    "%Y-%m-%dT%H:%M:%S+00:00Z",
    "%Y%m%dT%H%M%SZ",
    "%a, %d %b %Y %H:%M:%S GMT",
    "%d/%b/%Y:%H:%M:%S +0000",
    "%Y-%m-%d %H:%M:%S%.f +0000 UTC",
    "%a %b %e %H:%M:%S %Y",
    "%a %b %e %H:%M:%S UTC %Y",
    "%a %b %d %Y %H:%M:%S GMT+0000 (Coordinated Universal Time)",
    "%b %-d, %Y %-I:%M:%S %p",
    "%d-%b-%Y %H:%M:%S%.3f",
    "%d-%b-%Y %H:%M:%S UTC",
    "%d/%b/%Y %H:%M:%S",
    "%d/%b/%Y:%H:%M:%S%.3f",
    "%d %b %Y %H:%M:%S%.3f",
    "%Y.%m.%d %H:%M:%S%.6f",
];
const TIME_SPELLING_COUNT: usize = TIME_FORMATS.len() + 9;

/// Values that do not fit the usual type of their field, or that are written unusually.
const IRREGULAR_VALUES: [&str; 30] = [
    "null",
    "\"\"",
    "\"-\"",
    "\"n/a\"",
    "true",
    "\"false\"",
    "404",
    "\"404\"",
    "404.0",
    "4.04e2",
    "4E+2",
    "1.10",
    "\"1.1\"",
    "-0",
    "-0.0",
    "\"007\"",
    "9007199254740993",
    "18446744073709551615",
    "-9223372036854775808",
    "1e30",
    "1e-7",
    "5551234567890",
    "[]",
    "[500,200]",
    "[\"task\",7,\"error\"]",
    "\"2026-01-02\"",
    "\"2026-01-02-13\"",
    "\"ta\u{17f}k\"",
    "\"TAS\u{212a}\"",
    "\"\u{130}nfo\"",
];
pub const WORDS: [&str; 12] = [
    "request",
    "Timeout",
    "slow",
    "query",
    "größe",
    "pool",
    "don't",
    "task",
    "user_name",
    "日本語",
    "api.example.com",
    "GET",
];

pub struct Document {
    pub index: String,
    pub id: String,
    pub time: i64,
    /// Each path with its JSON text.
    pub fields: Vec<(&'static str, String)>,
}

pub struct Corpus {
    /// With the deleted and replaced ones.
    pub documents: Vec<Document>,
    /// The start of the minute in which the corpus was created.
    pub end_time: i64,
}

pub fn format_time(time: i64) -> String {
    format!("{:.3}", Timestamp::from_millisecond(time).unwrap())
}

/// Returns JSON text.
fn spell_time(time: i64, spelling: usize, random: &mut Rng) -> String {
    let nanoseconds = i128::from(time) * 1_000_000 + random.i128(0..1_000_000);
    let timestamp = Timestamp::from_nanosecond(nanoseconds).unwrap();
    match spelling.checked_sub(TIME_FORMATS.len()) {
        None => format!("\"{}\"", timestamp.strftime(TIME_FORMATS[spelling])),
        Some(0) => {
            let offset = TimeZone::get("Europe/Paris").unwrap().to_offset(timestamp);
            format!("\"{}[Europe/Paris]\"", timestamp.display_with_offset(offset))
        }
        Some(1) => format!("\"{:.3}\"", timestamp.display_with_offset(jiff::tz::offset(-5))),
        Some(2) => (time / SECOND).to_string(),
        Some(3) => format!("{}.{:03}", time / SECOND, time % SECOND),
        Some(4) => time.to_string(),
        Some(5) => format!("\"{time}\""),
        Some(6) => (nanoseconds / 1_000).to_string(),
        Some(7) => nanoseconds.to_string(),
        Some(_) => format!("[\"{}\"]", format_time(time)),
    }
}

fn generate_message(random: &mut Rng, trace_id: &str) -> String {
    let [first, second] = [(); 2].map(|()| random.choice(WORDS).unwrap());
    match random.u8(..40) {
        0..4 => format!("connection refused by 10.0.{}.{}:5432", random.u8(..3), random.u8(..)),
        4..8 => format!("span {} of order ORD-{} closed", &trace_id[..16], random.u32(..1_000_000)),
        8 => format!("\u{1b}[31m{first}\u{1b}[0m {second}\nat line {}", random.u8(..)),
        9 => format!("{first} {}", trace_id.repeat(9)),
        10..25 => format!("GET /api/{first}/{} took {}ms", random.u16(..), random.u16(..900)),
        _ => format!("{first} {second} {} {first}.", random.u32(..)),
    }
}

/// Regular values of every field but the time.
fn generate_fields(random: &mut Rng, number: usize, time: i64) -> Vec<(&'static str, String)> {
    let trace_id = format!("{:032x}", random.u128(..));
    let mut draw_skewed = |count: f64| count.powf(random.f64()) as usize;
    let mut fields = vec![
        ("level", json!(["", "info", "debug", "WARN", "error"][draw_skewed(5.0)])),
        ("host", json!(format!("node{:02}", draw_skewed(40.0)))),
        ("status", json!([0, 200, 204, 404, 500, 503][draw_skewed(6.0)])),
        ("user", json!(1_000_000 + draw_skewed(1e7) * 618_033 % 90_000_000)),
        ("#stream", json!(["", "stdout", "stderr"][draw_skewed(3.0)])),
        ("pod", json!(format!("p{}", random.u16(..3_000)))),
        ("duration", json!(f64::from(random.i32(-50..4_000)) / 8.0)),
        ("created", json!(format_time(time - random.i64(..=0).rem_euclid(3 * DAY)))),
        ("client.ip", json!(format!("10.0.{}.{}", random.u8(..3), random.u8(..20)))),
        ("cached", json!(random.bool())),
        ("message", json!(generate_message(random, &trace_id))),
        ("trace_id", json!(trace_id)),
        ("number", json!(number)),
    ];
    if random.u8(..3) == 0 {
        fields.push(("tags", (0..random.u8(1..4)).map(|_| random.choice(WORDS)).collect()));
    }
    if random.u8(..100) == 0 {
        fields.extend([("error.message", json!("pool exhausted")), ("error.code", json!(random.u8(..4)))]);
    }
    fields.into_iter().map(|(path, value)| (path, value.to_string())).collect()
}

fn create_index_body(name: &str) -> Value {
    let keywords =
        json!({"match_mapping_type": "string", "mapping": {"type": "keyword", "ignore_above": 64}});
    match name {
        "hot" => {
            json!({"settings": {"number_of_shards": 2}, "aliases": {"filtered": {"filter": {"match": {"message": "took"}}}}})
        }
        "typed" => json!({"mappings": {"properties": {
            "@timestamp": {"type": "date", "format": "dd/MM/yyyy HH:mm||strict_date_optional_time||epoch_millis"},
            "level": {"type": "keyword"},
            "host": {"type": "keyword", "ignore_above": 6},
            "pod": {"type": "keyword"},
            "status": {"type": "long"},
            "duration": {"type": "float"},
            "created": {"type": "date"},
            "client": {"properties": {"ip": {"type": "ip"}}},
            "cached": {"type": "boolean"},
            "message": {"type": "text", "fields": {"keyword": {"type": "keyword"}}},
            "trace_id": {"type": "keyword"},
        }}}),
        "small-0" | "small-1" | "small-2" => {
            json!({"mappings": {"dynamic_templates": [{"strings": keywords}]}})
        }
        "small-5" | "small-6" => json!({
            "mappings": {"dynamic_templates": [
                {"floats": {"match_mapping_type": "double", "mapping": {"type": "float"}}},
                {"dates": {"match_mapping_type": "date", "mapping": {"type": "date_nanos", "format": "dd/MMM/yyyy HH:mm:ss||strict_date_optional_time"}}},
                {"codes": {"match": "status", "mapping": {"type": "long"}}},
                {"names": {"match": "pod", "mapping": {"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 4}}}}},
            ]},
            "aliases": {"filtered": {"filter": {"term": {"level": "info"}}}},
        }),
        "small-7" => json!({
            "settings": {"index.query.default_field": ["message", "level", "error.*"]},
            "mappings": {"date_detection": false},
            "aliases": {"filtered": {"filter": {"range": {"duration": {"gte": 100}}}}},
        }),
        "odd-alias" => json!({"mappings": {"properties": {
            "@timestamp": {"type": "alias", "path": "created"},
            "created": {"type": "date"},
        }}}),
        "odd-types" => json!({"mappings": {"properties": {
            "@timestamp": {"type": "date_nanos"},
            "created": {"type": "long"},
            "status": {"type": "double"},
            "user": {"type": "keyword"},
        }}}),
        _ => json!({}),
    }
}

impl Corpus {
    /// The first line is regular, so that the types are the usual ones, except in `small-8` and `small-9`.
    fn generate_bulk(
        &mut self,
        random: &mut Rng,
        index: &str,
        row_count: usize,
        times: std::ops::Range<i64>,
    ) -> String {
        // Most shortcuts need columns of one type, so half of the bulks have no irregular value.
        let has_odd_types = matches!(index, "small-8" | "small-9");
        let irregular_percent = if has_odd_types { 30 } else { [0, 0, 1, 8][random.usize(..4)] };
        let common_spelling = if random.bool() { 0 } else { random.usize(..TIME_SPELLING_COUNT) };
        let (has_mixed_spellings, mut body) = (random.u8(..3) == 0, String::new());
        for row in 0..row_count {
            let (number, time) = (self.documents.len(), random.i64(times.clone()));
            let mut fields = generate_fields(random, number, time);
            for (path, text) in
                fields.iter_mut().filter(|(path, _)| (row > 0 || has_odd_types) && *path != "number")
            {
                if random.u8(..100) < irregular_percent {
                    *text = match (*path, random.u8(..3)) {
                        ("created", 0 | 1) => spell_time(time, random.usize(..TIME_SPELLING_COUNT), random),
                        ("host", 0) => json!({"keyword": "node01"}).to_string(),
                        _ => random.choice(IRREGULAR_VALUES).unwrap().to_owned(),
                    };
                }
            }
            let spelling =
                if has_mixed_spellings { random.usize(..TIME_SPELLING_COUNT) } else { common_spelling };
            let timestamp = match (index, random.u8(..100)) {
                ("old", 0) => "\"1500-03-01T00:00:00Z\"".to_owned(),
                ("old", 1) => "\"3000-03-01T00:00:00.5Z\"".to_owned(),
                ("typed", 0) => {
                    format!("\"{}\"", Timestamp::from_millisecond(time).unwrap().strftime("%d/%m/%Y %H:%M"))
                }
                // The declared format reads every number as milliseconds.
                ("typed", _) => spell_time(time, spelling % (TIME_FORMATS.len() + 2), random),
                _ => spell_time(time, spelling, random),
            };
            match index {
                "odd-alias" => {}
                _ => fields.push(("@timestamp", timestamp)),
            }
            if index.starts_with("odd") && row < 3 {
                let created = self.end_time - row as i64 * MINUTE;
                let created = if index == "odd-types" { json!(created) } else { json!(format_time(created)) };
                fields
                    .iter_mut()
                    .filter(|field| field.0 == "created")
                    .for_each(|field| field.1 = created.to_string());
                fields.push(("_doc_count", (row + 1).to_string()));
            }
            let document = Document { index: index.to_owned(), id: format!("line-{number}"), time, fields };
            body += &document.format_action();
            self.documents.push(document);
        }
        body
    }

    async fn send_bulks(cluster: &Cluster, bodies: Vec<String>) {
        for body in bodies {
            let response =
                cluster.send_to_scanner("/_bulk?refresh=true&filter_path=errors,items.*.error", &body).await;
            assert!(response.body["errors"] == false, "{:.2000}", response.to_string());
            // Without a search, one segment would have the rows of many bulks, and span too long to join a run.
            assert_eq!(cluster.send_to_scanner("/*/_count", &json!({})).await.status, 200);
        }
    }

    /// The indexes of each target of an ES|QL query stay within its limit of 10,000 rows.
    pub async fn write_indexes(cluster: &Cluster, random: &mut Rng) -> Self {
        let end_time = Timestamp::now().as_millisecond() / MINUTE * MINUTE;
        let mut corpus = Self { documents: Vec::new(), end_time };
        let small_names = (0..SMALL_INDEX_COUNT).map(|number| format!("small-{number}"));
        let small_names = Vec::from_iter(small_names.chain(["odd-alias", "odd-types"].map(str::to_owned)));
        for name in small_names.iter().map(String::as_str).chain(["hot", "typed", "old"]) {
            cluster.put_resource(name, &create_index_body(name)).await;
        }
        let mut bodies = Vec::new();
        for step in 0..16 {
            let start_time = end_time - (18 - step) * 30 * SECOND;
            let (recent_times, row_count) = (start_time..start_time + 40 * SECOND, random.usize(250..500));
            let old_span = [90 * MINUTE, 3 * DAY, 60 * DAY][step as usize % 3];
            let mut body = corpus.generate_bulk(random, "hot", row_count, recent_times.clone());
            body += &corpus.generate_bulk(random, "typed", 150, recent_times.clone());
            body += &corpus.generate_bulk(
                random,
                "old",
                100,
                TRANSITION_TIME - old_span / 3..TRANSITION_TIME + old_span,
            );
            for name in small_names.iter().filter(|_| step % 8 == 0) {
                let row_count = random.usize(3..60);
                body += &corpus.generate_bulk(random, name, row_count, recent_times.clone());
            }
            bodies.push(body);
        }
        Self::send_bulks(cluster, bodies).await;
        corpus
    }

    /// Deletes, replaces and adds some lines.
    pub async fn change_documents(&mut self, cluster: &Cluster, random: &mut Rng) {
        let mut body = String::new();
        for _ in 0..100 {
            let number = random.usize(..self.documents.len());
            let document = &mut self.documents[number];
            if random.bool() {
                body += &format!("{}\n", json!({"delete": {"_index": document.index, "_id": document.id}}));
            } else {
                document.fields.retain(|(path, _)| matches!(*path, "@timestamp" | "_doc_count"));
                document.fields.extend(generate_fields(random, number, document.time));
                body += &document.format_action();
            }
        }
        for (index, row_count) in [("hot", 300), ("typed", 50), ("small-3", 10)] {
            body += &self.generate_bulk(random, index, row_count, self.end_time - 2 * MINUTE..self.end_time);
        }
        Self::send_bulks(cluster, vec![body]).await;
    }
}

impl Document {
    /// The two lines of a bulk.
    fn format_action(&self) -> String {
        let members = Vec::from_iter(self.fields.iter().map(|(path, text)| match path.split_once('.') {
            Some(("client", name)) => format!(r#""client":{{"{name}":{text}}}"#),
            _ => format!(r#""{path}":{text}"#),
        }));
        format!("{}\n{{{}}}\n", json!({"index": {"_index": self.index, "_id": self.id}}), members.join(","))
    }

    /// One value at `path`, if it has any.
    pub fn choose_value(&self, path: &str, random: &mut Rng) -> Option<Value> {
        let text = &self.fields.iter().find(|field| field.0 == path)?.1;
        let value = match serde_json::from_str(text).unwrap() {
            Value::Array(values) => random.choice(values)?,
            value => value,
        };
        (!value.is_null() && !value.is_object()).then_some(value)
    }
}

pub fn choose_irregular_value(random: &mut Rng) -> Value {
    let values = IRREGULAR_VALUES.iter().map(|text| serde_json::from_str::<Value>(text).unwrap());
    random.choice(Vec::from_iter(values.filter(|value| !value.is_null() && !value.is_array()))).unwrap()
}
