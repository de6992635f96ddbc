//! Seeded documents whose fields are sparse, multi-valued and of mixed types.

use dunlin_schema::{FieldMapping, FieldType, Mapping};
use fastrand::Rng;
use serde_json::{Value as Json, json};

use crate::harness::*;

pub const WORDS: [&str; 12] =
    ["disk", "Disk", "slow", "retry", "timeout", "timed", "out", "ERROR", "café", "db-7", "req4f9a21", "42"];
pub const UNDECLARED_FIELDS: [&str; 12] = [
    "message",
    "level",
    "tags",
    "status",
    "took",
    "mixed",
    "seen",
    "user.name",
    "user.id",
    "trace",
    "big",
    "flag",
];
pub const DECLARED_FIELDS: [(&str, FieldType); 10] = [
    ("host", FieldType::Keyword),
    ("count", FieldType::Long),
    ("ratio", FieldType::Float),
    ("load", FieldType::Double),
    ("born", FieldType::Date),
    ("precise", FieldType::DateNanos),
    ("address", FieldType::Ip),
    ("active", FieldType::Boolean),
    ("body", FieldType::Text),
    ("body.raw", FieldType::Keyword),
];
pub const MAX_HOST_LENGTH: u32 = 8;
pub const TIME_SPAN: i64 = 3 * 3_600_000 * MILLISECOND;

pub fn create_mapping() -> Mapping {
    let declare_field = |(name, field_type): (&str, FieldType)| {
        let mut field = FieldMapping::new(field_type);
        field.ignore_above = (name == "host").then_some(MAX_HOST_LENGTH);
        field.source_path = (name == "body.raw").then(|| "body".to_owned());
        (name.to_owned(), field)
    };
    Mapping { fields: DECLARED_FIELDS.into_iter().map(declare_field).collect(), ..Mapping::default() }
}

pub fn pick<T: Clone>(random: &mut Rng, items: &[T]) -> T {
    items[random.usize(..items.len())].clone()
}

pub fn generate_words(random: &mut Rng, max_count: usize) -> String {
    (0..random.usize(1..=max_count)).map(|_| pick(random, &WORDS)).collect::<Vec<_>>().join(" ")
}

/// Many rows share a millisecond, and some a nanosecond.
pub fn generate_time(random: &mut Rng) -> i64 {
    let offset = if random.bool() {
        random.i64(0..TIME_SPAN)
    } else {
        TIME_SPAN / 12 * random.i64(0..12) + 400_000 * random.i64(0..4)
    };
    START_TIME + offset
}

/// A value that fits `path`. Floats are multiples of 1/4 where sums decide an order.
pub fn generate_value(random: &mut Rng, path: &str) -> Json {
    match path {
        "message" | "body" | "body.raw" => {
            let max_count = if random.u8(..20) == 0 { 60 } else { 6 };
            json!(generate_words(random, max_count))
        }
        "level" => json!(pick(random, &["INFO", "INFO", "WARN", "ERROR", "error", ""])),
        "tags" | "user.name" => json!(generate_words(random, 2)),
        "host" => json!(pick(random, &["web-1", "web-2", "Web-3", "db", "7", "a-very-long-name"])),
        "trace" => json!(format!("{:x}", 0x4bf9_2f35_0000_u64 + 7_919 * random.u64(..60))),
        "status" => json!(pick(random, &[200, 200, 201, 404, 500, 503])),
        "user.id" | "count" => json!(random.i64(-20..60)),
        "took" | "load" if random.bool() => json!(random.i64(0..50)),
        "took" | "load" => json!(random.i64(-20..200) as f64 / 4.0),
        "ratio" => json!(random.i64(0..30) as f64 / 10.0),
        "big" => pick(
            random,
            &[
                json!(i64::MAX),
                json!(i64::MIN),
                json!(u64::MAX),
                json!((1_i64 << 53) + 1),
                json!((1_i64 << 53) as f64),
                json!(1e30),
            ],
        ),
        "seen" | "born" | "precise" | "@timestamp" => json!(format_date(generate_time(random))),
        "address" => {
            json!(pick(random, &["10.0.0.1", "10.0.0.200", "10.1.2.3", "192.168.0.1", "::1", "2001:db8::7"]))
        }
        "flag" | "active" => json!(random.bool()),
        _ => match pick(random, &["took", "took", "level", "flag", "seen", "tags", "numeral"]) {
            "numeral" => json!(random.i64(0..50).to_string()),
            other_path => generate_value(random, other_path),
        },
    }
}

fn generate_source(random: &mut Rng) -> Json {
    let mut source = json!({});
    let declared_paths = DECLARED_FIELDS.iter().map(|field| field.0).filter(|name| *name != "body.raw");
    for path in UNDECLARED_FIELDS.into_iter().chain(declared_paths) {
        let is_dense = matches!(path, "message" | "status" | "took" | "trace");
        let has_wrong_type =
            matches!(path, "host" | "count" | "load" | "active" | "address") && random.u8(..6) == 0;
        let value_path = if has_wrong_type { "mixed" } else { path };
        let value = match random.u8(..12) {
            _ if is_dense => generate_value(random, path),
            0..3 => continue,
            3 => Json::Null,
            4..7 if matches!(path, "tags" | "mixed" | "count" | "body" | "born") => {
                (0..random.usize(..4)).map(|_| generate_value(random, value_path)).collect()
            }
            _ => generate_value(random, value_path),
        };
        match path.split_once('.') {
            Some((object, key)) if random.bool() => source[object][key] = value,
            _ => source[path] = value,
        }
    }
    source
}

pub fn generate_documents(random: &mut Rng, count: u64, shard_count: u16) -> Vec<Document> {
    let delete_percent = pick(random, &[0, 10, 60]);
    let generate_document = |sequence| Document {
        client_id: (random.u8(..3) == 0).then(|| format!("id-{sequence}")),
        is_deleted: random.u8(..100) < delete_percent,
        ..Document::new(generate_time(random), random.u16(..shard_count), sequence, &generate_source(random))
    };
    (1..=count).map(generate_document).collect()
}
