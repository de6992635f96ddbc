//! The JSON layouts of lines.

use super::fields::{Field, Measure};

/// A JSON layout, and the paths that searches use in it. All have `@timestamp` and `sequence`.
pub struct Shape {
    pub level: &'static str,
    pub message: &'static str,
    pub host: &'static str,
    pub status: &'static str,
    pub duration: &'static str,
    pub user: &'static str,
    pub trace: &'static str,
    /// `None` in the sparse data.
    pub diverse_paths: Option<DiversePaths>,
    /// `~` and a letter is a placeholder: see `render_text`.
    pub layout: &'static str,
}

#[derive(Clone, Copy)]
pub struct DiversePaths {
    pub pod: &'static str,
    pub route: &'static str,
    pub method: &'static str,
    pub version: &'static str,
    pub zone: &'static str,
    pub response_bytes: &'static str,
    pub request_id: &'static str,
}

impl Shape {
    #[inline]
    pub fn is_sparse(&self) -> bool {
        self.diverse_paths.is_none()
    }

    pub fn get_diverse_paths(&self) -> &DiversePaths {
        self.diverse_paths.as_ref().expect("searches of the sparse data name only its fields")
    }

    pub fn get_field_path(&self, field: Field) -> &'static str {
        match field {
            Field::Index => "_index",
            Field::Level => self.level,
            Field::Status => self.status,
            Field::Host => self.host,
            Field::User => self.user,
            Field::Message => self.message,
            Field::Pod => self.get_diverse_paths().pod,
            Field::Route => self.get_diverse_paths().route,
            Field::Method => self.get_diverse_paths().method,
            Field::Version => self.get_diverse_paths().version,
            Field::Zone => self.get_diverse_paths().zone,
        }
    }

    /// The path under which an index without a mapping has the field's whole values.
    pub fn format_exact_path(&self, field: Field) -> String {
        let has_subfield = !field.is_numeric() && field != Field::Index;
        format!("{}{}", self.get_field_path(field), if has_subfield { ".keyword" } else { "" })
    }

    pub fn get_measure_path(&self, measure: Measure) -> &'static str {
        match measure {
            Measure::Duration => self.duration,
            Measure::ResponseBytes => self.get_diverse_paths().response_bytes,
        }
    }
}

pub const KUBERNETES_SHAPE_INDEX: usize = 2;
/// The path of the service's name in that shape.
pub const KUBERNETES_NAME_PATH: &str = "kubernetes.labels.app";

pub static SPARSE_SHAPES: [Shape; 4] = [
    Shape {
        level: "level",
        message: "message",
        host: "host",
        status: "status",
        duration: "duration_ms",
        user: "user_id",
        trace: "trace_id",
        diverse_paths: None,
        layout: concat!(
            r#"{"@timestamp":"~T","sequence":~N,"service":"~S","host":"~h","level":"~l","message":"~m","#,
            r#""trace_id":"~t","span_id":"~x","status":~s,"duration_ms":~d,"method":"~v","path":"~p","#,
            r#""user_id":~u,"region":"eu-west-1","version":"2.14.3","thread":"worker-~b","zone":"eu-west-1a","pod":"~S-~k"~e}"#
        ),
    },
    Shape {
        level: "log.level",
        message: "message",
        host: "host.name",
        status: "http.response.status_code",
        duration: "event.duration_ms",
        user: "user.id",
        trace: "trace.id",
        diverse_paths: None,
        layout: concat!(
            r#"{"@timestamp":"~T","sequence":~N,"log":{"level":"~l","logger":"com.example.~r.Handler"},"#,
            r#""message":"~m","host":{"name":"~h"},"service":{"name":"~S"},"trace":{"id":"~t"},"#,
            r#""http":{"request":{"method":"~v"},"response":{"status_code":~s}},"url":{"path":"~p"},"#,
            r#""event":{"duration_ms":~d},"user":{"id":~u},"tags":["production","~r"]~e}"#
        ),
    },
    Shape {
        level: "app.level",
        message: "log",
        host: "kubernetes.host",
        status: "app.status",
        duration: "app.elapsed_ms",
        user: "app.user",
        trace: "app.trace_id",
        diverse_paths: None,
        layout: concat!(
            r#"{"@timestamp":"~T","sequence":~N,"stream":"stdout","log":"~m","app":{"level":"~l","#,
            r#""trace_id":"~t","status":~s,"elapsed_ms":~d,"user":~u},"kubernetes":{"host":"~h","#,
            r#""pod_name":"~S-7d9f8b-~k","namespace_name":"production","container_name":"server","#,
            r#""container_image":"registry.example.com/~S:2.14.3","labels":{"app":"~S","tier":"backend"}}~e}"#
        ),
    },
    Shape {
        level: "severity_text",
        message: "body",
        host: "resource.host_name",
        status: "attributes.status_code",
        duration: "attributes.duration_ms",
        user: "attributes.user_id",
        trace: "trace_id",
        diverse_paths: None,
        layout: concat!(
            r#"{"@timestamp":"~T","sequence":~N,"severity_text":"~l","body":"~m","trace_id":"~t","#,
            r#""span_id":"~x","resource":{"service_name":"~S","host_name":"~h"},"attributes":{"#,
            r#""status_code":~s,"duration_ms":~d,"user_id":~u,"client":"~i","sampled":true},"#,
            r#""events":[{"name":"queued","offset_us":~b},{"name":"flushed","offset_us":~n}]~e}"#
        ),
    },
];

