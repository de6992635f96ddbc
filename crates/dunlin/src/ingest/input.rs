//! Decompresses and decodes a file, and splits it into lines of JSON, CSV or text.

use std::borrow::Cow;
use std::io::{BufRead, BufReader, Chain, Cursor, Read};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use dunlin_api::quote_non_finite_numbers;
use dunlin_core::limits::MAX_DOCUMENT_BYTES;
use encoding_rs::{Encoding, UTF_8};
use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::de::IgnoredAny;
use tokio::sync::mpsc;

use super::container::SplitCharacters;
use super::csv_rows::CsvReader;
use super::file_type::{
    MIN_PADDING_BYTES, WIDE_ENCODING, find_unsupported_type, has_wide_characters, is_binary, is_binary_line,
};

const CONTROL_SEQUENCE_START: &str = "\x1b[";
const MAGIC_NUMBER_BYTES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum InputFormat {
    /// CSV if the first line is a header. Otherwise a line that is a JSON object is stored as it is, and any other is text.
    Auto,
    /// The same, for a file whose header need not name a time column.
    #[value(skip)]
    AutoWithCsvExtension,
    /// The first line names the columns.
    Csv,
    /// Every line is a JSON object.
    Ndjson,
    /// Every line becomes the field `message`.
    Text,
}

impl InputFormat {
    pub fn apply_file_name(self, path: &Path) -> Self {
        let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
        let has_csv_extension = name.split('.').skip(1).any(|extension| matches!(extension, "csv" | "tsv"));
        if self == Self::Auto && has_csv_extension { Self::AutoWithCsvExtension } else { self }
    }

    fn is_detected(self) -> bool {
        matches!(self, Self::Auto | Self::AutoWithCsvExtension)
    }
}

pub struct InputLine {
    /// From 1, counting blank lines. Unique: NUL padding inside a line counts as a line break.
    pub number: u64,
    /// An error is the reason why the line is refused.
    pub content: Result<LineContent, String>,
}

pub enum LineContent {
    /// An object.
    Json(String),
    CsvHeader(Box<CsvReader>),
    /// Any line after that, even a blank one. `CsvReader` joins them into rows.
    CsvLine(String),
    /// An object with a member for each cell that is not empty.
    CsvRow(String),
    Text(String),
    /// Text that starts as a JSON object does.
    InvalidJson(String),
    /// A row whose cell count differs from the header's.
    InvalidCsvRow(String),
}

fn check_first_bytes(first_bytes: &[u8], format: InputFormat) -> Result<()> {
    if let Some(name) = find_unsupported_type(first_bytes) {
        ensure!(
            name != WIDE_ENCODING,
            "it is {name}; pass --encoding utf-16le or utf-16be, or convert it to UTF-8"
        );
        bail!("it is {name}; convert it to uncompressed UTF-8");
    }
    ensure!(
        !format.is_detected() || !is_binary(first_bytes),
        "it is binary; convert it to uncompressed UTF-8, or pass --format text or --format ndjson"
    );
    ensure!(
        !format.is_detected() || !is_json_without_lines(first_bytes),
        "it is a JSON array or indented JSON; convert it to one object a line with `jq -c '.[]'` or `jq -c .`, \
         or pass --format text"
    );
    ensure!(
        format == InputFormat::Text || !has_only_carriage_returns(first_bytes),
        "its lines end with CR alone; convert it with `tr '\\r' '\\n'`, or pass --format text"
    );
    Ok(())
}

/// Returns `input` with a first buffer that has a LF, `min_byte_count` bytes or the whole input. One read of a pipe
/// returns only what has arrived so far.
fn buffer_first_line<R: BufRead>(mut input: R, min_byte_count: usize) -> Result<Chain<Cursor<Vec<u8>>, R>> {
    let mut first_bytes = Vec::new();
    loop {
        let bytes = input.fill_buf()?;
        first_bytes.extend_from_slice(bytes);
        let (byte_count, has_line_feed) = (bytes.len(), bytes.contains(&b'\n'));
        input.consume(byte_count);
        if byte_count == 0 || has_line_feed || first_bytes.len() >= min_byte_count {
            return Ok(Cursor::new(first_bytes).chain(input));
        }
    }
}

