//! Fuzz targets. Each takes arbitrary bytes and panics if a parser breaks one of its properties.
//!
//! `seeds/TARGET.txt` holds one input per line, in which `\xNN` is a byte. Inputs that once failed are among them,
//! and the test below runs them all. `run_fuzzer.sh` mutates them under libFuzzer.

mod esql;
pub mod json_mutation;
mod pipeline;
mod search;
mod segment;
mod small_parsers;

use dunlin_core::{ErrorKind, Result, Timestamp};

/// 2026-01-02T03:04:05Z.
const NOW: Timestamp = 1_767_323_045_000_000_000;

pub struct Target {
    pub name: &'static str,
    pub check_input: fn(&[u8]),
    seed_lines: &'static str,
}

macro_rules! define_targets {
    ($($name:literal => $check_input:path,)+) => {
        &[$(Target { name: $name, check_input: $check_input, seed_lines: include_str!(concat!("../seeds/", $name, ".txt")) }),+]
    };
}

pub const TARGETS: &[Target] = define_targets! {
    "bulk" => small_parsers::check_bulk,
    "date" => small_parsers::check_date,
    "directory" => segment::check_directory_chunk,
    "document" => segment::check_documents,
    "esql" => esql::check_query,
    "framing" => small_parsers::check_framing,
    "hec" => small_parsers::check_hec,
    "log" => small_parsers::check_log_object,
    "loki" => small_parsers::check_loki,
    "mapping" => search::check_mapping,
    "otlp" => small_parsers::check_otlp,
    "pattern" => pipeline::check_pattern,
    "pipeline" => pipeline::check_pipeline,
    "processor_text" => pipeline::check_processor_text,
    "query_string" => search::check_query_string,
    "rpc" => small_parsers::check_rpc_frames,
    "search" => search::check_search,
    "segment" => segment::check_damaged_segment,
    "token" => small_parsers::check_tokens,
    "url" => small_parsers::check_url_parts,
};

impl Target {
    pub fn list_seeds(&self) -> impl Iterator<Item = Vec<u8>> {
        self.seed_lines.lines().map(|line| {
            let mut parts = line.split("\\x");
            let mut seed = parts.next().unwrap().as_bytes().to_vec();
            for part in parts {
                seed.push(u8::from_str_radix(&part[..2], 16).unwrap());
                seed.extend(part[2..].bytes());
            }
            seed
        })
    }
}

/// Returns the value, after checking that an error blames the client and so becomes a 4xx response.
fn accept_client_error<T>(result: Result<T>) -> Option<T> {
    let is_server_error =
        |kind| matches!(kind, ErrorKind::Internal | ErrorKind::Corrupt) || kind.is_transient();
    result.inspect_err(|error| assert!(!is_server_error(error.kind), "{error:?}")).ok()
}

fn assert_json(bytes: &[u8]) {
    let text = str::from_utf8(bytes).unwrap();
    serde_json::from_str::<serde::de::IgnoredAny>(text)
        .unwrap_or_else(|error| panic!("{error}: {text:.400}"));
}

#[test]
fn every_target_accepts_its_seeds() {
    for target in TARGETS {
        assert!(target.list_seeds().count() > 0, "{} has no seed", target.name);
        for seed in target.list_seeds() {
            let result = std::panic::catch_unwind(|| (target.check_input)(&seed));
            assert!(result.is_ok(), "{}: {}", target.name, seed.escape_ascii());
        }
    }
}
