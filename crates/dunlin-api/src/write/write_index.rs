//! Lets a bulk's retry reach the index of its first attempt, although the alias has another write index by then.
//!
//! Invariant: a pin admits only appends, by the credentials that obtained it, to an index that was the alias's write
//! index, and only while that index has the alias or the credentials may write it by name.

use std::time::Duration;

use dunlin_catalog::{AutoCreate, ResolveOptions};
use dunlin_core::codec::RecordFormat;
use dunlin_core::{IndexUuid, Result, Timestamp, format_error};
use dunlin_router::{BulkWrite, TargetName};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::staging::is_append;
use crate::index_names::evaluate_name;
use crate::security::Privileges;
use crate::transport::{Reply, Request};

pub(crate) const PIN_PARAMETER: &str = "write_index_pin";
const PIN_FORMAT: RecordFormat = RecordFormat { name: PIN_PARAMETER, magic: *b"DLWI", version: 1 };
const PIN_LIFETIME: Duration = Duration::from_hours(24);

#[derive(Serialize, Deserialize)]
struct Pin {
    alias: String,
    index_name: String,
    index_uuid: IndexUuid,
    expiry_time: Timestamp,
}

/// Resolves a name as a write does, and so creates a missing index.
pub(crate) async fn serve_write_index(request: &Request<'_>) -> Result<Reply> {
    let now = request.get_wall_time();
    let name = evaluate_name(request.get_expression(), now)?;
    request.principal.check_privileges(&name, Privileges::CREATE_DOC)?;
    let target = request.get_catalog_with_quota()?.resolve_write_target(&name, AutoCreate::Index).await?;
    let index = &target.metadata;
    let encode_pin = || {
        let pin = Pin {
            alias: name.to_string(),
            index_name: index.name.clone(),
            index_uuid: index.uuid,
            expiry_time: now.saturating_add(PIN_LIFETIME.as_nanos() as i64),
        };
        request.api.token_signer.encode_token(PIN_FORMAT, request.principal, &pin)
    };
    let pin = target.is_alias.then(encode_pin).transpose()?;
    Ok(Reply::from_json(
        json!({"name": name, "pin": pin, "timestamp_format": index.mapping.get_timestamp_format()}),
    ))
}

/// Replaces the pinned alias among the authorized targets of `write`. If the pin no longer holds and the alias has
/// another write index, its items fail with `IndexNotFound`.
pub(super) async fn apply_pin(request: &Request<'_>, pin: &str, write: &mut BulkWrite) -> Result<()> {
    let pin: Pin = request.api.token_signer.decode_token(PIN_FORMAT, request.principal, pin)?;
    if !write.items.iter().all(is_append) {
        return Err(format_error!(
            InvalidArgument,
            "[{PIN_PARAMETER}] allows only actions that add a document"
        ));
    }
    let has_alias = async {
        let options = ResolveOptions { ignore_unavailable: true, ..ResolveOptions::default() };
        let indexes = request.get_catalog()?.fetch_expression(&pin.alias, options).await?;
        Result::<_>::Ok(indexes.iter().any(|index| index.metadata.uuid == pin.index_uuid))
    };
    let is_valid = request.get_wall_time() < pin.expiry_time
        && (request.principal.has_privileges(&pin.index_name, Privileges::CREATE_DOC) || has_alias.await?);
    let name = if is_valid { &pin.index_name } else { &pin.alias };
    for target in write.targets.iter_mut().filter(|target| target.name == pin.alias) {
        *target = TargetName { name: name.clone(), auto_create: AutoCreate::RequireUuid(pin.index_uuid) };
    }
    Ok(())
}
