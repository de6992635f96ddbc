//! The fields of OTLP's protobuf messages that Dunlin reads or writes.
//!
//! Invariant: no content of one record, scope or resource can fail the decoding of a request. Those three stay
//! encoded, as protobuf or JSON, inside their parents. Strings are declared as bytes, since they may be invalid UTF-8.
//! Arrays and objects stay encoded too, since prost's recursion limit allows only 33 nested objects.

use bytes::Bytes;
use prost::{Message, Oneof};

#[derive(Message)]
pub(super) struct ExportRequest {
    #[prost(message, repeated, tag = "1")]
    pub resource_logs: Vec<ResourceLogs>,
}

#[derive(Message)]
pub(super) struct ResourceLogs {
    #[prost(bytes = "bytes", optional, tag = "1")]
    pub resource: Option<Bytes>,
    #[prost(message, repeated, tag = "2")]
    pub scope_logs: Vec<ScopeLogs>,
    /// The name of `scope_logs` before OTLP 0.15. A sender may fill both with the same records.
    #[prost(message, repeated, tag = "1000")]
    pub instrumentation_library_logs: Vec<ScopeLogs>,
}

#[derive(Message)]
pub(super) struct ScopeLogs {
    #[prost(bytes = "bytes", optional, tag = "1")]
    pub scope: Option<Bytes>,
    #[prost(bytes = "bytes", repeated, tag = "2")]
    pub log_records: Vec<Bytes>,
}

#[derive(Message)]
pub(super) struct Scope {
    #[prost(bytes = "bytes", tag = "1")]
    pub name: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub version: Bytes,
    #[prost(message, repeated, tag = "3")]
    pub attributes: Vec<KeyValue>,
}

#[derive(Message)]
pub(super) struct LogRecord {
    #[prost(fixed64, tag = "1")]
    pub time_unix_nano: u64,
    #[prost(int32, tag = "2")]
    pub severity_number: i32,
    #[prost(bytes = "bytes", tag = "3")]
    pub severity_text: Bytes,
    #[prost(message, required, tag = "5")]
    pub body: AnyValue,
    #[prost(message, repeated, tag = "6")]
    pub attributes: Vec<KeyValue>,
    /// Binary in protobuf and text in JSON, as is `span_id`.
    #[prost(bytes = "bytes", tag = "9")]
    pub trace_id: Bytes,
    #[prost(bytes = "bytes", tag = "10")]
    pub span_id: Bytes,
    #[prost(fixed64, tag = "11")]
    pub observed_time_unix_nano: u64,
    #[prost(bytes = "bytes", tag = "12")]
    pub event_name: Bytes,
}

/// Also a `Resource`, whose attributes have the same tag.
#[derive(Message)]
pub(super) struct KeyValueList {
    #[prost(message, repeated, tag = "1")]
    pub values: Vec<KeyValue>,
}

#[derive(Message)]
pub(super) struct KeyValue {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(message, required, tag = "2")]
    pub value: AnyValue,
}

#[derive(Message)]
pub(super) struct ArrayValue {
    #[prost(message, repeated, tag = "1")]
    pub values: Vec<AnyValue>,
}

#[derive(Message)]
pub(super) struct AnyValue {
    #[prost(oneof = "Value", tags = "1, 2, 3, 4, 5, 6, 7")]
    pub value: Option<Value>,
}

#[derive(Oneof)]
pub(super) enum Value {
    #[prost(bytes = "bytes", tag = "1")]
    String(Bytes),
    #[prost(bool, tag = "2")]
    Boolean(bool),
    #[prost(int64, tag = "3")]
    Integer(i64),
    #[prost(double, tag = "4")]
    Double(f64),
    #[prost(bytes = "bytes", tag = "5")]
    EncodedArray(Bytes),
    #[prost(bytes = "bytes", tag = "6")]
    EncodedObject(Bytes),
    #[prost(bytes = "bytes", tag = "7")]
    Binary(Bytes),
    /// Only the JSON decoder creates this and `Object`: `AnyValue` does not list their tags.
    #[prost(message, tag = "105")]
    Array(ArrayValue),
    #[prost(message, tag = "106")]
    Object(KeyValueList),
}

#[derive(Message)]
pub(super) struct ExportResponse {
    #[prost(message, optional, tag = "1")]
    pub partial_success: Option<PartialSuccess>,
}

#[derive(Message)]
pub(super) struct PartialSuccess {
    #[prost(int64, tag = "1")]
    pub rejected_log_records: i64,
    #[prost(string, tag = "2")]
    pub error_message: String,
}

/// `google.rpc.Status`, the body of an error.
#[derive(Message)]
pub(super) struct Status {
    #[prost(string, tag = "2")]
    pub message: String,
}
