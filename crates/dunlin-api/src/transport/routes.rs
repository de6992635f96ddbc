//! Matches a method and a path with the table of endpoints. The first match wins.

use std::borrow::Cow;
use std::sync::LazyLock;

use dunlin_core::{Result, format_error};
use futures::future::BoxFuture;
use http::header::{ACCEPT, USER_AGENT};
use http::{HeaderMap, Method};

use super::{Reply, Request};
use crate::endpoints::ENDPOINTS;
use crate::security::Access;

pub(super) const METRICS_PATH: &str = "/metrics";
/// First segments of other products' ingest paths.
const API_ROOTS: [&str; 12] = [
    "api",
    "bulk",
    "collector",
    "ingest",
    "inputs",
    "insert",
    "intake",
    "loki",
    "otlp",
    "receiver",
    "rest",
    "services",
];

pub(crate) type Handler = for<'a> fn(&'a Request<'a>) -> BoxFuture<'a, Result<Reply>>;

pub(crate) struct Endpoint {
    /// `GET` implies `HEAD`.
    pub methods: &'static [Method],
    /// `{index}` is captured, and so is `{name}` or `{id}`. `{index}`, `{type}` and `{id}` match no segment that
    /// starts with an underscore, except `_all` as `{index}`, so that a misspelled endpoint stores no document.
    /// A segment that ends with `?` is optional.
    pub path: &'static str,
    pub access: Access,
    /// Groups of accepted URL parameters, besides the common ones.
    pub parameters: &'static [&'static [&'static str]],
    pub takes_body: bool,
    pub handler: Handler,
}

pub(super) struct RouteMatch<'a> {
    pub endpoint: &'static Endpoint,
    pub index: Option<&'a str>,
    pub name: Option<&'a str>,
}

/// Each endpoint, once for every combination of its optional segments.
static ROUTES: LazyLock<Vec<(Vec<&str>, &Endpoint)>> = LazyLock::new(|| {
    let mut routes = Vec::new();
    for endpoint in ENDPOINTS {
        let mut patterns = vec![Vec::new()];
        for segment in endpoint.path.split('/').filter(|segment| !segment.is_empty()) {
            let shorter_patterns = if segment.ends_with('?') { patterns.clone() } else { Vec::new() };
            patterns.iter_mut().for_each(|pattern| pattern.push(segment.trim_end_matches('?')));
            patterns.extend(shorter_patterns);
        }
        routes.extend(patterns.into_iter().map(|pattern| (pattern, endpoint)));
    }
    routes
});

/// The method, path pattern and access level of every route.
pub fn list_endpoints() -> impl Iterator<Item = (&'static str, String, Access)> {
    ROUTES.iter().flat_map(|(pattern, endpoint)| {
        let methods = endpoint.methods.iter();
        methods.map(|method| (method.as_str(), format!("/{}", pattern.join("/")), endpoint.access))
    })
}

/// Whether a request for `METRICS_PATH` or `/ready` asks for the node's state, and not for the index of that name. Elasticsearch
/// clients name JSON first in `Accept`, and OpenSearch clients may omit that header.
pub(super) fn is_scrape(method: &Method, headers: &HeaderMap) -> bool {
    let get_header = |name| headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let accepts_json_first = get_header(ACCEPT).split(',').next().is_some_and(|first| first.contains("json"));
    method == Method::GET && !accepts_json_first && !get_header(USER_AGENT).starts_with("opensearch-")
}

/// Fails with the methods that the path does allow.
pub(super) fn find_route<'a>(
    method: &Method,
    headers: &HeaderMap,
    segments: &'a [Cow<str>],
) -> Result<RouteMatch<'a>, Vec<&'static str>> {
    let mut allowed_methods = Vec::new();
    for (pattern, endpoint) in ROUTES.iter().filter(|(pattern, _)| pattern.len() == segments.len()) {
        let mut route = RouteMatch { endpoint, index: None, name: None };
        let is_match = pattern.iter().zip(segments).all(|(&expected, segment)| match expected {
            "{index}" => {
                route.index.insert(segment).strip_prefix('_').is_none_or(|rest| rest.starts_with("all"))
            }
            "{name}" => !route.name.insert(segment).is_empty(),
            "{id}" => !route.name.insert(segment).starts_with('_'),
            "{type}" => !segment.starts_with('_') && !is_endpoint_name(segment) && !is_foreign_path(segments),
            _ => expected == segment || expected.starts_with('{'),
        });
        if !is_match || (matches!(endpoint.path, METRICS_PATH | "/ready") && !is_scrape(method, headers)) {
            continue;
        }
        let methods = endpoint.methods;
        if methods.contains(method) || (method == Method::HEAD && methods.contains(&Method::GET)) {
            return Ok(route);
        }
        allowed_methods.extend(methods.iter().map(Method::as_str));
    }
    allowed_methods.sort_unstable();
    allowed_methods.dedup();
    Err(allowed_methods)
}

