//! Writes responses as Elasticsearch 8 does: compact, and with its order of members.

mod aggregations;
mod cost;
mod fields;
mod highlight;
mod hits;
mod metrics;
mod ranges;
pub(crate) mod source_walk;

use dunlin_core::{Error, ErrorKind, MemoryReservation, Result, check_job_cancellation, format_error};
use dunlin_date::DateFormat;
use dunlin_query::{BoundSchema, SearchProfile, SearchResponse};
use dunlin_schema::{FieldMapping, FieldType};

use self::hits::HitList;
use crate::json::JsonWriter;
use crate::search::{ParsedSearch, Termination};
use crate::value_format::ValueFormat;

const MAX_RESPONSE_BYTES: usize = 512 << 20;

/// The members of a search response that the HTTP layer knows.
#[derive(Clone, Copy, Default)]
pub struct ResponseMetadata<'a> {
    pub took_milliseconds: u64,
    pub scroll_id: Option<&'a str>,
    pub point_in_time_id: Option<&'a str>,
    /// Adds `"status":200`, for an element of `_msearch`'s `responses`.
    pub has_status: bool,
    /// The search is still running, so no shard counts as successful.
    pub is_preliminary: bool,
    /// For a response in parts: leaves out what precedes the hits. The output must end with an earlier hit.
    pub omits_start: bool,
    /// Leaves out what follows the hits.
    pub omits_end: bool,
    /// Grows with the response.
    pub memory: Option<&'a MemoryReservation>,
}

/// The `error.type` that Elasticsearch gives to such an error.
pub fn get_error_type(kind: ErrorKind) -> &'static str {
    match kind {
        ErrorKind::InvalidArgument
        | ErrorKind::Unsupported
        | ErrorKind::LimitExceeded
        | ErrorKind::PipelineMissing => "illegal_argument_exception",
        ErrorKind::Validation => "action_request_validation_exception",
        ErrorKind::SearchContextMissing => "search_context_missing_exception",
        ErrorKind::Parsing => "parsing_exception",
        ErrorKind::InvalidDocument => "document_parsing_exception",
        ErrorKind::InvalidIndexName => "invalid_index_name_exception",
        ErrorKind::IndexNotFound => "index_not_found_exception",
        ErrorKind::IndexAlreadyExists => "resource_already_exists_exception",
        ErrorKind::NotFound => "resource_not_found_exception",
        ErrorKind::VersionConflict => "version_conflict_engine_exception",
        ErrorKind::DocumentMissing => "document_missing_exception",
        ErrorKind::Unauthenticated | ErrorKind::Forbidden => "security_exception",
        ErrorKind::Overloaded | ErrorKind::WriteBlocked => "es_rejected_execution_exception",
        ErrorKind::QuotaExceeded => "quota_exceeded_exception",
        ErrorKind::Corrupt => "corrupt_index_exception",
        ErrorKind::Cancelled => "task_cancelled_exception",
        kind if kind.is_transient() || kind == ErrorKind::TimedOut => "unavailable_shards_exception",
        _ => "exception",
    }
}

/// Appends the response to `search`. After an error, `output` is as it was.
pub fn write_search_response(
    output: &mut Vec<u8>,
    search: &ParsedSearch,
    response: &SearchResponse,
    metadata: ResponseMetadata,
) -> Result<()> {
    const HIT_OVERHEAD_BYTES: usize = 192;
    let initial_length = output.len();
    output.reserve(
        1_024 + response.rows.iter().map(|row| row.source.len() + HIT_OVERHEAD_BYTES).sum::<usize>(),
    );
    let mut writer =
        ResponseWriter { json: JsonWriter { output }, search, response, memory: metadata.memory };
    writer.write_response(metadata).inspect_err(|_| writer.json.output.truncate(initial_length))
}

