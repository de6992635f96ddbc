//! Lets a bulk's retry reach the index of its first attempt, although the alias has another write index by then.
//! A route pin does the same for the names that pipelines set. The first attempt only obtains it.
//!
//! Invariant: a pin admits only appends, by the credentials that obtained it, to an index that was the alias's write
//! index, and only while that index has the alias or the credentials may write it by name.

use std::time::Duration;

use bytes::Bytes;
use dunlin_catalog::{AutoCreate, ResolveOptions};
use dunlin_core::codec::RecordFormat;
use dunlin_core::{HashMap, IndexUuid, Result, Timestamp, format_error};
use dunlin_protocol::IndexMetadata;
use dunlin_router::{BulkWrite, TargetName};
use futures::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::staged_item::is_append;
use super::text::decode_text;
use crate::index_names::evaluate_name;
use crate::security::Privileges;
use crate::transport::{Reply, Request};

pub(crate) const PIN_PARAMETER: &str = "write_index_pin";
const PIN_FORMAT: RecordFormat = RecordFormat { name: PIN_PARAMETER, magic: *b"DLWI", version: 1 };
const ROUTE_PIN_HEADER: &str = "x-dunlin-route-pin";
const ROUTE_PIN_FORMAT: RecordFormat = RecordFormat { name: ROUTE_PIN_HEADER, magic: *b"DLRP", version: 1 };
/// Bounds the time that verifying a pin takes. It holds about 40,000 aliases.
const MAX_ROUTE_PIN_BYTES: usize = 4 << 20;
const CONCURRENT_RESOLUTION_COUNT: usize = 128;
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
    let encode_pin =
        || request.api.token_signer.encode_token(PIN_FORMAT, request.principal, &Pin::new(&name, index, now));
    let pin = target.is_alias.then(encode_pin).transpose()?;
    Ok(Reply::from_json(
        json!({"name": name, "pin": pin, "timestamp_format": index.mapping.get_timestamp_format()}),
    ))
}

/// What the pins of a request have fixed.
#[derive(Default)]
pub(super) struct AppliedPins {
    /// By target, the alias that its index has replaced. Pipelines see that name.
    pub alias_names: HashMap<usize, String>,
    /// Present if the request has `ROUTE_PIN_HEADER`.
    pub routes: Option<Routes>,
}

/// Fixes the indexes to which pipelines route a bulk's lines.
pub(super) struct Routes {
    /// For date math, and `_ingest.timestamp` before the final pipeline.
    pub time: Timestamp,
    /// Whether the sender has a pin with `time`.
    is_issued: bool,
    pins: Vec<Pin>,
    /// By alias.
    pub targets: HashMap<String, TargetName>,
}

impl Pin {
    fn new(alias: &str, index: &IndexMetadata, now: Timestamp) -> Self {
        Self {
            alias: alias.to_owned(),
            index_name: index.name.clone(),
            index_uuid: index.uuid,
            expiry_time: now.saturating_add(PIN_LIFETIME.as_nanos() as i64),
        }
    }

    /// If the pin no longer holds and the alias has another write index, the target fails with `IndexNotFound`.
    async fn resolve_target(&self, request: &Request<'_>) -> Result<TargetName> {
        let has_alias = async {
            let options = ResolveOptions { ignore_unavailable: true, ..ResolveOptions::default() };
            let indexes = request.get_catalog()?.fetch_expression(&self.alias, options).await?;
            Result::<_>::Ok(indexes.iter().any(|index| index.metadata.uuid == self.index_uuid))
        };
        let is_valid = request.get_wall_time() < self.expiry_time
            && (request.principal.has_privileges(&self.index_name, Privileges::CREATE_DOC)
                || has_alias.await?);
        let name = if is_valid { &self.index_name } else { &self.alias };
        Ok(TargetName { name: name.clone(), auto_create: AutoCreate::RequireUuid(self.index_uuid) })
    }
}

