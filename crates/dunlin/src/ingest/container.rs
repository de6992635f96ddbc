//! The line formats of container runtimes: CRI's prefix, and the JSON of Docker and of collectors' archives.

/// Docker splits a line into parts of this size.
pub const DOCKER_PART_BYTES: usize = 16 << 10;
/// The keys under which Fluentd and Fluent Bit keep CRI's `P` or `F`.
const PART_TAG_KEYS: [&str; 2] = ["logtag", "_p"];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stream {
    Stdout,
    Stderr,
}

/// `TIME STREAM TAG `, as containerd and CRI-O write it. The time is not validated.
pub struct CriPrefix {
    pub time_length: usize,
    pub stream: Stream,
    pub is_partial: bool,
    pub message_offset: usize,
}

/// For each `Stream`, a CRI prefix and the first bytes of a UTF-8 character that the stream's next part completes.
#[derive(Default)]
pub struct SplitCharacters([Option<(Vec<u8>, Vec<u8>)>; 2]);

pub fn parse_stream(name: &[u8]) -> Option<Stream> {
    match name {
        b"stdout" => Some(Stream::Stdout),
        b"stderr" => Some(Stream::Stderr),
        _ => None,
    }
}

pub fn parse_cri_prefix(line: &[u8]) -> Option<CriPrefix> {
    let mut parts = line.splitn(4, |&byte| byte == b' ');
    let (time_length, stream) = (parts.next()?.len(), parse_stream(parts.next()?)?);
    let is_partial = parts.next().filter(|tag| matches!(*tag, b"P" | b"F"))? == b"P";
    let message_offset = line.len() - parts.next().unwrap_or_default().len();
    Some(CriPrefix { time_length, stream, is_partial, message_offset })
}

pub fn find_part_tag<'a>(members: &[(String, &'a str)]) -> Option<&'a str> {
    members.iter().find(|(key, _)| PART_TAG_KEYS.contains(&key.as_str())).map(|(_, tag)| *tag)
}

/// Whether the next line of the same source continues `message`, the `log` of a JSON line with `members`.
pub fn is_partial_log(members: &[(String, &str)], message: &str) -> bool {
    if let Some(tag) = find_part_tag(members) {
        return tag == r#""P""#;
    }
    // Docker replaces each invalid byte of a part with the 3 bytes of U+FFFD.
    message.len() >= DOCKER_PART_BYTES
        && message.len() - 2 * message.matches('\u{fffd}').count() <= DOCKER_PART_BYTES
        && !message.ends_with('\n')
}

/// The members that must be equal in joined lines, since a record keeps only those of its first line. Fluent Bit
/// repeats the time as `date`.
pub fn format_source_key(members: &[(String, &str)], time_key: &str) -> String {
    let identifies_source =
        |key: &str| ![time_key, "@timestamp", "log", "date"].contains(&key) && !PART_TAG_KEYS.contains(&key);
    let is_runtime_time =
        |key: &str, value: &str| key == "time" && value.trim_matches('"').parse::<jiff::Timestamp>().is_ok();
    let members =
        members.iter().filter(|(key, value)| identifies_source(key) && !is_runtime_time(key, value));
    members.flat_map(|(key, value)| [key, "\n", value, "\n"]).collect()
}

impl SplitCharacters {
    /// Moves an incomplete character from the end of a partial CRI line to the start of its stream's next message.
    pub fn realign_line(&mut self, line: &mut Vec<u8>) {
        let Some(CriPrefix { stream, is_partial, message_offset, .. }) = parse_cri_prefix(line) else {
            return;
        };
        if let Some((_, first_bytes)) = self.0[stream as usize].take() {
            line.splice(message_offset..message_offset, first_bytes);
        }
        if is_partial
            && let Some(message) = line[message_offset..].strip_suffix(b"\n")
            && let message = message.strip_suffix(b"\r").unwrap_or(message)
            && let Some(last_bytes) = message.utf8_chunks().last().map(|chunk| chunk.invalid())
            && str::from_utf8(last_bytes).is_err_and(|error| error.error_len().is_none())
        {
            let end = message_offset + message.len();
            let character_range = end - last_bytes.len()..end;
            self.0[stream as usize] =
                Some((line[..message_offset].to_vec(), line.drain(character_range).collect()));
        }
    }

    /// At the end of the input, returns a CRI line with the bytes that no part completed.
    pub fn take_remaining_line(&mut self) -> Option<Vec<u8>> {
        self.0.iter_mut().find_map(Option::take).map(|(prefix, first_bytes)| [prefix, first_bytes].concat())
    }
}
