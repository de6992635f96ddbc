//! Data streams. Each is one index of the same name, which never rolls over.

use std::collections::BTreeSet;

use dunlin_catalog::{IndexDescription, IndexSettings, Retention};
use dunlin_core::{Result, format_error};
use serde_json::{Value, json};

use super::indexes::{authorize_creation, authorize_deletion, list_uuids};
use super::settings::format_retention;
use super::templates::take_lifecycle;
use crate::security::scope::AuthorizedExpression;
use crate::status::cluster::Health;
use crate::transport::{Reply, Request};

fn is_data_stream(index: &IndexDescription) -> bool {
    index.is_data_stream
}

/// Fails if `expression` names a plain index, or an alias that has no data stream.
async fn describe_data_streams(
    request: &Request<'_>,
    expression: AuthorizedExpression,
    is_stream: fn(&IndexDescription) -> bool,
) -> Result<Vec<IndexDescription>> {
    let mut indexes = request.describe_expression(&expression).await?;
    let list_names = |is_data_stream| -> BTreeSet<&str> {
        let indexes = indexes.iter().filter(|index| is_stream(index) == is_data_stream);
        indexes
            .flat_map(|index| index.aliases.keys().chain([&index.metadata.name]))
            .map(String::as_str)
            .collect()
    };
    let (stream_names, index_names) = (list_names(true), list_names(false));
    let is_plain_index = |name: &&str| index_names.contains(name) && !stream_names.contains(name);
    if let Some(name) = expression.text.split(',').find(is_plain_index) {
        return Err(format_error!(IndexNotFound, "no such index [{name}]: it is not a data stream"));
    }
    indexes.retain(is_stream);
    Ok(indexes)
}

pub(crate) async fn serve_creation(request: &Request<'_>) -> Result<Reply> {
    let (name, catalog) = authorize_creation(request)?;
    catalog.create_data_stream(&name).await?;
    Ok(Reply::create_acknowledgement())
}

pub(crate) async fn serve_deletion(request: &Request<'_>) -> Result<Reply> {
    let streams = describe_data_streams(request, authorize_deletion(request)?, is_data_stream).await?;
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
            "ilm_policy": stream.settings.lifecycle_policy.as_ref().filter(|name| !name.is_empty()),
            "lifecycle": {"enabled": true, "data_retention": retention},
            "hidden": stream.settings.is_hidden == Some(true),
        })
    };
    let streams =
        describe_data_streams(request, request.authorize_path_expression()?, is_data_stream).await?;
    Ok(Reply::from_json(json!({"data_streams": Value::from_iter(streams.iter().map(describe_stream))})))
}

pub(crate) async fn serve_lifecycle_update(request: &Request<'_>) -> Result<Reply> {
    let retention = request.read_body_with(take_lifecycle)?;
    let expression = request.authorize_path_expression()?;
    let names: BTreeSet<_> = expression.text.split(',').map(str::to_owned).collect();
    // Elasticsearch's built-in template makes such a name a data stream, unless another template applies.
    let has_lifecycle = |index: &IndexDescription| {
        index.is_data_stream
            || index.template_name.is_none()
                && dunlin_core::matches_wildcard("logs-*-*", &index.metadata.name)
    };
    let mut streams = describe_data_streams(request, expression, has_lifecycle).await?;
    // No listing of data streams shows such an index, so a wildcard may only lengthen its retention.
    streams.retain(|index| {
        let is_longer = match retention {
            Retention::Seconds(seconds) => index.metadata.retention_seconds.is_some_and(|old| seconds > old),
            Retention::Forever => true,
        };
        index.is_data_stream || is_longer || names.contains(&index.metadata.name)
    });
    let settings = IndexSettings { retention: Some(retention), ..IndexSettings::default() };
    request.get_catalog_with_quota()?.update_settings(list_uuids(&streams), settings).await?;
    Ok(Reply::create_acknowledgement())
}
