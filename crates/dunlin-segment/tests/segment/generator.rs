//! Random documents in the many spellings that JSON allows, each with the values that it must index.

use std::fmt::Write;

use dunlin_core::{Epoch, SegmentId, SequenceNumber, ShardId, Timestamp};
use dunlin_schema::Mapping;
use dunlin_segment::{
    BuiltSegment, GroupLimits, InputRow, Number, build_segment_with_limits, validate_document,
};
use fastrand::Rng;

#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    String(String),
    Number(Number),
}

#[derive(Clone, Debug)]
pub struct Document {
    pub timestamp: Timestamp,
    pub sequence: SequenceNumber,
    pub epoch: Epoch,
    pub version: u64,
    pub client_id: Option<String>,
    pub source: String,
    /// By dotted path, in document order.
    pub values: Vec<(String, Value)>,
}

pub fn make_segment_id(number: u64) -> SegmentId {
    SegmentId { shard: ShardId(3), epoch: Epoch(9), number }
}

pub fn build_documents(number: u64, documents: &[Document], limits: GroupLimits) -> BuiltSegment {
    let rows = documents.iter().map(|document| InputRow {
        timestamp: document.timestamp,
        sequence: document.sequence,
        epoch: document.epoch,
        version: document.version,
        client_id: document.client_id.as_deref(),
        source: document.source.as_bytes(),
    });
    build_segment_with_limits(make_segment_id(number), &Mapping::default(), rows.collect(), limits).unwrap()
}

pub fn sort_documents(documents: &mut [Document]) {
    documents.sort_by_key(|document| (document.timestamp, document.sequence));
}

const KEYS: &[&str] = &["a", "b", "a.b", "", ".", "é", "k\"\n", "a\u{0}", "items", "null"];
const WORDS: &[&str] = &[
    "request",
    "Request",
    "timeout",
    "completed",
    "GET",
    "a",
    "v1",
    "V1",
    "500",
    "7",
    "192.0.2.1",
    "a.b",
    "x_y",
    "İx",
    "\u{212a}",
    "k",
    "café",
    "É1",
    "日本",
    "🔥",
    "\u{fffd}",
    "it's",
];
const SEPARATORS: &[&str] =
    &[" ", " ", " ", "/", "=", ": ", ".", "\n\t", "\"", "\\", "<&>", "\u{1}", "-", ""];
const NUMBERS: &[&str] = &[
    "0",
    "-0",
    "-0.0",
    "0.0",
    "1.50",
    "1.0",
    "100.000",
    "0.001",
    "-12.5",
    "1e3",
    "1E-7",
    "2.5e+300",
    "1e999",
    "-1e999",
    "9223372036854775807",
    "-9223372036854775808",
    "9223372036854775808",
    "18446744073709551615",
    "18446744073709551616",
    "-9223372036854775809",
    "0.12345678901234567891",
    "0.30000000000000004",
    "999999999999999.9",
    "0.00000000000000001",
    "0.000000000000000000001",
    "123456789012345.0",
    "99999999999999.9",
];

