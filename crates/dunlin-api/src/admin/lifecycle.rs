//! ILM policies. The time of their delete phase is the retention. Their other actions move data between tiers, which
//! Dunlin does not have, so they are only stored.

use dunlin_catalog::LifecyclePolicy;
use dunlin_core::{Result, check_job_cancellation, format_error};
use dunlin_dsl::json::JsonWriter;
use serde_json::json;

use super::{STORED_JSON_WEIGHT, convert_to_value, parse_stored_json};
use crate::transport::{Reply, Request};

pub(crate) async fn serve_creation(request: &Request<'_>) -> Result<Reply> {
    let source = request.read_body_with(|body| {
        let policy = body.require_node("policy")?;
        dunlin_catalog::validate_lifecycle_policy(policy)?;
        Ok(convert_to_value(policy)?.to_string())
    })?;
    let policy = LifecyclePolicy {
        name: request.get_name().to_owned(),
        delete_after_seconds: dunlin_catalog::parse_policy_retention(source.as_bytes())?,
        source: source.into(),
    };
    request.get_catalog()?.put_lifecycle_policy(policy).await?;
    Ok(Reply::create_acknowledgement())
}

pub(crate) async fn serve_listing(request: &Request<'_>) -> Result<Reply> {
    let policies = request.get_catalog()?.list_lifecycle_policies(request.get_name()).await?;
    if policies.is_empty() && !request.get_name().contains('*') {
        return Err(format_error!(NotFound, "Lifecycle policy not found: {}", request.get_name()));
    }
    let byte_count: usize = policies.iter().map(|policy| policy.source.len()).sum();
    let write_policies = move || {
        let mut body = b"{".to_vec();
        let json = &mut JsonWriter { output: &mut body };
        for LifecyclePolicy { name, source, .. } in policies {
            json.write_key(&name)
                .write_raw(json!({"version": 1, "policy": parse_stored_json(&source)?}).to_string());
            check_job_cancellation()?;
        }
        json.write_raw("}");
        Ok(Reply::from_json_bytes(body))
    };
    request.run_read_job(byte_count * STORED_JSON_WEIGHT, write_policies).await
}

pub(crate) async fn serve_deletion(request: &Request<'_>) -> Result<Reply> {
    request.get_catalog()?.delete_lifecycle_policy(request.get_name()).await?;
    Ok(Reply::create_acknowledgement())
}