/// Appends the response to a search from [`parse_count`](crate::parse_count).
pub fn write_count_response(output: &mut Vec<u8>, response: &SearchResponse) {
    let mut json = JsonWriter { output };
    json.write_raw(r#"{"count":"#).write_integer(response.result.total.map_or(0, |total| total.value));
    if has_uncounted_matches(response) {
        json.write_raw(r#","terminated_early":true"#);
    }
    if response.timed_out {
        json.write_raw(r#","timed_out":true"#);
    }
    write_shards(&mut json, response, false);
    json.write_raw("}");
}

fn has_uncounted_matches(response: &SearchResponse) -> bool {
    response.result.total.is_some_and(|total| total.is_lower_bound)
}

fn write_shards(json: &mut JsonWriter, response: &SearchResponse, is_preliminary: bool) {
    let failed_count = response.count_failed_shards() as u32;
    json.write_raw(r#","_shards":{"total":"#).write_integer(response.shard_count);
    let successful_count = if is_preliminary { 0 } else { response.shard_count.saturating_sub(failed_count) };
    json.write_raw(r#","successful":"#).write_integer(successful_count);
    json.write_raw(r#","skipped":0,"failed":"#).write_integer(failed_count);
    if failed_count > 0 {
        json.write_raw(r#","failures":["#);
        for failure in &response.failures {
            json.write_separator().write_raw(r#"{"shard":"#).write_integer(failure.shard.0);
            json.write_key("index").write_string(&failure.index_name);
            json.write_raw(r#","node":null,"reason":{"type":"#);
            match failure.stale_age {
                Some(age) => {
                    json.write_raw(r#""stale_view","age_ms":"#).write_integer(age.as_millis() as u64)
                }
                None => json.write_string(get_error_type(failure.error.kind)),
            };
            json.write_key("reason").write_string(&failure.error.message).write_raw("}}");
        }
        json.write_raw("]");
    }
    json.write_raw("}");
}

/// Typed clients require `shards`, which describes Lucene's queries in Elasticsearch.
fn write_profile(json: &mut JsonWriter, SearchProfile { phase_times, read_counts }: &SearchProfile) {
    json.write_raw(r#","profile":{"shards":[],"phases_in_nanos":{"#);
    for (name, duration) in phase_times {
        json.write_key(name).write_integer(duration.as_nanos() as u64);
    }
    json.write_raw("}");
    for (name, count) in [
        ("searched_segments", read_counts.searched_segment_count),
        ("cached_results", read_counts.cached_result_count),
        ("rows", read_counts.row_count),
        ("read_bytes", read_counts.read_bytes),
        ("loaded_bytes", read_counts.loaded_bytes),
    ] {
        json.write_key(name).write_integer(count);
    }
    json.write_raw("}");
}

/// Names, `meta` and tags are repeated for each bucket or hit, so a small request can ask for a huge response.
/// `memory` grows to the size of `body`. Also fails if the request has ended.
#[inline]
pub fn check_response_size(body: &[u8], memory: Option<&MemoryReservation>) -> Result<()> {
    check_job_cancellation()?;
    if body.len() > MAX_RESPONSE_BYTES {
        return Err(format_error!(
            LimitExceeded,
            "the response is larger than the limit of {MAX_RESPONSE_BYTES} bytes; ask for fewer hits or buckets"
        ));
    }
    memory.map_or(Ok(()), |memory| memory.grow_to(body.len()))
}

#[cold]
fn create_mismatch_error(subject: &str) -> Error {
    format_error!(Internal, "the result of [{subject}] does not correspond to the request")
}

struct ResponseWriter<'a> {
    json: JsonWriter<'a>,
    search: &'a ParsedSearch,
    response: &'a SearchResponse,
    memory: Option<&'a MemoryReservation>,
}

impl ResponseWriter<'_> {
    fn write_response(&mut self, metadata: ResponseMetadata) -> Result<()> {
        let result = &self.response.result;
        let hides_total = self.search.termination == Termination::AtCountLimit { hides_total: true };
        let hits = HitList {
            total: result.total.filter(|_| !hides_total),
            max_score: result.max_score,
            hits: &result.hits,
        };
        if !metadata.omits_start {
            self.json.write_raw("{");
            for (key, id) in [("_scroll_id", metadata.scroll_id), ("pit_id", metadata.point_in_time_id)] {
                if let Some(id) = id {
                    self.json.write_key(key).write_string(id);
                }
            }
            self.json.write_key("took").write_integer(metadata.took_milliseconds);
            self.json.write_key("timed_out").write_boolean(self.response.timed_out);
            if self.search.termination != Termination::Unrequested {
                let is_early =
                    self.search.termination != Termination::Never && has_uncounted_matches(self.response);
                self.json.write_key("terminated_early").write_boolean(is_early);
            }
            write_shards(&mut self.json, self.response, metadata.is_preliminary);
            self.write_hits_start(&hits);
        }
        self.write_hit_elements(&hits, &self.search.hit_options)?;
        if metadata.omits_end {
            return Ok(());
        }
        self.json.write_raw("]}");
        if !self.search.aggregations.is_empty() {
            self.json.write_raw(r#","aggregations":{"#);
            self.write_aggregations(&self.search.aggregations, &result.aggregations)?;
            self.json.write_raw("}");
        }
        if let Some(profile) = &self.response.profile {
            write_profile(&mut self.json, profile);
        }
        self.json.write_raw(if metadata.has_status { r#","status":200}"# } else { "}" });
        Ok(())
    }

    /// The declaration of the first searched index that has one.
    fn find_declaration(&self, field: &str) -> Option<&FieldMapping> {
        BoundSchema::from_indexes(&self.response.indexes, &self.response.field_kinds)
            .find_map(|schema| schema.find_declaration(field))
    }

    /// The declared type of `field`, except that `@timestamp` is always `Date`.
    fn find_field_type(&self, field: &str) -> Option<FieldType> {
        if field == dunlin_schema::TIMESTAMP_FIELD {
            return Some(FieldType::Date);
        }
        self.find_declaration(field).map(|field| field.field_type)
    }

    /// The format in which the bounds of a range aggregation are read and written.
    fn select_bound_format(&self, format: &ValueFormat) -> DateFormat {
        let find_template = || {
            self.response
                .indexes
                .iter()
                .find_map(|index| Some(index.mapping.find_date_template(&format.field)?.1))
        };
        format.select_date_format(self.find_declaration(&format.field).or_else(find_template))
    }

    fn select_date_format(&self, format: &ValueFormat) -> DateFormat {
        format.select_date_format(self.find_declaration(&format.field))
    }
}