pub struct Generator {
    pub rng: Rng,
    next_sequence: u64,
    /// Out of 16, how often a document has random members and spellings.
    irregularity: u8,
    client_id_rate: u8,
    message_variety: u64,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let (irregularity, client_id_rate) = ([0, 1, 8, 16][rng.usize(..4)], [0, 1, 16][rng.usize(..3)]);
        let message_variety = [150, u64::MAX, u64::MAX][rng.usize(..3)];
        Self { rng, next_sequence: 1, irregularity, client_id_rate, message_variety }
    }

    pub fn choose_limits(&mut self) -> GroupLimits {
        GroupLimits {
            max_rows: [7, 150, 400, 16_384][self.rng.usize(..4)],
            max_source_bytes: [20_000, 16 << 20, 16 << 20][self.rng.usize(..3)],
            chunk_bytes: [512, 8_192, 256 << 10][self.rng.usize(..3)],
        }
    }

    /// The timestamps are within `duration_ms` after `start_ms`.
    pub fn generate_documents(&mut self, count: usize, start_ms: i64, duration_ms: i64) -> Vec<Document> {
        let mut generate = || {
            let nanos = if self.irregularity > 1 && self.rng.bool() { self.rng.i64(0..1_000_000) } else { 0 };
            let timestamp =
                (1_799_000_000_000 + start_ms + self.rng.i64(0..=duration_ms)) * 1_000_000 + nanos;
            self.generate_document(timestamp)
        };
        let mut documents: Vec<_> = (0..count).map(|_| generate()).collect();
        if self.rng.bool() {
            self.rng.shuffle(&mut documents);
        }
        documents
    }

    fn generate_document(&mut self, timestamp: Timestamp) -> Document {
        let is_irregular = self.rng.u8(..16) < self.irregularity;
        let mut writer =
            DocumentWriter { rng: self.rng.fork(), is_irregular, source: String::new(), values: Vec::new() };
        let rng = &mut self.rng;
        writer.write_punctuation("{");
        writer.write_member("level", |writer, path| {
            writer.write_string(path, ["INFO", "INFO", "ERROR", ""][rng.usize(..4)])
        });
        if !is_irregular || rng.bool() {
            writer.write_member("@timestamp", |writer, _| writer.write_timestamp(timestamp));
        }
        let message = generate_text(&mut Rng::with_seed(rng.u64(..self.message_variety)), 24);
        writer.write_member("message", |writer, path| writer.write_string(path, &message));
        let id = Rng::with_seed(rng.u64(..2_000)).u128(..);
        writer.write_member("trace", |writer, path| writer.write_string(path, &format!("{id:032x}")));
        if rng.bool() {
            let uuid = format!("{:08x}-{:04x}-{:012x}", id as u32, rng.u16(..4), (id >> 80) as u64);
            writer.write_member("uuid", |writer, path| writer.write_string(path, &uuid));
            writer.write_member("took", |writer, path| {
                writer.write_number(path, &format!("{:?}", f64::from(rng.i32(-999..99_999)) / 100.0))
            });
        }
        writer
            .write_member("status", |writer, path| writer.write_number(path, &rng.u32(200..600).to_string()));
        if rng.u8(..4) == 0 {
            writer.write_member("lines", |writer, path| {
                writer.write_punctuation("[");
                for _ in 0..rng.usize(..5) {
                    writer.write_string(path, &generate_text(rng, 16));
                    writer.source.push(',');
                }
                writer.close_container("]");
            });
        }
        if is_irregular {
            writer.write_random_members("", 3);
        }
        writer.close_container("}");
        let parsed = validate_document(writer.source.as_bytes())
            .unwrap_or_else(|error| panic!("{error}: {}", writer.source));
        assert!(parsed.is_none_or(|parsed| parsed == timestamp), "{parsed:?} {timestamp}: {}", writer.source);
        self.next_sequence += rng.u64(1..4);
        Document {
            timestamp,
            sequence: SequenceNumber(self.next_sequence),
            epoch: Epoch(rng.u32(1..3)),
            version: if is_irregular { rng.u64(..) } else { 1 },
            client_id: (rng.u8(..16) < self.client_id_rate)
                .then(|| format!("{:08x}{}", rng.u32(..3_000), if is_irregular { " é" } else { "" })),
            source: writer.source,
            values: writer.values,
        }
    }
}

fn generate_text(rng: &mut Rng, max_words: usize) -> String {
    let mut text = String::new();
    let word_limit = if rng.bool() { 13 } else { WORDS.len() };
    for _ in 0..rng.usize(..max_words) {
        match rng.u16(..400) {
            0 => text.extend(
                (0..rng.usize(250..600))
                    .map(|index| if index == 300 { '1' } else { ['a', 'a', '.', 'B'][index % 4] }),
            ),
            1..30 => write!(text, "Id{}", rng.u32(..100_000)).unwrap(),
            _ => text.push_str(WORDS[rng.usize(..word_limit)]),
        }
        text.push_str(SEPARATORS[rng.usize(..SEPARATORS.len())]);
    }
    text
}

struct DocumentWriter {
    rng: Rng,
    is_irregular: bool,
    source: String,
    values: Vec<(String, Value)>,
}

impl DocumentWriter {
    fn write_whitespace(&mut self) {
        if self.is_irregular && self.rng.u8(..8) == 0 {
            self.source.push_str([" ", "\n  ", "\t", "\r\n"][self.rng.usize(..4)]);
        }
    }

    fn write_punctuation(&mut self, punctuation: &str) {
        self.write_whitespace();
        self.source.push_str(punctuation);
        self.write_whitespace();
    }

    fn close_container(&mut self, bracket: &str) {
        self.source.truncate(self.source.trim_end_matches(',').len());
        self.write_punctuation(bracket);
    }

    fn write_member(&mut self, key: &str, write_value: impl FnOnce(&mut Self, &str)) {
        self.write_whitespace();
        self.write_quoted(key);
        self.write_punctuation(":");
        write_value(self, key);
        self.write_whitespace();
        self.source.push(',');
    }