/// Sends every line that is not blank. Blocks, and returns early if the receiver is dropped.
pub fn read_lines(
    input: impl BufRead,
    format: InputFormat,
    encoding: Option<&'static Encoding>,
    sender: &mpsc::Sender<InputLine>,
) -> Result<()> {
    let mut input = buffer_first_line(input, MAGIC_NUMBER_BYTES)?;
    let (name, decoder): (_, Box<dyn Read>) = match input.fill_buf()? {
        [0x1f, 0x8b, ..] => ("gzip", Box::new(flate2::bufread::MultiGzDecoder::new(input))),
        // `pzstd` starts with a skippable frame.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            ("zstd", Box::new(zstd::Decoder::with_buffer(input)?))
        }
        _ => return decode_lines(input, format, encoding, sender),
    };
    decode_lines(BufReader::with_capacity(1 << 16, decoder), format, encoding, sender)
        .with_context(|| format!("in its {name} data"))
}

/// A byte order mark overrides `encoding`. With neither, invalid UTF-8 is ambiguous: its lines are sent with U+FFFD, and
/// the result is an error.
fn decode_lines(
    input: impl BufRead,
    format: InputFormat,
    encoding: Option<&'static Encoding>,
    sender: &mpsc::Sender<InputLine>,
) -> Result<()> {
    let mut input = buffer_first_line(input, MAX_DOCUMENT_BYTES)?;
    let first_bytes = input.fill_buf()?;
    match Encoding::for_bom(first_bytes).map(|(encoding, _)| encoding).or(encoding) {
        // The byte 0x0a can be part of another character, so decoding precedes the split into lines.
        Some(encoding) if !encoding.is_ascii_compatible() => {
            check_first_bytes(encoding.decode(first_bytes).0.as_bytes(), format)?;
            let decoder = DecodeReaderBytesBuilder::new().encoding(Some(encoding)).build(input);
            send_lines(BufReader::new(decoder), format, Some(UTF_8), sender)
        }
        encoding => {
            check_first_bytes(first_bytes, format)?;
            send_lines(input, format, encoding, sender)
        }
    }
}

fn send_lines(
    mut input: impl BufRead,
    format: InputFormat,
    encoding: Option<&'static Encoding>,
    sender: &mpsc::Sender<InputLine>,
) -> Result<()> {
    let (mut bytes, mut number, mut first_invalid_line_number) = (Vec::new(), 0, None);
    let (mut is_binary_data, mut split_characters) = (false, SplitCharacters::default());
    let (mut is_csv, mut is_first_line) = (false, true);
    loop {
        bytes.clear();
        skip_nul_bytes(&mut input)?;
        if input.by_ref().take(MAX_DOCUMENT_BYTES as u64 + 1).read_until(b'\n', &mut bytes)? == 0 {
            bytes = match (split_characters.take_remaining_line(), first_invalid_line_number) {
                (Some(line), _) => line,
                (None, None) => return Ok(()),
                (None, Some(line_number)) => bail!(
                    "invalid UTF-8 was stored as U+FFFD, first in line {line_number}; pass the file's encoding, \
                     as in --encoding latin1, or --encoding utf-8 to accept the replacement"
                ),
            };
        }
        if encoding.is_none_or(|encoding| encoding == UTF_8) {
            split_characters.realign_line(&mut bytes);
        }
        is_binary_data = format.is_detected() && is_binary_line(&bytes, is_binary_data);
        let text = if bytes.len() > MAX_DOCUMENT_BYTES && !bytes.ends_with(b"\n") {
            // The record after long padding is read as the next line.
            if !bytes.ends_with(&[0; MIN_PADDING_BYTES]) {
                input.skip_until(b'\n')?;
            }
            Err(format!("longer than {MAX_DOCUMENT_BYTES} bytes"))
        } else if is_binary_data {
            Err("binary data instead of UTF-8".into())
        } else if bytes.contains(&0) && has_wide_characters(&bytes) {
            Err(format!("{WIDE_ENCODING} instead of UTF-8"))
        } else {
            let (text, has_invalid_bytes) = encoding.unwrap_or(UTF_8).decode_without_bom_handling(&bytes);
            if has_invalid_bytes && encoding.is_none() {
                first_invalid_line_number.get_or_insert(number + 1);
            }
            Ok(text)
        };
        let mut remaining_text = Some(text.as_deref().unwrap_or_default());
        while let Some(records) = remaining_text {
            let record;
            (record, remaining_text) = split_at_padding(records);
            number += 1;
            let line = remove_color_codes(trim_line(record));
            let content = match &text {
                Err(reason) => Err(reason.clone()),
                _ if is_csv => Ok(LineContent::CsvLine(line.into_owned())),
                _ if line.trim().is_empty() => continue,
                _ if std::mem::take(&mut is_first_line)
                    && let Some(reader) = CsvReader::read_header(&line, format) =>
                {
                    is_csv = true;
                    Ok(LineContent::CsvHeader(Box::new(reader)))
                }
                _ => convert_line(&line, format),
            };
            if sender.blocking_send(InputLine { number, content }).is_err() {
                return Ok(());
            }
        }
    }
}