impl Routes {
    /// `text` is `none`, or a pin that `extend_pin` has returned.
    async fn read_pin(request: &Request<'_>, text: &str) -> Result<Self> {
        let now = request.get_wall_time();
        let decode_pin = || request.api.token_signer.decode_token(ROUTE_PIN_FORMAT, request.principal, text);
        let pin: Option<(Timestamp, Vec<Pin>)> = (text != "none").then(decode_pin).transpose()?;
        let pin = pin.filter(|(time, _)| now < time.saturating_add(PIN_LIFETIME.as_nanos() as i64));
        let (is_issued, (time, pins)) = (pin.is_some(), pin.unwrap_or((now, Vec::new())));
        let targets: Vec<_> = stream::iter(0..pins.len())
            .map(|position| pins[position].resolve_target(request))
            .buffered(CONCURRENT_RESOLUTION_COUNT)
            .try_collect()
            .await?;
        let targets = pins.iter().map(|pin| pin.alias.clone()).zip(targets).collect();
        Ok(Self { time, is_issued, pins, targets })
    }

    /// Returns the pin with which the bulk must be sent again, unless the present one covers all `routed_targets`.
    pub fn extend_pin<'a>(
        &mut self,
        request: &Request,
        routed_targets: impl Iterator<Item = (&'a TargetName, &'a IndexMetadata)>,
    ) -> Result<Option<String>> {
        let mut is_extended = false;
        for (TargetName { name, auto_create }, index) in routed_targets {
            let needs_pin = *name != index.name && !matches!(auto_create, AutoCreate::RequireUuid(_));
            self.pins.extend(needs_pin.then(|| Pin::new(name, index, self.time)));
            is_extended |= needs_pin || !self.is_issued;
        }
        let signer = &request.api.token_signer;
        is_extended
            .then(|| signer.encode_token(ROUTE_PIN_FORMAT, request.principal, &(self.time, &self.pins)))
            .transpose()
    }
}

/// Returns the route pin of a bulk, and the rest of its body. Since proxies limit a header to 8 KiB, the value `body`
/// of `ROUTE_PIN_HEADER` means that the first line is the pin.
pub(super) fn split_route_pin(request: &Request) -> Result<(Option<String>, Bytes)> {
    let body = &request.body;
    let Some(value) = request.head.headers.get(ROUTE_PIN_HEADER) else { return Ok((None, body.clone())) };
    if value != "body" {
        return Ok((Some(decode_text(value.as_bytes()).into()), body.clone()));
    }
    let length = memchr::memchr(b'\n', &body[..body.len().min(MAX_ROUTE_PIN_BYTES)]).ok_or_else(|| {
        format_error!(
            InvalidArgument,
            "[{ROUTE_PIN_HEADER}] is [body], but no line ends within the first {MAX_ROUTE_PIN_BYTES} bytes"
        )
    })?;
    Ok((Some(decode_text(body[..length].trim_ascii_end()).into()), body.slice(length + 1..)))
}

/// Replaces the pinned alias among the authorized targets of `write`. `route_pin` is from [`split_route_pin`].
pub(super) async fn apply_pins(
    request: &Request<'_>,
    route_pin: Option<&str>,
    write: &mut BulkWrite,
) -> Result<AppliedPins> {
    let decode_pin = |text| request.api.token_signer.decode_token(PIN_FORMAT, request.principal, text);
    let pin: Option<Pin> = request.find_parameter(PIN_PARAMETER).map(decode_pin).transpose()?;
    if !write.items.iter().all(is_append) {
        return Err(format_error!(
            InvalidArgument,
            "[{PIN_PARAMETER}] and [{ROUTE_PIN_HEADER}] allow only actions that add a document"
        ));
    }
    let mut applied = AppliedPins::default();
    if let Some(pin) = pin {
        let pinned_target = pin.resolve_target(request).await?;
        for (position, target) in
            write.targets.iter_mut().enumerate().filter(|(_, target)| target.name == pin.alias)
        {
            *target = pinned_target.clone();
            applied.alias_names.insert(position, pin.alias.clone());
        }
    }
    if let Some(text) = route_pin {
        applied.routes = Some(Routes::read_pin(request, text).await?);
    }
    Ok(applied)
}
