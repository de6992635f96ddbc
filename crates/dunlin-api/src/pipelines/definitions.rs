//! Stores, lists and deletes pipelines.

use dunlin_core::{Result, format_error};
use dunlin_dsl::json::JsonWriter;
use dunlin_pipeline::Pipeline;

use crate::admin::matches_name_list;
use crate::transport::{Reply, Request};

/// Every node that serves a write with a pipeline holds the JSON of all.
const MAX_TOTAL_BYTES: usize = 16 << 20;
const MAX_PIPELINE_COUNT: usize = 10_000;

pub(crate) async fn serve_creation(request: &Request<'_>) -> Result<Reply> {
    let (name, source) = (request.get_name(), request.require_body()?);
    if name.contains(['*', ',']) || name.starts_with('_') {
        return Err(format_error!(
            InvalidArgument,
            "the pipeline name [{name}] must not start with '_', or contain '*' or ','"
        ));
    }
    let json = source.clone();
    request.run_read_job(usize::MAX, move || Pipeline::compile("", &json).map(drop)).await?;
    let pipelines = request.fetch_pipelines().await?;
    let lengths =
        Vec::from_iter(pipelines.list_sources().filter(|other| other.0 != name).map(|other| other.1.len()));
    if lengths.len() >= MAX_PIPELINE_COUNT || lengths.iter().sum::<usize>() + source.len() > MAX_TOTAL_BYTES {
        return Err(format_error!(
            LimitExceeded,
            "the cluster would exceed its limit of {MAX_PIPELINE_COUNT} pipelines or {MAX_TOTAL_BYTES} bytes of them"
        ));
    }
    request.put_pipeline(name, source.to_vec().into()).await?;
    Ok(Reply::create_acknowledgement())
}

pub(crate) async fn serve_listing(request: &Request<'_>) -> Result<Reply> {
    let (pipelines, patterns, has_name) =
        (request.fetch_pipelines().await?, request.get_name().to_owned(), request.name.is_some());
    let write_pipelines = move || {
        let mut body = b"{".to_vec();
        for (name, source) in pipelines.list_sources().filter(|(name, _)| matches_name_list(&patterns, name))
        {
            JsonWriter { output: &mut body }.write_key(name).write_raw(source);
        }
        body.push(b'}');
        let is_found = !has_name || body != b"{}";
        Ok(Reply::from_json_bytes(body).with_existence(is_found))
    };
    request.run_read_job(usize::MAX, write_pipelines).await
}

pub(crate) async fn serve_deletion(request: &Request<'_>) -> Result<Reply> {
    let (pipelines, patterns) = (request.fetch_pipelines().await?, request.get_name());
    let names = match patterns.contains('*') {
        true => pipelines
            .list_sources()
            .map(|(name, _)| name)
            .filter(|name| matches_name_list(patterns, name))
            .collect(),
        false => patterns.split(',').collect(),
    };
    request.delete_pipelines(names).await?;
    Ok(Reply::create_acknowledgement())
}