/// Whether `segment` is an endpoint without its underscore, as in `POST /logs/search`.
fn is_endpoint_name(segment: &str) -> bool {
    ["search", "msearch", "count", "bulk", "mget", "update", "delete_by_query", "mapping", "settings"]
        .contains(&segment)
}

/// Whether a path of the form `/{index}/{type}[/...]` belongs to another product's API, such as `/v1/traces` or
/// `/api/v2/logs`: its index or type is a version, or its index is one of `API_ROOTS`.
fn is_foreign_path(segments: &[Cow<str>]) -> bool {
    let [index, type_name, rest @ ..] = segments else { return false };
    let has_id = rest.iter().any(|segment| segment != "_bulk");
    // The default types of Logstash 6 and Beats 6, and of rsyslog, which puts no id in a path.
    let has_default_type = type_name == "doc" || (type_name == "events" && !has_id);
    let has_api_root = API_ROOTS.contains(&index.as_ref()) || matches!(index.as_bytes(), [b'0'..=b'9']);
    is_api_version(index) || is_api_version(type_name) || (has_api_root && !has_default_type)
}

/// Matches `v1`, `v0.4` and `v1beta1`.
fn is_api_version(segment: &str) -> bool {
    matches!(segment.as_bytes(), [b'v', b'0'..=b'9', ..]) && !segment.contains(['-', '_'])
}

/// Splits before decoding, so an encoded slash stays inside its segment. Repeated leading slashes come from a
/// base URL that ends with one. Any other empty segment is a missing name, and dropping it would select
/// another endpoint: `DELETE /logs//` must not delete the index.
pub(super) fn decode_path(path: &str) -> Result<Vec<Cow<'_, str>>> {
    let decode_segment = |segment| match percent_encoding::percent_decode_str(segment).decode_utf8() {
        Ok(segment) if segment.is_empty() => {
            Err(format_error!(InvalidArgument, "the path [{path}] has an empty segment"))
        }
        Ok(segment) => Ok(segment),
        Err(error) => Err(format_error!(InvalidArgument, "the path [{path}] is not UTF-8: {error}")),
    };
    path.trim_start_matches('/').split_terminator('/').map(decode_segment).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn typed_paths_exclude_the_paths_of_other_products() {
        let has_route =
            |path| find_route(&Method::POST, &HeaderMap::new(), &decode_path(path).unwrap()).is_ok();
        let foreign_paths = "/services/receivers /services/receivers/simple /services/collector/ack /api/v2/logs \
            /v1/input/key /v1/traces /v1/metrics /v1development/profiles /otlp/v1/traces /loki/api/v1/query \
            /api/prom/query /log/v1 /intake/v2/events /1/events/app /api/events/raw /insert/jsonline /v0.4/traces";
        for path in foreign_paths.split(' ') {
            assert!(!has_route(path), "{path}");
        }
        let own_paths = "/logs/events /logs/custom /logs/custom/v1 /logs/custom/_bulk /api/events /api/doc/1 \
            /api/events/_bulk /v1-logs/events /v1/_doc /services/_doc/1 /v1/logs /otlp/v1/logs";
        for path in own_paths.split(' ') {
            assert!(has_route(path), "{path}");
        }
    }

    #[test]
    fn no_route_is_shadowed_by_an_earlier_one() {
        for (pattern, endpoint) in ROUTES.iter() {
            let segments: Vec<Cow<str>> = pattern.iter().map(|&segment| segment.into()).collect();
            for method in endpoint.methods {
                let route = find_route(method, &HeaderMap::new(), &segments).unwrap();
                assert_eq!(route.endpoint.path, endpoint.path, "{method}");
            }
        }
    }
}
