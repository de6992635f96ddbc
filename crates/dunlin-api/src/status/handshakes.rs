//! What clients ask before they write or search: the version, the licence and the nodes.

use dunlin_cluster::{Member, Role};
use dunlin_core::Result;
use serde_json::{Value, json};

use crate::transport::{Reply, Request};

const ELASTICSEARCH_VERSION: &str = "8.19.0";

pub(crate) async fn serve_information(request: &Request<'_>) -> Result<Reply> {
    Ok(Reply::from_json(json!({
        "name": request.api.membership.get_node_id().to_string(),
        "cluster_name": "dunlin",
        "cluster_uuid": "dunlin",
        "version": {
            "number": ELASTICSEARCH_VERSION,
            "build_flavor": "default",
            "build_type": "dunlin",
            "build_hash": "unknown",
            "build_snapshot": false,
            // The Java client requires these two.
            "build_date": "1970-01-01T00:00:00Z",
            "lucene_version": "9.12.2",
            "minimum_wire_compatibility_version": "7.17.0",
            "minimum_index_compatibility_version": "7.0.0",
            "dunlin": env!("CARGO_PKG_VERSION"),
        },
        "tagline": "You Know, for Search",
    })))
}

/// Also `_xpack`. Beats and Logstash write only to a cluster that reports an active licence.
pub(crate) async fn serve_license(_: &Request<'_>) -> Result<Reply> {
    Ok(Reply::from_json(json!({
        "license": {"uid": "dunlin", "type": "basic", "mode": "basic", "status": "active"},
        "features": {"ilm": {"available": true, "enabled": true}},
    })))
}

/// There are no dynamic cluster settings.
pub(crate) async fn serve_cluster_settings(_: &Request<'_>) -> Result<Reply> {
    Ok(Reply::from_json(json!({"persistent": {}, "transient": {}})))
}

/// `_nodes` and `_nodes/stats` list the nodes that serve the API, for clients that discover them. Filters and
/// metric names in the path have no effect.
pub(crate) async fn serve_nodes(request: &Request<'_>) -> Result<Reply> {
    let describe_node = |member: &Member| {
        let host = member.http_address.rsplit_once(':').map_or("", |(host, _)| host);
        let description = json!({
            "name": member.http_address,
            "host": host,
            "ip": host,
            "version": ELASTICSEARCH_VERSION,
            "roles": if member.role == Role::Indexer { ["data", "ingest"].as_slice() } else { &["data"] },
            "attributes": {"role": format!("{:?}", member.role).to_lowercase()},
            "http": {"publish_address": member.http_address},
            "os": {"available_processors": member.core_count},
            "process": {"cpu": {"percent": member.load_percent}},
        });
        (member.id.to_string(), description)
    };
    let state = request.api.membership.get_state();
    let members =
        state.members.values().filter(|member| member.role != Role::Coordinator && member.is_ready());
    let nodes: Vec<_> = members.map(|member| describe_node(member)).collect();
    Ok(Reply::from_json(json!({
        "_nodes": {"total": nodes.len(), "successful": nodes.len(), "failed": 0},
        "cluster_name": "dunlin",
        "nodes": Value::from_iter(nodes),
    })))
}