    fn write_quoted(&mut self, text: &str) {
        let style = if self.is_irregular { self.rng.u8(..10) } else { 0 };
        self.source.push('"');
        for character in text.chars() {
            let uses_unicode_escape = match style {
                1 | 2 => !character.is_ascii(),
                3 => "<>&".contains(character),
                4 => self.rng.u8(..8) == 0,
                _ => false,
            };
            match character {
                '\u{fffd}' if style == 5 => self.source.push_str("\\udc00"),
                '/' if style == 2 => self.source.push_str("\\/"),
                _ if uses_unicode_escape => {
                    for unit in character.encode_utf16(&mut [0; 2]) {
                        self.source +=
                            &if style == 2 { format!("\\u{unit:04X}") } else { format!("\\u{unit:04x}") };
                    }
                }
                '"' | '\\' | '\0'..' ' => {
                    let quoted = serde_json::to_string(&character).unwrap();
                    self.source.push_str(&quoted[1..quoted.len() - 1]);
                }
                _ => self.source.push(character),
            }
        }
        self.source.push('"');
    }

    fn write_string(&mut self, path: &str, text: &str) {
        self.write_quoted(text);
        self.values.push((path.to_owned(), Value::String(text.to_owned())));
    }

    fn write_number(&mut self, path: &str, text: &str) {
        let number = match (text.parse(), text.parse()) {
            (Ok(value), _) => Number::Integer(value),
            (_, Ok(value)) => Number::Unsigned(value),
            _ => Number::Float(text.parse::<f64>().unwrap().clamp(f64::MIN, f64::MAX)),
        };
        self.source.push_str(text);
        self.values.push((path.to_owned(), Value::Number(number)));
    }

    fn write_timestamp(&mut self, timestamp: Timestamp) {
        let instant = jiff::Timestamp::from_nanosecond(timestamp.into()).unwrap();
        let zoned = instant.to_zoned_datetime(
            jiff::tz::Offset::from_seconds(self.rng.i32(-20..20) * 1_800).unwrap().to_time_zone(),
        );
        let is_whole_millisecond = timestamp % 1_000_000 == 0;
        match if self.is_irregular { self.rng.u8(..8) } else { 0 } {
            0 if is_whole_millisecond => self.write_quoted(&format!("{instant:.3}")),
            1 => self.write_quoted(&zoned.strftime("%Y-%m-%d %H:%M:%S,%N%z").to_string()),
            2 => self.write_quoted(&zoned.strftime("%Y/%m/%dT%H:%M:%S%.f%:z").to_string()),
            3 => self.write_quoted(&zoned.strftime("%Y-%m-%dT%H:%M:%S%.f%:z").to_string()),
            4 if is_whole_millisecond => self.source += &(timestamp / 1_000_000).to_string(),
            5 => self.source += &format!("{}.{:09}", timestamp / 1_000_000_000, timestamp % 1_000_000_000),
            6 => self.write_quoted(&timestamp.to_string()),
            _ => self.write_quoted(&instant.to_string()),
        }
    }

    fn write_random_members(&mut self, prefix: &str, depth: usize) {
        for _ in 0..self.rng.usize(..4) {
            let key = KEYS[self.rng.usize(..KEYS.len())];
            self.write_member(key, |writer, key| writer.write_random_value(&format!("{prefix}{key}"), depth));
        }
    }

    fn write_random_value(&mut self, path: &str, depth: usize) {
        let mut rng = self.rng.fork();
        match rng.u8(..if depth == 0 { 7 } else { 10 }) {
            0 => self.source.push_str("null"),
            1 => {
                let value = rng.bool();
                self.source += &value.to_string();
                self.values.push((path.to_owned(), Value::Number(Number::Boolean(value))));
            }
            2 => self.write_number(path, NUMBERS[rng.usize(..NUMBERS.len())]),
            3 => self.write_number(path, &(rng.i64(..) >> rng.u32(..64)).to_string()),
            4 => self.write_number(
                path,
                &format!("{:.*}", rng.usize(..20), (rng.f64() - 0.5) * 10_f64.powi(rng.i32(-3..12))),
            ),
            5 | 6 => self.write_string(path, &generate_text(&mut rng, 4)),
            7 => {
                self.write_punctuation("{");
                self.write_random_members(&format!("{path}."), depth - 1);
                self.close_container("}");
            }
            _ => {
                self.write_punctuation("[");
                for _ in 0..rng.usize(..4) {
                    self.write_random_value(path, depth - 1);
                    self.source.push(',');
                }
                self.close_container("]");
            }
        }
    }
}
