//! The table of endpoints. The first match wins, so the busiest come first.

use http::Method;

use crate::admin::{aliases, dangling, data_streams, indexes, lifecycle, settings, templates};
use crate::pipelines::{definitions, simulate};
use crate::read::{
    analyze, async_search, esql, fields, get, point_in_time, scroll, search, surrounding, tasks,
};
use crate::security::Access::{self, Authenticated, ClusterAdmin, Monitor, Public};
use crate::security::{Privileges, keys};
use crate::status::{cat, cluster, handshakes, metrics, statistics, usage};
use crate::transport::request::SEARCH_DSL_PARAMETERS as DSL;
use crate::transport::routes::Endpoint;
use crate::transport::stale_results::{STALE_OPT_IN, STALE_PARAMETER};
use crate::web_page;
use crate::write::{bulk, delete_by_query, document, hec, loki, otlp, write_index};

const ANY: Access = Access::Index(Privileges::ANY);
const READ: Access = Access::Index(Privileges::READ);
const CREATE_DOC: Access = Access::Index(Privileges::CREATE_DOC);
const WRITE: Access = Access::Index(Privileges::WRITE);
const READ_WRITE: Access = Access::Index(Privileges::READ_WRITE);
const ADMIN: Access = Access::Index(Privileges::ADMIN);

const BODY: bool = true;
const NO_BODY: bool = false;

const RESOLVE: &[&str] = &["ignore_unavailable", "allow_no_indices", "expand_wildcards", "ignore_throttled"];
const SEARCH: &[&str] = &["allow_partial_search_results", "wait_for_writes", "routing"];
const QUERYING: &[&str] =
    &["format", "delimiter", "header", "drop_null_columns", "allow_partial_results", "wait_for_writes"];
const SOURCE: &[&str] = &["_source", "_source_includes", "_source_excludes"];
const WRITING: &[&str] =
    &["refresh", "routing", "pipeline", "require_alias", "require_data_stream", "include_source_on_error"];
const CONVERTING: &[&str] = &["refresh", "pipeline", "index_prefix"];
const CHANNEL: &[&str] = &["channel", "auto_extract_timestamp"];
const PINNING: &[&str] = &[write_index::PIN_PARAMETER];
const CONDITION: &[&str] = &["if_seq_no", "if_primary_term", "version", "version_type", "op_type"];
const GETTING: &[&str] =
    &["realtime", "refresh", "preference", "routing", "stored_fields", "version", "version_type"];
const POLLING: &[&str] = &["wait_for_completion_timeout", "keep_alive"];
const SCROLLING: &[&str] = &["scroll", "scroll_id", "rest_total_hits_as_int"];
const OPENING: &[&str] =
    &["keep_alive", "preference", "routing", "allow_partial_pit_creation", "allow_partial_search_results"];
const DELETING: &[&str] = &[
    "q",
    "df",
    "default_operator",
    "analyze_wildcard",
    "lenient",
    "analyzer",
    "conflicts",
    "max_docs",
    "refresh",
    "routing",
    "preference",
    "scroll",
    "scroll_size",
    "slices",
    "requests_per_second",
    "wait_for_completion",
];
const LISTING: &[&str] = &["flat_settings", "include_defaults", "local"];
const MERGING: &[&str] =
    &["force", "wait_if_ongoing", "flush", "max_num_segments", "only_expunge_deletes", "wait_for_completion"];
const TASKS: &[&str] = &["detailed"];
const TABLE: &[&str] = &["format", "v", "h", "s", "bytes", "help", "local", "ts"];
const HEALTH: &[&str] = &[
    "wait_for_status",
    "wait_for_nodes",
    "wait_for_events",
    "wait_for_no_relocating_shards",
    "wait_for_no_initializing_shards",
    "level",
    "local",
];
const TEMPLATE: &[&str] = &["create", "cause"];

macro_rules! define_endpoints {
    ($($($method:ident)|+ $path:literal, $access:expr, $takes_body:expr, $parameters:expr => $handler:path;)+) => {
        &[$(Endpoint {
            methods: &[$(Method::$method),+],
            path: $path,
            access: $access,
            parameters: &$parameters,
            takes_body: $takes_body,
            handler: |request| Box::pin($handler(request)),
        }),+]
    };
}