/// A file that was truncated while its writer kept its offset starts with any number of NUL bytes.
fn skip_nul_bytes(input: &mut impl BufRead) -> Result<()> {
    loop {
        match input.fill_buf()?.iter().take_while(|&&byte| byte == 0).count() {
            0 => return Ok(()),
            nul_count => input.consume(nul_count),
        }
    }
}

/// Returns the first record of `line`, and the rest if there is another. A run of NUL bytes separates records if it has
/// `MIN_PADDING_BYTES` or precedes a JSON object.
fn split_at_padding(line: &str) -> (&str, Option<&str>) {
    let line = trim_line(line);
    let records = line.match_indices('\0').find_map(|(index, _)| {
        let rest = line[index..].trim_start_matches('\0');
        let is_separator = line.len() - rest.len() - index >= MIN_PADDING_BYTES || rest.starts_with("{\"");
        is_separator.then_some((&line[..index], Some(rest)))
    });
    records.unwrap_or((line, None))
}

/// Whether a file starts with an array of objects, or with an object whose first key is on a later line. Its lines
/// would be stored as fragments of text.
fn is_json_without_lines(first_bytes: &[u8]) -> bool {
    let text = first_bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(first_bytes).trim_ascii_start();
    let array_content = text.strip_prefix(b"[").map(<[u8]>::trim_ascii_start);
    let Some(members) = array_content.unwrap_or(text).strip_prefix(b"{") else { return false };
    let is_indented = members.iter().take_while(|byte| byte.is_ascii_whitespace()).any(|&byte| byte == b'\n');
    members.trim_ascii_start().starts_with(b"\"") && (array_content.is_some() || is_indented)
}

/// Such a file would be stored as one line. The last byte may be the start of a CRLF.
fn has_only_carriage_returns(first_bytes: &[u8]) -> bool {
    !first_bytes.contains(&b'\n') && first_bytes.split_last().is_some_and(|(_, rest)| rest.contains(&b'\r'))
}

/// Removes ANSI SGR sequences, which would make a coloured JSON record invalid.
pub fn remove_color_codes(line: &str) -> Cow<'_, str> {
    let Some((first, rest)) = line.split_once(CONTROL_SEQUENCE_START) else { return line.into() };
    let parts = rest.split(CONTROL_SEQUENCE_START).flat_map(|part| {
        let command = part.trim_start_matches(|character| matches!(character, '0'..=';'));
        command.strip_prefix('m').map_or([CONTROL_SEQUENCE_START, part], |text| ["", text])
    });
    std::iter::once(first).chain(parts).collect()
}

/// Concatenated files have a byte order mark on lines other than the first.
fn trim_line(line: &str) -> &str {
    line.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n', '\0'])
}

/// Returns `line` as valid JSON.
fn read_json_object(line: &str) -> Result<String, String> {
    if !line.trim_start().starts_with('{') {
        return Err("not a JSON object".into());
    }
    let parse_json = |text: &str| serde_json::from_str::<IgnoredAny>(text).map(|_| text.to_owned());
    // A record with an unquoted NaN or Infinity, as Python writes them, is not a line of text.
    parse_json(line).or_else(|error| {
        parse_json(&String::from_utf8_lossy(&quote_non_finite_numbers(line.to_owned().into())))
            .map_err(|_| format!("invalid JSON at column {}", error.column()))
    })
}

