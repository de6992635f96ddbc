//! Writes of one document.

use dunlin_core::{ErrorKind, Result, format_error};
use dunlin_dsl::json::{JsonWriter, trim_body};
use http::StatusCode;

use super::action::{Action, ActionKind};
use super::outcomes::is_failure;
use super::plan::{WritePlan, repair_body};
use super::receipt::{ReceiptFormat, write_failure};
use crate::transport::{Reply, Request};

pub(crate) async fn serve_index(request: &Request<'_>) -> Result<Reply> {
    serve_write(request, ActionKind::Index).await
}

/// A path of Elasticsearch 6 may be the ingest path of an unknown product, which sends every line to one URL. Such a
/// request must not overwrite a document, or create an index for a body that cannot be stored.
pub(crate) async fn serve_typed_index(request: &Request<'_>) -> Result<Reply> {
    let path = request.head.uri.path();
    if !trim_body(&request.require_body()?).starts_with(b"{") && !request.write_policy.repairs_invalid_lines {
        return Err(format_error!(
            InvalidDocument,
            "[{path}] is read as /{{index}}/{{type}}, but the body is not a JSON object"
        ));
    }
    let has_condition =
        ["if_seq_no", "op_type", "version"].iter().any(|name| request.find_parameter(name).is_some());
    let is_elasticsearch_request = has_condition || matches!(path.rsplit('/').nth(1), Some("doc" | "events"));
    if request.name.is_none() || is_elasticsearch_request {
        return serve_index(request).await;
    }
    serve_create(request).await.map_err(|mut error| {
        if error.kind == ErrorKind::VersionConflict {
            error.message +=
                "; /{index}/{type}/{id} does not overwrite a document: use the type [_doc] or [op_type=index]";
        }
        error
    })
}

pub(crate) async fn serve_create(request: &Request<'_>) -> Result<Reply> {
    serve_write(request, ActionKind::Create).await
}

pub(crate) async fn serve_update(request: &Request<'_>) -> Result<Reply> {
    serve_write(request, ActionKind::Update).await
}

pub(crate) async fn serve_delete(request: &Request<'_>) -> Result<Reply> {
    serve_write(request, ActionKind::Delete).await
}

async fn serve_write(request: &Request<'_>, kind: ActionKind) -> Result<Reply> {
    let (source, _memory) = if kind == ActionKind::Delete {
        Default::default()
    } else {
        repair_body(request, request.require_body()?)?
    };
    let mut plan = WritePlan::new(request.get_wall_time());
    plan.add_action(Action::read_url(request, kind)?, source)?;
    let completed = plan.execute(request).await?;
    let (_, result) =
        completed.list_items().next().ok_or_else(|| format_error!(Internal, "the write has no outcome"))?;
    let mut body = b"{".to_vec();
    let json = &mut JsonWriter { output: &mut body };
    let status = match result {
        Ok(item) => ReceiptFormat::new(request, &[]).write_receipt(json, &item)?,
        Err(item) if is_failure(item.error) => return Err(item.error.clone()),
        Err(item) => {
            write_failure(json, &item);
            StatusCode::OK
        }
    };
    body.push(b'}');
    Ok(Reply::from_json_bytes(body).with_status(status))
}
