//! The corpus file, and the queries whose parameters are drawn from it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

const CHUNK_LINE_COUNT: u64 = 10_000;
/// One line in this many supplies query parameters.
const SAMPLE_INTERVAL: u64 = 20;
/// Rarer words are random tokens, not vocabulary.
const MIN_SAMPLED_OCCURRENCES: u32 = 3;
pub const MINUTE_MS: i64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryShape {
    /// The newest 100 lines of 15 minutes.
    #[value(name = "a")]
    Newest,
    /// Errors with a word, in 1 hour: the newest 100 and a histogram.
    #[value(name = "b")]
    ErrorWord,
    /// The lines of one trace id.
    #[value(name = "c")]
    TraceLookup,
    /// Lines with a status of 500 or more per host, in 1 hour.
    #[value(name = "d")]
    HostTerms,
    /// The count of a two-word phrase.
    #[value(name = "e")]
    PhraseCount,
    /// p50, p95 and p99 of the duration per minute, in 1 hour.
    #[value(name = "f")]
    Percentiles,
}

impl std::fmt::Display for QueryShape {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let names = ["a, newest", "b, error word", "c, trace id", "d, hosts", "e, phrase", "f, percentiles"];
        formatter.write_str(names[*self as usize])
    }
}

impl QueryShape {
    pub fn get_cold_target_ms(self) -> Option<f64> {
        match self {
            Self::ErrorWord => Some(700.0),
            Self::TraceLookup => Some(460.0),
            _ => None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Query {
    pub shape: QueryShape,
    /// Shapes c and e search all time and ignore this.
    pub time_range_ms: Range<i64>,
    /// The word, trace id or phrase. It has only ASCII letters, digits and spaces, so it needs no escaping.
    pub text: String,
}

#[derive(Deserialize)]
struct SampledLine {
    #[serde(rename = "@timestamp")]
    timestamp: String,
    level: String,
    message: String,
    trace_id: String,
}

#[derive(Default)]
struct Vocabulary {
    error_words: BTreeMap<String, u32>,
    phrases: BTreeMap<String, u32>,
    /// Words that occur in tokens such as `users.updated`, which the engines' tokenizers split differently.
    ambiguous_words: BTreeSet<String>,
}

impl Vocabulary {
    fn add_message(&mut self, message: &str, is_error: bool) {
        let is_word = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_lowercase());
        let chunks: Vec<&str> = message.split(' ').collect();
        for pair in chunks.windows(2).filter(|pair| is_word(pair[0]) && is_word(pair[1])) {
            *self.phrases.entry(pair.join(" ")).or_default() += 1;
        }
        for word in chunks.iter().filter(|chunk| is_error && is_word(chunk)) {
            *self.error_words.entry(word.to_string()).or_default() += 1;
        }
        let is_joiner = |character: char| "._:'".contains(character);
        for token in message.split(|character: char| !character.is_alphanumeric() && !is_joiner(character)) {
            if token.trim_end_matches(is_joiner).contains(is_joiner) {
                let parts = token.split(is_joiner).map(str::to_ascii_lowercase);
                self.ambiguous_words.extend(parts.filter(|part| is_word(part)));
            }
        }
    }

    fn select_texts(&self, counts: &BTreeMap<String, u32>) -> Vec<String> {
        let is_usable = |(text, count): &(&String, &u32)| {
            **count >= MIN_SAMPLED_OCCURRENCES
                && !text.split(' ').any(|word| self.ambiguous_words.contains(word))
        };
        counts.iter().filter(is_usable).map(|(text, _)| text.clone()).collect()
    }
}

/// NDJSON lines, which are read in chunks of `CHUNK_LINE_COUNT`.
pub trait LineSource: Send + Sync + 'static {
    fn get_line_count(&self) -> u64;

    fn read_chunks(&self, chunks: &Range<usize>) -> Result<Vec<u8>>;

    fn get_chunk_count(&self) -> usize {
        self.get_line_count().div_ceil(CHUNK_LINE_COUNT) as usize
    }

    fn get_line_range(&self, chunks: &Range<usize>) -> Range<u64> {
        chunks.start as u64 * CHUNK_LINE_COUNT
            ..self.get_line_count().min(chunks.end as u64 * CHUNK_LINE_COUNT)
    }
}

pub struct Corpus {
    file: File,
    line_count: u64,
    /// The file offset of each chunk of `CHUNK_LINE_COUNT` lines, and of the end.
    chunk_offsets: Vec<u64>,
    time_range_ms: Range<i64>,
    trace_ids: Vec<String>,
    error_words: Vec<String>,
    phrases: Vec<String>,
}

impl LineSource for Corpus {
    fn get_line_count(&self) -> u64 {
        self.line_count
    }