fn convert_line(line: &str, format: InputFormat) -> Result<LineContent, String> {
    if format != InputFormat::Text {
        let result = read_json_object(line);
        if result.is_ok() || format == InputFormat::Ndjson {
            return result.map(LineContent::Json);
        }
        if line.strip_prefix('{').is_some_and(|members| members.trim_start().starts_with('"')) {
            return Ok(LineContent::InvalidJson(line.to_owned()));
        }
    }
    Ok(LineContent::Text(line.to_owned()))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn read_values(input: &[u8], format: InputFormat) -> Result<serde_json::Value> {
        read_encoded_values(input, format, None)
    }

    /// Each line is its `message`, its whole document if it has none, or `{"refused": REASON}`.
    fn read_encoded_values(
        input: &[u8],
        format: InputFormat,
        encoding: Option<&'static Encoding>,
    ) -> Result<serde_json::Value> {
        let (sender, mut receiver) = mpsc::channel(1_000);
        read_lines(BufReader::new(input), format, encoding, &sender)?;
        let lines: Vec<_> = std::iter::from_fn(|| receiver.try_recv().ok()).collect();
        assert!(lines.is_sorted_by(|left, right| left.number < right.number));
        let values = lines.into_iter().map(|line| match line.content {
            Ok(
                LineContent::Text(text)
                | LineContent::InvalidJson(text)
                | LineContent::InvalidCsvRow(text)
                | LineContent::CsvLine(text),
            ) => text.into(),
            Ok(LineContent::CsvHeader(_)) => json!("header"),
            Ok(LineContent::Json(text) | LineContent::CsvRow(text)) => {
                let document: serde_json::Value = serde_json::from_str(&text).unwrap();
                document.get("message").unwrap_or(&document).clone()
            }
            Err(reason) => json!({"refused": reason}),
        });
        Ok(values.collect())
    }

    #[track_caller]
    fn assert_refused(input: &[u8], expected_cause: &str) {
        let message = read_values(input, InputFormat::Auto).unwrap_err().to_string();
        assert!(message.contains(expected_cause), "{message}");
    }

    #[test]
    fn refuses_wide_encodings_without_a_byte_order_mark() {
        for text in ["{\"a\":1}\r\n", "no line feed", "ошибка\nсоединения\n", "连接失败\n上传超时\n"]
        {
            for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
                assert_refused(&Vec::from_iter(text.encode_utf16().flat_map(encode_unit)), "UTF-16");
            }
            assert_refused(&Vec::from_iter(text.chars().map(u32::from).flat_map(u32::to_be_bytes)), "UTF-32");
        }
        let values = read_values(b"a first line in UTF-8\nw\0i\0d\0e\0\n\0", InputFormat::Auto).unwrap();
        assert_eq!(
            values,
            json!(["a first line in UTF-8", {"refused": "UTF-16 or UTF-32 instead of UTF-8"}])
        );
    }

    #[test]
    fn decodes_the_encoding_of_a_byte_order_mark_or_an_argument() {
        // U+4E0A contains the byte 0x0a.
        let (text, expected) = ("{\"a\":\"é\"}\r\n上传\r\n", json!([{"a": "é"}, "上传"]));
        for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
            let input = Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(encode_unit));
            assert_eq!(read_values(&input, InputFormat::Auto).unwrap(), expected);
            let encoding = Encoding::for_bom(&input).map(|(encoding, _)| encoding);
            assert_eq!(read_encoded_values(&input[2..], InputFormat::Auto, encoding).unwrap(), expected);
        }
        assert_refused(b"\xff\xfe\0\0a\0\0\0b\0\0\0\n\0\0\0", "UTF-32");
        assert_refused(b"tea\ncaf\xe9\n", "first in line 2");
        let values = read_encoded_values(b"caf\xe9", InputFormat::Auto, Encoding::for_label(b"latin1"));
        assert_eq!(values.unwrap(), json!(["café"]));
    }

    #[test]
    fn decompresses_concatenated_members_and_reports_truncation() {
        let text = &b"one\n{\"two\":2}\n"[..];
        let mut gzip_member = Vec::new();
        flate2::read::GzEncoder::new(text, flate2::Compression::fast())
            .read_to_end(&mut gzip_member)
            .unwrap();
        for (name, member) in [("gzip", gzip_member), ("zstd", zstd::encode_all(text, 1).unwrap())] {
            let input = member.repeat(2);
            let expected = json!(["one", {"two": 2}, "one", {"two": 2}]);
            assert_eq!(read_values(&input, InputFormat::Auto).unwrap(), expected);
            assert_refused(&input[..input.len() - 3], name);
        }
    }

    #[test]
    fn refuses_binary_files() {
        assert_refused(b"\xfd7zXZ\0\0\x04", "xz");
        assert_refused(b"BZh91AY&SY", "bzip2");
        assert_refused(&[&b"a.log"[..], &[0; 252], b"ustar"].concat(), "tar");
        assert_refused(b"BZh9\x17rE8P\x90\0\0\0\0", "bzip2");
        assert_refused(&b"\x07\0\0\0pts/0\0\0\0\0\0root\0\0\0\0\0".repeat(20), "binary");
        let mut random_bytes = [0; 500];
        fastrand::Rng::with_seed(1).fill(&mut random_bytes);
        assert_refused(&random_bytes, "binary");
        assert!(read_encoded_values(&random_bytes, InputFormat::Text, Some(UTF_8)).is_ok());
        let line = "a line of text before and after binary data ".repeat(50);
        let input = [line.as_bytes(), b"\x1f\x8b", b"ab", &random_bytes, line.as_bytes()].join(&b'\n');
        let values = read_values(&input, InputFormat::Auto).unwrap();
        let stored_lines: Vec<_> =
            values.as_array().unwrap().iter().filter_map(|value| value.as_str()).collect();
        assert_eq!(stored_lines, [&line, &line]);
    }

    #[test]
    fn removes_nul_padding() {
        for nul_count in [1, 3, 4_096] {
            let input = "_{\"number\":1}\n_{\"number\":2}_{\"cut_{\"number\":3}_\n_"
                .replace('_', &"\0".repeat(nul_count));
            let expected = json!([{"number": 1}, {"number": 2}, "{\"cut", {"number": 3}]);
            assert_eq!(read_values(input.as_bytes(), InputFormat::Auto).unwrap(), expected);
        }
        let input = "\0".repeat(MAX_DOCUMENT_BYTES + 9) + "{\"a\":1}";
        assert_eq!(read_values(input.as_bytes(), InputFormat::Ndjson).unwrap(), json!([{"a": 1}]));
    }

    #[test]
    fn stores_every_line_of_text() {
        let input = b"{\"a\":1} was sent\ncaf\xe9\n{\"a\":\"\xe9\"}\n8=FIX\x019=5\x01\nBZh one\0two";
        let expected = json!(["{\"a\":1} was sent", "caf\u{fffd}", {"a": "\u{fffd}"}, "8=FIX\x019=5\x01", "BZh one\0two"]);
        assert_eq!(read_encoded_values(input, InputFormat::Auto, Some(UTF_8)).unwrap(), expected);
        assert_eq!(
            read_encoded_values(input, InputFormat::Ndjson, Some(UTF_8)).unwrap()[0]["refused"],
            "invalid JSON at column 9"
        );
        assert_eq!(read_values(b"{\"a\":NaN}", InputFormat::Auto).unwrap(), json!([{"a": "NaN"}]));
    }

    #[test]
    fn refuses_files_whose_lines_are_not_documents() {
        let is_refused =
            |text: &str, format| read_lines(text.as_bytes(), format, None, &mpsc::channel(16).0).is_err();
        for text in
            ["[{\"a\":1}]", "\u{feff}[\r\n  {\r\n    \"a\": 1", "{\n  \"a\": 1\n}\n", "first\rsecond\r"]
        {
            assert!(is_refused(text, InputFormat::Auto) && !is_refused(text, InputFormat::Text), "{text}");
        }
        for text in
            ["{ \"a\": 1 }\n", "[main] {\"a\":1}", "[{worker}] started", "{\n", "", "first\r", "1%\r2%\n"]
        {
            assert!(!is_refused(text, InputFormat::Auto), "{text}");
        }
    }

    #[test]
    fn result_is_independent_of_read_sizes() {
        let compressed = zstd::encode_all(&b"one\n"[..], 1).unwrap();
        let long_progress_bar = "\r10%".repeat(50_000) + "\n";
        for input in [b"\r10%\r100%\n", long_progress_bar.as_bytes(), &compressed, b"\xff\xfea\0\n\0"] {
            let (sender, mut receiver) = mpsc::channel(16);
            read_lines(BufReader::with_capacity(1, input), InputFormat::Auto, None, &sender).unwrap();
            let Ok(LineContent::Text(text)) = receiver.try_recv().unwrap().content else {
                panic!("expected text")
            };
            assert_eq!(json!([text]), read_values(input, InputFormat::Auto).unwrap());
        }
    }

    #[test]
    fn moves_a_split_character_to_the_next_part_of_its_stream() {
        let input =
            b"T stdout P a\xf0\x9f\nT stderr P \xc3\r\nT stdout P \x98\nT stdout F \x80b\nT stderr F \xa9\n";
        let expected =
            json!(["T stdout P a", "T stderr P ", "T stdout P ", "T stdout F \u{1f600}b", "T stderr F é"]);
        assert_eq!(read_values(input, InputFormat::Auto).unwrap(), expected);
        assert_refused(b"T stdout P a\xc3\n", "invalid UTF-8");
    }

    #[test]
    fn removes_only_color_codes() {
        assert_eq!(remove_color_codes("\x1b[1;31mERROR\x1b[m \x1b[2J5m \x1b["), "ERROR \x1b[2J5m \x1b[");
    }
}
