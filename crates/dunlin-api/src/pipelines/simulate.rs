//! `_ingest/pipeline/_simulate`.

use dunlin_core::{Result, check_step};
use dunlin_dsl::json::{Json, JsonWriter, Node};
use dunlin_pipeline::{Metadata, Pipeline, PipelineRunner, TraceEntry, TraceStatus};

use crate::admin::serialize_node;
use crate::transport::response::write_error_member;
use crate::transport::{Reply, Request};

pub(crate) async fn serve_simulation(request: &Request<'_>) -> Result<Reply> {
    let (body, name, is_verbose) =
        (request.require_body()?, request.name.map(str::to_owned), request.read_flag("verbose")?);
    let (pipelines, now) = (request.fetch_pipelines().await?, request.get_wall_time());
    let simulate = move || {
        Node::from_root(&Json::parse(&body)?).read_object_with(|body| {
            let pipeline = match &name {
                Some(name) => {
                    body.ignore_keys(&["pipeline"]);
                    pipelines.get_pipeline(name)?
                }
                None => {
                    &Pipeline::compile("_simulate_pipeline", &serialize_node(body.require_node("pipeline")?))?
                }
            };
            let (mut runner, mut output) = (PipelineRunner::new(&pipelines, now), br#"{"docs":["#.to_vec());
            let json = &mut JsonWriter { output: &mut output };
            for document in body.require_node("docs")?.iterate_elements() {
                simulate_document(&mut runner, pipeline, document, is_verbose, json.write_separator())?;
                check_step(1)?;
            }
            json.write_raw("]}");
            Ok(Reply::from_json_bytes(output))
        })
    };
    request.run_read_job(usize::MAX, simulate).await
}

fn simulate_document(
    runner: &mut PipelineRunner,
    pipeline: &Pipeline,
    document: Node,
    is_verbose: bool,
    json: &mut JsonWriter,
) -> Result<()> {
    let (source, metadata) = document.read_object_with(|document| {
        let mut take_text =
            |key| document.take_value(key, Node::read_text).map(|text| text.unwrap_or(key).into());
        let metadata = Metadata { index: take_text("_index")?, id: Some(take_text("_id")?) };
        // A search hit can be pasted whole.
        document.ignore_keys(&["_score", "_type", "sort"]);
        Ok((serialize_node(document.require_node("_source")?), metadata))
    })?;
    let mut trace = Vec::new();
    match runner.simulate_pipeline(pipeline, &source, metadata, is_verbose.then_some(&mut trace)) {
        Err(error) if trace.last().is_none_or(|entry| !matches!(entry.status, TraceStatus::Failed(_))) => {
            write_error_member(json.write_raw("{"), &error)
        }
        Ok(Some(document)) if !is_verbose => drop(json.write_raw(r#"{"doc":"#).write_raw(document)),
        Ok(None) if !is_verbose => {
            json.write_raw("null");
            return Ok(());
        }
        _ => {
            json.write_raw(r#"{"processor_results":["#);
            trace.iter().for_each(|entry| write_trace_entry(json.write_separator(), entry));
            json.write_raw("]");
        }
    }
    json.write_raw("}");
    Ok(())
}

fn write_trace_entry(json: &mut JsonWriter, entry: &TraceEntry) {
    json.write_raw(r#"{"processor_type":"#).write_string(&entry.type_name);
    for (key, text) in [("tag", &entry.tag), ("description", &entry.description)] {
        if let Some(text) = text {
            json.write_key(key).write_string(text);
        }
    }
    if let Some(condition) = &entry.condition {
        json.write_key("if").write_raw(r#"{"condition":"#).write_string(condition);
        json.write_key("result").write_boolean(entry.status != TraceStatus::Skipped).write_raw("}");
    }
    let (status, has_document) = match &entry.status {
        TraceStatus::Success => ("success", entry.type_name != "pipeline"),
        TraceStatus::Skipped => ("skipped", false),
        TraceStatus::Dropped => ("dropped", false),
        TraceStatus::Failed(error) => {
            write_error_member(json, error);
            ("error", false)
        }
        TraceStatus::FailureIgnored(error) => {
            write_error_member(json.write_key("ignored_error").write_raw("{"), error);
            json.write_raw("}");
            ("error_ignored", true)
        }
    };
    if has_document {
        json.write_key("doc").write_raw(&entry.document);
    }
    json.write_key("status").write_string(status).write_raw("}");
}
