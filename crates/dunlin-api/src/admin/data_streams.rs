//! Data streams. Each is one index of the same name, which never rolls over.

use dunlin_catalog::{IndexDescription, IndexSettings};
use dunlin_core::{Result, format_error};
use serde_json::{Value, json};

use super::indexes::{authorize_creation, describe_deletable_indexes, list_uuids};
use super::settings::format_retention;
use super::templates::take_lifecycle;
use crate::status::cluster::Health;
use crate::transport::{Reply, Request};

/// Fails if the path names a plain index.
fn select_data_streams(
    request: &Request,
    mut indexes: Vec<IndexDescription>,
) -> Result<Vec<IndexDescription>> {
    let is_named = |index: &IndexDescription| {
        request.get_expression().split(',').any(|name| name == index.metadata.name)
    };
    if let Some(index) = indexes.iter().find(|index| !index.is_data_stream && is_named(index)) {
        return Err(format_error!(
            IndexNotFound,
            "no such index [{}]: it is not a data stream",
            index.metadata.name
        ));
    }
    indexes.retain(|index| index.is_data_stream);
    Ok(indexes)
}

pub(crate) async fn serve_creation(request: &Request<'_>) -> Result<Reply> {
    let (name, catalog) = authorize_creation(request)?;
    catalog.create_data_stream(&name).await?;
    Ok(Reply::create_acknowledgement())
}

pub(crate) async fn serve_deletion(request: &Request<'_>) -> Result<Reply> {
    let streams = select_data_streams(request, describe_deletable_indexes(request).await?)?;
    request.get_catalog()?.delete_indexes(list_uuids(&streams)).await?;
    Ok(Reply::create_acknowledgement())
}

pub(crate) async fn serve_listing(request: &Request<'_>) -> Result<Reply> {
    let status = Health::new(&request.api.membership).get_status().to_uppercase();
    let describe_stream = |stream: &IndexDescription| {
        let metadata = &stream.metadata;
        let retention = metadata.retention_seconds.map(|seconds| format_retention(Some(seconds)));
        json!({
            "name": metadata.name,
            "timestamp_field": {"name": "@timestamp"},
            "indices": [{"index_name": metadata.name, "index_uuid": metadata.uuid.to_string()}],
            "generation": 1,
            "status": status,
            "template": stream.template_name,
            "ilm_policy": stream.settings.lifecycle_policy,
            "lifecycle": {"enabled": true, "data_retention": retention},
            "hidden": stream.settings.is_hidden == Some(true),
        })
    };
    let streams = select_data_streams(request, request.describe_indexes().await?)?;
    Ok(Reply::from_json(json!({"data_streams": Value::from_iter(streams.iter().map(describe_stream))})))
}

pub(crate) async fn serve_lifecycle_update(request: &Request<'_>) -> Result<Reply> {
    let settings = IndexSettings {
        retention: Some(request.read_body_with(take_lifecycle)?),
        ..IndexSettings::default()
    };
    let streams = select_data_streams(request, request.describe_indexes().await?)?;
    request.get_catalog_with_quota()?.update_settings(list_uuids(&streams), settings).await?;
    Ok(Reply::create_acknowledgement())
}