pub(crate) static ENDPOINTS: &[Endpoint] = define_endpoints! {
    GET|POST "/{index}?/_search", READ, BODY, [DSL, SEARCH, STALE_OPT_IN, RESOLVE, &["scroll"]] => search::serve_search;
    POST|PUT "/{index}?/_bulk", CREATE_DOC, BODY, [WRITING, SOURCE, PINNING] => bulk::serve_bulk;
    GET|POST "/{index}?/_msearch", READ, BODY, [DSL, SEARCH, STALE_OPT_IN, RESOLVE, &["max_concurrent_searches"]] => search::serve_multi_search;
    POST "/_query", READ, BODY, [QUERYING] => esql::serve_query;
    GET|POST "/{index}?/_count", READ, BODY, [DSL, SEARCH, STALE_OPT_IN, RESOLVE] => search::serve_count;
    POST "/_otlp?/v1/logs", CREATE_DOC, BODY, [CONVERTING] => otlp::serve_logs;
    POST "/otlp/v1/logs", CREATE_DOC, BODY, [CONVERTING] => otlp::serve_logs;
    POST "/opentelemetry.proto.collector.logs.v1.LogsService/Export", CREATE_DOC, BODY, [] => otlp::serve_grpc_export;
    POST "/loki/api/v1/push", CREATE_DOC, BODY, [CONVERTING] => loki::serve_push;
    POST "/api/prom/push", CREATE_DOC, BODY, [CONVERTING] => loki::serve_push;
    POST "/services/collector/event?/1.0?", CREATE_DOC, BODY, [CONVERTING, CHANNEL, &hec::METADATA_NAMES] => hec::serve_events;
    POST "/services/collector/raw/1.0?", CREATE_DOC, BODY, [CONVERTING, CHANNEL, &hec::METADATA_NAMES] => hec::serve_raw_lines;
    GET "/_ready", Public, NO_BODY, [] => cluster::serve_readiness;
    // The health check of Vector's Loki sink.
    GET "/ready", Authenticated, NO_BODY, [] => cluster::serve_readiness;
    GET "/metrics", Public, NO_BODY, [] => metrics::serve_metrics;
    GET "/_ui/{name}?", Public, NO_BODY, [] => web_page::serve_asset;
    GET "/services/collector/health/1.0?", Public, NO_BODY, [] => hec::serve_health;
    // Docker's logging driver sends this without credentials before it starts a container.
    OPTIONS "/services/collector/event/1.0", Public, NO_BODY, [] => hec::serve_health;

    POST "/{index}/_doc", CREATE_DOC, BODY, [WRITING, CONDITION] => document::serve_index;
    POST|PUT "/{index}/_doc/{name}", CREATE_DOC, BODY, [WRITING, CONDITION] => document::serve_index;
    POST|PUT "/{index}/_create/{name}", CREATE_DOC, BODY, [WRITING, CONDITION] => document::serve_create;
    POST "/{index}/_update/{name}", WRITE, BODY, [WRITING, CONDITION, SOURCE, &["retry_on_conflict"]] => document::serve_update;
    DELETE "/{index}/_doc/{name}", WRITE, NO_BODY, [WRITING, CONDITION] => document::serve_delete;
    POST "/{index}/_write_index", CREATE_DOC, NO_BODY, [] => write_index::serve_write_index;
    POST "/{index}/_delete_by_query", READ_WRITE, BODY, [DELETING, RESOLVE] => delete_by_query::serve_delete_by_query;
    GET "/{index}/_doc/{name}", READ, NO_BODY, [GETTING, SOURCE] => get::serve_get;
    GET "/{index}/_source/{name}", READ, NO_BODY, [GETTING, SOURCE] => get::serve_source;
    GET|POST "/{index}?/_mget", READ, BODY, [GETTING, SOURCE] => get::serve_multi_get;
    GET|POST "/{index}?/_surrounding_lines", READ, BODY, [RESOLVE, &["wait_for_writes"]] => surrounding::serve_surrounding_lines;

    POST "/{index}?/_async_search", READ, BODY, [DSL, SEARCH, RESOLVE, POLLING, &["keep_on_completion", STALE_PARAMETER]] => async_search::serve_submission;
    GET "/_async_search/status/{name}", READ, NO_BODY, [&["keep_alive"]] => async_search::serve_status;
    GET "/_async_search/{name}", READ, NO_BODY, [POLLING, &["typed_keys"]] => async_search::serve_result;
    DELETE "/_async_search/{name}", READ, NO_BODY, [] => async_search::serve_deletion;
    GET|POST "/_search/scroll/{name}?", READ, BODY, [SCROLLING] => scroll::serve_next_page;
    DELETE "/_search/scroll/{name}?", READ, BODY, [SCROLLING] => scroll::serve_clearing;
    POST "/{index}/_pit", READ, NO_BODY, [OPENING, RESOLVE] => point_in_time::serve_opening;
    DELETE "/{index}?/_pit", READ, BODY, [] => point_in_time::serve_closing;
    POST "/{index}/_search/point_in_time", READ, NO_BODY, [OPENING, RESOLVE] => point_in_time::serve_opening;
    DELETE "/_search/point_in_time", READ, BODY, [] => point_in_time::serve_closing_of_list;
    GET "/_search/point_in_time/_all", READ, NO_BODY, [] => point_in_time::serve_listing;
    DELETE "/_search/point_in_time/_all", READ, NO_BODY, [] => point_in_time::serve_closing_of_all;

    HEAD "/{index}", ANY, NO_BODY, [RESOLVE, LISTING] => indexes::serve_existence;
    GET "/{index}", READ, NO_BODY, [RESOLVE, LISTING] => indexes::serve_description;
    PUT "/{index}", ADMIN, BODY, [] => indexes::serve_creation;
    DELETE "/{index}", ADMIN, NO_BODY, [RESOLVE] => indexes::serve_deletion;
    GET|POST "/{index}?/_refresh", ANY, NO_BODY, [RESOLVE] => indexes::serve_refresh;
    GET|POST "/{index}?/_flush", ADMIN, NO_BODY, [RESOLVE, MERGING] => indexes::serve_refresh;
    POST "/{index}?/_forcemerge", ADMIN, NO_BODY, [RESOLVE, MERGING] => indexes::serve_force_merge;
    DELETE "/_dangling/{name}", ClusterAdmin, NO_BODY, [&["accept_data_loss"]] => dangling::serve_deletion;
    GET "/_resolve/index/{index}", ANY, NO_BODY, [RESOLVE] => indexes::serve_resolution;
    GET "/{index}?/_mapping", READ, NO_BODY, [RESOLVE, LISTING] => fields::serve_mapping;
    PUT|POST "/{index}/_mapping", ADMIN, BODY, [RESOLVE] => indexes::serve_mapping_update;
    GET|POST "/{index}?/_field_caps", READ, BODY, [RESOLVE, &["fields", "include_unmapped", "include_empty_fields"]] => fields::serve_field_caps;
    GET|POST "/{index}?/_analyze", READ, BODY, [] => analyze::serve_analysis;
    GET "/{index}?/_settings/{name}?", READ, NO_BODY, [RESOLVE, LISTING] => settings::serve_listing;
    PUT "/{index}?/_settings", ADMIN, BODY, [RESOLVE, &["flat_settings"]] => settings::serve_update;
    GET "/{index}?/_stats/{name}?", READ, NO_BODY, [RESOLVE, &["level", "forbid_closed_indices"]] => statistics::serve_statistics;

    GET "/{index}?/_alias/{name}?", ANY, NO_BODY, [RESOLVE, LISTING] => aliases::serve_listing;
    GET "/{index}?/_aliases", ANY, NO_BODY, [RESOLVE, LISTING] => aliases::serve_listing;
    PUT|POST "/{index}/_alias/{name}", ADMIN, BODY, [] => aliases::serve_addition;
    PUT|POST "/{index}/_aliases/{name}", ADMIN, BODY, [] => aliases::serve_addition;
    DELETE "/{index}/_alias/{name}", ADMIN, NO_BODY, [] => aliases::serve_removal;
    DELETE "/{index}/_aliases/{name}", ADMIN, NO_BODY, [] => aliases::serve_removal;
    POST "/_aliases", ADMIN, BODY, [] => aliases::serve_actions;

    GET "/_data_stream/{index}?", ANY, NO_BODY, [RESOLVE, LISTING] => data_streams::serve_listing;
    PUT "/_data_stream/{index}", CREATE_DOC, NO_BODY, [] => data_streams::serve_creation;
    DELETE "/_data_stream/{index}", ADMIN, NO_BODY, [RESOLVE] => data_streams::serve_deletion;
    GET "/_data_stream/{index}/_lifecycle", ANY, NO_BODY, [RESOLVE, LISTING] => data_streams::serve_listing;
    PUT "/_data_stream/{index}/_lifecycle", ADMIN, BODY, [RESOLVE] => data_streams::serve_lifecycle_update;

    GET "/_index_template/{name}?", ClusterAdmin, NO_BODY, [LISTING] => templates::serve_listing;
    PUT|POST "/_index_template/{name}", ClusterAdmin, BODY, [TEMPLATE] => templates::serve_creation;
    DELETE "/_index_template/{name}", ClusterAdmin, NO_BODY, [] => templates::serve_deletion;
    GET "/_component_template/{name}?", ClusterAdmin, NO_BODY, [LISTING] => templates::serve_listing;
    PUT|POST "/_component_template/{name}", ClusterAdmin, BODY, [TEMPLATE] => templates::serve_creation;
    DELETE "/_component_template/{name}", ClusterAdmin, NO_BODY, [] => templates::serve_deletion;
    GET "/_template/{name}?", ClusterAdmin, NO_BODY, [LISTING] => templates::serve_listing;
    PUT|POST "/_template/{name}", ClusterAdmin, BODY, [TEMPLATE, &["order"]] => templates::serve_creation;
    DELETE "/_template/{name}", ClusterAdmin, NO_BODY, [] => templates::serve_deletion;
    GET "/_ilm/policy/{name}?", ClusterAdmin, NO_BODY, [] => lifecycle::serve_listing;
    PUT "/_ilm/policy/{name}", ClusterAdmin, BODY, [] => lifecycle::serve_creation;
    DELETE "/_ilm/policy/{name}", ClusterAdmin, NO_BODY, [] => lifecycle::serve_deletion;
    GET|POST "/_ingest/pipeline/{name}?/_simulate", ClusterAdmin, BODY, [&["verbose"]] => simulate::serve_simulation;
    GET "/_ingest/pipeline/{name}?", ClusterAdmin, NO_BODY, [] => definitions::serve_listing;
    PUT "/_ingest/pipeline/{name}", ClusterAdmin, BODY, [] => definitions::serve_creation;
    DELETE "/_ingest/pipeline/{name}", ClusterAdmin, NO_BODY, [] => definitions::serve_deletion;

    GET "/_cat/indices/{index}?", READ, NO_BODY, [TABLE, RESOLVE, &["health", "pri"]] => cat::serve_indexes;
    GET "/_cat/shards/{index}?", READ, NO_BODY, [TABLE, RESOLVE] => cat::serve_shards;
    GET "/_cat/count/{index}?", READ, NO_BODY, [TABLE, RESOLVE] => cat::serve_count;
    GET "/_cat/usage/indices/{index}?", READ, NO_BODY, [TABLE, RESOLVE] => usage::serve_index_usage;
    GET "/_cat/usage/keys", Authenticated, NO_BODY, [TABLE] => usage::serve_key_usage;
    POST "/_usage/flush", ClusterAdmin, NO_BODY, [] => usage::serve_flush;
    GET "/_cat/aliases/{name}?", ANY, NO_BODY, [TABLE, RESOLVE] => cat::serve_aliases;
    GET "/_cat/templates/{name}?", ClusterAdmin, NO_BODY, [TABLE] => cat::serve_templates;
    GET "/_cat/health", Authenticated, NO_BODY, [TABLE] => cat::serve_health;
    GET "/_tasks", Authenticated, NO_BODY, [TASKS] => tasks::serve_listing;
    POST "/_tasks/{name}/_cancel", Authenticated, NO_BODY, [] => tasks::serve_cancellation;
    GET "/_cat/nodes", Monitor, NO_BODY, [TABLE] => cat::serve_nodes;
    GET "/_cat/owners", Monitor, NO_BODY, [TABLE] => cat::serve_owners;
    GET "/_autoscaling", Monitor, NO_BODY, [] => cluster::serve_autoscaling;
    GET "/_nodes", Monitor, NO_BODY, [LISTING] => handshakes::serve_nodes;
    GET "/_nodes/{nodes}/{metrics}?", Monitor, NO_BODY, [LISTING] => handshakes::serve_nodes;
    GET "/_nodes/{nodes}/{kind}/{metrics}", Monitor, NO_BODY, [LISTING] => handshakes::serve_nodes;
    GET "/_cluster/settings", Monitor, NO_BODY, [LISTING] => handshakes::serve_cluster_settings;
    GET "/_cluster/health/{index}?", Authenticated, NO_BODY, [HEALTH, RESOLVE] => cluster::serve_health;
    GET "/", Authenticated, NO_BODY, [] => handshakes::serve_information;
    GET "/_license", Authenticated, NO_BODY, [&["local", "accept_enterprise"]] => handshakes::serve_license;
    GET "/_xpack", Authenticated, NO_BODY, [&["categories", "accept_enterprise"]] => handshakes::serve_license;

    GET "/_security/_authenticate", Authenticated, NO_BODY, [] => keys::serve_identity;
    GET "/_security/api_key", ClusterAdmin, NO_BODY, [&["id", "name"]] => keys::serve_listing;
    POST|PUT "/_security/api_key", ClusterAdmin, BODY, [&["refresh"]] => keys::serve_creation;
    PUT "/_security/api_key/{name}", ClusterAdmin, BODY, [] => keys::serve_update;
    DELETE "/_security/api_key", ClusterAdmin, BODY, [] => keys::serve_invalidation;

    // The paths of Elasticsearch 6, which rsyslog uses by default.
    POST "/{index}/{type}", CREATE_DOC, BODY, [WRITING, CONDITION] => document::serve_typed_index;
    POST|PUT "/{index}/{type}/_bulk", CREATE_DOC, BODY, [WRITING, SOURCE] => bulk::serve_bulk;
    POST|PUT "/{index}/{type}/{id}", CREATE_DOC, BODY, [WRITING, CONDITION] => document::serve_typed_index;
};