pub static DIVERSE_SHAPES: [Shape; 4] = [
    Shape {
        diverse_paths: Some(DiversePaths {
            pod: "pod",
            route: "route",
            method: "method",
            version: "version",
            zone: "zone",
            response_bytes: "bytes",
            request_id: "request_id",
        }),
        layout: concat!(
            r#"{"@timestamp":"~T","sequence":~N,"service":"~S","host":"~h","level":"~l","message":"~M","#,
            r#""trace_id":"~t","span_id":"~x","request_id":~I,"status":~s,"duration_ms":~d,"bytes":~B,"#,
            r#""method":"~V","route":"~R","user_id":~u,"version":"~E","thread":"worker-~b","zone":"~Z","#,
            r#""pod":"~P"~W~e}"#
        ),
        ..SPARSE_SHAPES[0]
    },
    Shape {
        diverse_paths: Some(DiversePaths {
            pod: "host.pod",
            route: "http.route",
            method: "http.method",
            version: "service.version",
            zone: "host.zone",
            response_bytes: "http.response.bytes",
            request_id: "event.id",
        }),
        layout: concat!(
            r#"{"@timestamp":"~T","sequence":~N,"log":{"level":"~l"},"message":"~M","#,
            r#""host":{"name":"~h","pod":"~P","zone":"~Z"},"service":{"version":"~E"},"trace":{"id":"~t"},"#,
            r#""http":{"method":"~V","route":"~R","response":{"status_code":~s,"bytes":~B}},"#,
            r#""event":{"id":~I,"duration_ms":~d},"user":{"id":~u},"tags":["prod","web"]~W~e}"#
        ),
        ..SPARSE_SHAPES[1]
    },
    Shape {
        diverse_paths: Some(DiversePaths {
            pod: "kubernetes.pod_name",
            route: "app.route",
            method: "app.method",
            version: "kubernetes.labels.version",
            zone: "kubernetes.zone",
            response_bytes: "app.bytes",
            request_id: "app.request",
        }),
        layout: concat!(
            r#"{"@timestamp":"~T","sequence":~N,"log":"~M","app":{"level":"~l","trace_id":"~t","#,
            r#""request":~I,"method":"~V","route":"~R","status":~s,"elapsed_ms":~d,"bytes":~B,"user":~u},"#,
            r#""kubernetes":{"host":"~h","zone":"~Z","pod_name":"~P","labels":{"app":"~S","version":"~E"}}~W~e}"#
        ),
        ..SPARSE_SHAPES[2]
    },
    Shape {
        diverse_paths: Some(DiversePaths {
            pod: "resource.pod",
            route: "attributes.route",
            method: "attributes.method",
            version: "resource.version",
            zone: "resource.zone",
            response_bytes: "attributes.bytes",
            request_id: "attributes.id",
        }),
        layout: concat!(
            r#"{"@timestamp":"~T","sequence":~N,"severity_text":"~l","body":"~M","trace_id":"~t","#,
            r#""resource":{"host_name":"~h","pod":"~P","zone":"~Z","version":"~E"},"attributes":{"id":~I,"#,
            r#""method":"~V","route":"~R","status_code":~s,"duration_ms":~d,"bytes":~B,"user_id":~u},"#,
            r#""spans":[{"us":~b},{"us":~b}]~W~e}"#
        ),
        ..SPARSE_SHAPES[3]
    },
];