    fn read_chunks(&self, chunks: &Range<usize>) -> Result<Vec<u8>> {
        let start = self.chunk_offsets[chunks.start];
        let mut lines = vec![0; (self.chunk_offsets[chunks.end] - start) as usize];
        self.file.read_exact_at(&mut lines, start)?;
        Ok(lines)
    }
}

impl Corpus {
    pub fn read_file(path: &Path, max_line_count: Option<u64>) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let mut reader = BufReader::with_capacity(1 << 20, &file);
        let (mut line, mut line_count, mut offset) = (Vec::new(), 0, 0);
        let (mut chunk_offsets, mut trace_ids) = (Vec::new(), BTreeSet::new());
        let (mut min_time_ms, mut max_time_ms) = (i64::MAX, i64::MIN);
        let mut vocabulary = Vocabulary::default();
        while Some(line_count) != max_line_count && reader.read_until(b'\n', &mut line)? > 0 {
            if line_count % CHUNK_LINE_COUNT == 0 {
                chunk_offsets.push(offset);
            }
            if line_count % SAMPLE_INTERVAL == 0 {
                let describe_line = || format!("line {} of {}", line_count + 1, path.display());
                let sample: SampledLine = serde_json::from_slice(&line).with_context(describe_line)?;
                let time_ms =
                    sample.timestamp.parse::<jiff::Timestamp>().with_context(describe_line)?.as_millisecond();
                (min_time_ms, max_time_ms) = (min_time_ms.min(time_ms), max_time_ms.max(time_ms));
                vocabulary.add_message(&sample.message, sample.level == "ERROR");
                if sample.trace_id.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
                    trace_ids.insert(sample.trace_id);
                }
            }
            offset += line.len() as u64;
            line_count += 1;
            line.clear();
        }
        chunk_offsets.push(offset);
        let error_words = vocabulary.select_texts(&vocabulary.error_words);
        let phrases = vocabulary.select_texts(&vocabulary.phrases);
        let (id_count, word_count, phrase_count) = (trace_ids.len(), error_words.len(), phrases.len());
        let summary = format!(
            "{line_count} lines, {id_count} trace ids, {word_count} error words and {phrase_count} phrases"
        );
        ensure!(id_count.min(word_count).min(phrase_count) > 0, "the corpus is too small: it gave {summary}");
        eprintln!("The corpus gave {summary}");
        let (time_range_ms, trace_ids) = (min_time_ms..max_time_ms, trace_ids.into_iter().collect());
        Ok(Self { file, line_count, chunk_offsets, time_range_ms, trace_ids, error_words, phrases })
    }

    /// Range starts are random to the millisecond.
    pub fn draw_queries(&self, shape: QueryShape, seed: u64, count: usize) -> Vec<Query> {
        let mut rng = fastrand::Rng::with_seed(seed ^ shape as u64);
        let duration_ms = if shape == QueryShape::Newest { 15 * MINUTE_MS } else { 60 * MINUTE_MS };
        let texts: &[String] = match shape {
            QueryShape::ErrorWord => &self.error_words,
            QueryShape::TraceLookup => &self.trace_ids,
            QueryShape::PhraseCount => &self.phrases,
            _ => &[],
        };
        let Range { start: first_ms, end: last_ms } = self.time_range_ms;
        let draw_query = |_| {
            let start_ms = rng.i64(first_ms..=first_ms.max(last_ms - duration_ms));
            let text = rng.choice(texts).cloned().unwrap_or_default();
            Query { shape, time_range_ms: start_ms..start_ms + duration_ms, text }
        };
        (0..count).map(draw_query).collect()
    }
}
