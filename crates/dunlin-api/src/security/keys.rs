//! `_security/api_key` and `_security/_authenticate`.
//!
//! Invariant: existing keys change only in `replace_keys`, in one catalog transaction with the key generation.

use base64::Engine;
use base64::engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD};
use bytes::Bytes;
use dunlin_catalog::{CatalogClient, ResourceCondition};
use dunlin_core::{ErrorKind, HashSet, Result, Timestamp, format_error, matches_wildcard};
use dunlin_date::NANOSECONDS_PER_MILLISECOND;
use dunlin_dsl::json::{Node, ObjectReader};
use dunlin_dsl::parse_duration;
use dunlin_usage::KeyQuota;
use serde_json::{Value, json};

use super::Privileges;
use super::authentication::REVOCATION_DELAY;
use super::key_record::*;
use super::principal::{ClusterPrivilege, Grant, Permissions};
use crate::admin::{convert_to_value, parse_stored_json};
use crate::transport::response::create_validation_error;
use crate::transport::stale_results::STALE_PARAMETER;
use crate::transport::{Reply, Request};

const MAX_GRANT_COUNT: usize = 256;
const MAX_KEY_BODY_BYTES: usize = 64 << 10;
/// A change is repeated when a concurrent request has changed one of its keys.
const MAX_CHANGE_ATTEMPT_COUNT: usize = 16;
const INDEX_PRIVILEGES: [(&str, Privileges); 5] = [
    ("read", Privileges::READ),
    ("create_doc", Privileges::CREATE_DOC),
    ("write", Privileges::WRITE),
    ("admin", Privileges::ADMIN),
    ("all", Privileges::ADMIN),
];
const CLUSTER_PRIVILEGES: [(&str, ClusterPrivilege); 3] = [
    ("monitor", ClusterPrivilege::Monitor),
    ("admin", ClusterPrivilege::Admin),
    ("all", ClusterPrivilege::Admin),
];

fn generate_random_text(length: usize) -> Result<String> {
    let mut bytes = vec![0; length / 4 * 3];
    getrandom::fill(&mut bytes)
        .map_err(|error| format_error!(Internal, "cannot generate a secret: {error}"))?;
    Ok(URL_SAFE_NO_PAD.encode(bytes))
}

fn check_body_length(request: &Request) -> Result<()> {
    if request.body.len() > MAX_KEY_BODY_BYTES {
        return Err(format_error!(
            LimitExceeded,
            "the API key exceeds the limit of {MAX_KEY_BODY_BYTES} bytes"
        ));
    }
    Ok(())
}

/// Applies `expiration`, `limits`, `metadata` and `allow_stale_results` to `record`. A limit that `body` omits keeps its value.
fn take_attributes(body: &mut ObjectReader, now: Timestamp, mut record: KeyRecord) -> Result<KeyRecord> {
    if let Some(node) = body.take_node("expiration") {
        let lifetime = node.locate_error(parse_duration(node.read_text()?))?;
        record.expiration_time = Some(now.saturating_add(lifetime.as_nanos().try_into().unwrap_or(i64::MAX)));
    }
    if let Some(node) = body.take_node("limits") {
        let mut limits = json!(record.limits);
        for (name, value) in node.read_members()? {
            limits[name] = convert_to_value(value)?;
        }
        record.limits = serde_json::from_value(limits).map_err(|error| node.create_invalid_error(error))?;
    }
    if let Some(metadata) = body.take_value("metadata", convert_to_value)? {
        record.metadata = metadata.to_string();
    }
    if let Some(is_allowed) = body.take_value(STALE_PARAMETER, Node::read_boolean)? {
        record.allows_stale_results = is_allowed;
    }
    Ok(record)
}

struct StoredKey {
    id: String,
    record: KeyRecord,
    /// The encoded `record`, which may have an older format.
    value: Bytes,
}

/// Stores the new record of each key, and makes every node reload its cached keys within `REVOCATION_DELAY`.
/// Unless `is_forced`, fails with `VersionConflict`, changing nothing, if one of the keys was changed after it was read.
async fn replace_keys(
    catalog: &CatalogClient,
    changes: Vec<(&StoredKey, KeyRecord)>,
    is_forced: bool,
) -> Result<()> {
    let ((namespace, key), generation) = (GENERATION_RESOURCE, generate_random_text(KEY_ID_LENGTH)?);
    let mut writes = vec![(namespace.to_owned(), key.to_owned(), generation.into(), ResourceCondition::None)];
    for (StoredKey { id, value, .. }, record) in changes {
        let condition =
            if is_forced { ResourceCondition::None } else { ResourceCondition::Equals(value.clone()) };
        writes.push((
            KEY_NAMESPACE.to_owned(),
            id.clone(),
            KEY_FORMAT.encode_record(&record)?.into(),
            condition,
        ));
    }
    catalog.put_resources(writes).await
}

async fn retry_on_conflict<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    for _ in 1..MAX_CHANGE_ATTEMPT_COUNT {
        match attempt().await {
            Err(error) if error.kind == ErrorKind::VersionConflict => {}
            result => return result,
        }
    }
    attempt().await
}

pub(crate) async fn serve_creation(request: &Request<'_>) -> Result<Reply> {
    if request.api.config.cluster_secret.is_none() {
        return Err(format_error!(
            Unsupported,
            "API keys restrict nothing in a cluster without --cluster-secret"
        ));
    }
    check_body_length(request)?;
    let (id, secret) = (generate_random_text(KEY_ID_LENGTH)?, generate_random_text(KEY_SECRET_LENGTH)?);
    let record = request.read_body_with(|body| {
        let record = KeyRecord {
            name: body.require_node("name")?.read_string()?,
            secret_hash: hash_secret(secret.as_bytes()),
            creation_time: request.get_wall_time(),
            expiration_time: None,
            is_invalidated: false,
            permissions: read_permissions(body.require_node("role_descriptors")?)?,
            limits: Default::default(),
            metadata: "{}".to_owned(),
            allows_stale_results: false,
        };
        take_attributes(body, record.creation_time, record)
    })?;
    let value = KEY_FORMAT.encode_record(&record)?.into();
    request.get_catalog()?.put_resource(KEY_NAMESPACE, &id, value, ResourceCondition::None).await?;
    let mut response = json!({"id": id, "name": record.name, "api_key": secret, "encoded": STANDARD.encode(format!("{id}:{secret}"))});
    if let Some(time) = record.expiration_time {
        response["expiration"] = (time / NANOSECONDS_PER_MILLISECOND).into();
    }
    Ok(Reply::from_json(response))
}

/// Privileges cannot change, since a key's scrolls and points in time are authorized only when they are opened.
pub(crate) async fn serve_update(request: &Request<'_>) -> Result<Reply> {
    check_body_length(request)?;
    let is_updated = retry_on_conflict(|| update_key(request)).await?;
    // Also without a change: the request may repeat one whose change has not reached every node yet.
    request.api.environment.sleep(REVOCATION_DELAY).await;
    Ok(Reply::from_json(json!({"updated": is_updated})))
}

/// Returns whether the stored value has changed.
async fn update_key(request: &Request<'_>) -> Result<bool> {
    let (id, now) = (request.get_name(), request.get_wall_time());
    let key = list_keys(request, &[id.to_owned()], None).await?.pop();
    let key = key.ok_or_else(|| format_error!(NotFound, "no API key has the id [{id}]"))?;
    let record = key.record.clone();
    if record.is_invalidated || record.expiration_time.is_some_and(|time| time <= now) {
        return Err(format_error!(InvalidArgument, "API key [{id}] has expired or was invalidated"));
    }
    let record = request.read_body_with(|body| match body.take_node("role_descriptors") {
        Some(roles) if read_permissions(roles)? != record.permissions => Err(format_error!(
            Unsupported,
            "[role_descriptors] of an API key cannot be changed; create another key"
        )),
        _ => take_attributes(body, now, record),
    })?;
    let is_updated = KEY_FORMAT.encode_record(&record)? != key.value;
    replace_keys(&request.get_catalog()?, vec![(&key, record)], false).await?;
    Ok(is_updated)
}

/// Anything that Dunlin cannot enforce, such as a `query` or a finer privilege, is refused.
fn read_permissions(roles: Node) -> Result<Permissions> {
    let mut permissions = Permissions::default();
    for (_, role) in roles.read_members()? {
        role.read_object_with(|role| {
            for name in role.take_node("cluster").iter().flat_map(|names| names.iterate_elements()) {
                permissions.cluster = permissions.cluster.max(name.read_choice(&CLUSTER_PRIVILEGES)?);
            }
            let entries = role.take_node("indices").or_else(|| role.take_node("index"));
            entries
                .iter()
                .flat_map(|entries| entries.iterate_elements())
                .try_for_each(|entry| read_grants(entry, &mut permissions.grants))
        })?;
    }
    if permissions.grants.len() > MAX_GRANT_COUNT {
        return Err(format_error!(
            LimitExceeded,
            "the API key exceeds the limit of {MAX_GRANT_COUNT} index patterns"
        ));
    }
    if permissions.grants.is_empty() && permissions.cluster == ClusterPrivilege::None {
        return Err(roles.create_invalid_error("the API key has no privilege"));
    }
    Ok(permissions)
}

fn read_grants(entry: Node, grants: &mut Vec<Grant>) -> Result<()> {
    entry.read_object_with(|entry| {
        entry.ignore_keys(&["allow_restricted_indices"]);
        let names = entry.require_node("privileges")?;
        let privileges =
            names.read_list(|name| name.read_choice(&INDEX_PRIVILEGES))?.into_iter().reduce(Privileges::join);
        let privileges = privileges.ok_or_else(|| names.create_invalid_error("the list is empty"))?;
        for node in entry.require_node("names")?.iterate_elements() {
            let pattern = node.read_string()?;
            node.locate_error(dunlin_catalog::validate_index_name(&pattern.replace('*', "x")))?;
            match grants.iter_mut().find(|grant| grant.pattern == pattern) {
                Some(grant) => grant.privileges = grant.privileges.join(privileges),
                None => grants.push(Grant { pattern, privileges }),
            }
        }
        Ok(())
    })
}

fn describe_permissions(permissions: &Permissions) -> Value {
    let cluster =
        CLUSTER_PRIVILEGES.iter().find(|(_, level)| *level == permissions.cluster).map(|(name, _)| name);
    let describe_grant =
        |grant: &Grant| json!({"names": [grant.pattern], "privileges": grant.privileges.list_names()});
    json!({"key": {"cluster": Vec::from_iter(cluster), "indices": Value::from_iter(permissions.grants.iter().map(describe_grant))}})
}

/// The keys that have one of `ids`, if there are any, and whose name matches `name_pattern`.
async fn list_keys(
    request: &Request<'_>,
    ids: &[String],
    name_pattern: Option<&str>,
) -> Result<Vec<StoredKey>> {
    let catalog = request.get_catalog()?;
    let values = match ids {
        [id] => {
            Vec::from_iter(catalog.get_resource(KEY_NAMESPACE, id).await?.map(|value| (id.clone(), value)))
        }
        _ => catalog.list_resources(KEY_NAMESPACE).await?,
    };
    let (ids, mut keys) = (HashSet::from_iter(ids), Vec::new());
    for (id, value) in values.into_iter().filter(|(id, _)| ids.is_empty() || ids.contains(id)) {
        keys.push(StoredKey { id, record: decode_key(&value)?, value });
    }
    keys.retain(|key| name_pattern.is_none_or(|pattern| matches_wildcard(pattern, &key.record.name)));
    Ok(keys)
}

/// The id and quotas of every key for a cluster administrator, and otherwise of the caller's own, in name order.
pub(crate) async fn list_visible_keys(request: &Request<'_>) -> Result<Vec<(String, KeyQuota)>> {
    let own_id = request.principal.key_id.clone().filter(|_| !request.principal.is_cluster_admin());
    let mut keys = list_keys(request, own_id.as_slice(), None).await?;
    keys.sort_by(|left, right| left.record.name.cmp(&right.record.name));
    Ok(keys.into_iter().map(|key| (key.id, key.record.create_quota())).collect())
}

pub(crate) async fn serve_listing(request: &Request<'_>) -> Result<Reply> {
    let ids = Vec::from_iter(request.find_parameter("id").map(str::to_owned));
    let describe_key = |StoredKey { id, record, .. }| {
        Ok(json!({
            "id": id,
            "name": record.name,
            "creation": record.creation_time / NANOSECONDS_PER_MILLISECOND,
            "expiration": record.expiration_time.map(|time| time / NANOSECONDS_PER_MILLISECOND),
            "invalidated": record.is_invalidated,
            "metadata": parse_stored_json(record.metadata.as_bytes())?,
            "role_descriptors": describe_permissions(&record.permissions),
            "limits": record.limits,
            STALE_PARAMETER: record.allows_stale_results,
        }))
    };
    let keys = list_keys(request, &ids, request.find_parameter("name")).await?;
    Ok(Reply::from_json(json!({"api_keys": keys.into_iter().map(describe_key).collect::<Result<Value>>()?})))
}

/// Returns the keys that `list_keys` selects, as they were before.
async fn invalidate_keys(
    request: &Request<'_>,
    ids: &[String],
    name_pattern: Option<&str>,
    is_forced: bool,
) -> Result<Vec<StoredKey>> {
    let keys = list_keys(request, ids, name_pattern).await?;
    let valid_keys = keys.iter().filter(|key| !key.record.is_invalidated);
    let changes = valid_keys.map(|key| (key, KeyRecord { is_invalidated: true, ..key.record.clone() }));
    replace_keys(&request.get_catalog()?, changes.collect(), is_forced).await?;
    Ok(keys)
}

pub(crate) async fn serve_invalidation(request: &Request<'_>) -> Result<Reply> {
    let (ids, name) = request.read_body_with(|body| {
        let ids =
            body.take_node("ids").or_else(|| body.take_node("id")).map(Node::read_strings).transpose()?;
        Ok((ids.unwrap_or_default(), body.take_value("name", Node::read_string)?))
    })?;
    if ids.is_empty() && name.is_none() {
        return Err(create_validation_error("one of [ids] and [name] is required"));
    }
    let keys = match retry_on_conflict(|| invalidate_keys(request, &ids, name.as_deref(), false)).await {
        // An invalidation must not be starved by updates, nor fail for the size of its conditions. It is final, so
        // overwriting an update changes only the key's listing.
        Err(error) if matches!(error.kind, ErrorKind::VersionConflict | ErrorKind::LimitExceeded) => {
            invalidate_keys(request, &ids, name.as_deref(), true).await?
        }
        result => result?,
    };
    // Also if every key was invalid before: the request may repeat one whose change has not reached every node yet.
    if !keys.is_empty() {
        request.api.environment.sleep(REVOCATION_DELAY).await;
    }
    let list_ids = |was_invalidated| {
        Vec::from_iter(
            keys.iter().filter(|key| key.record.is_invalidated == was_invalidated).map(|key| &key.id),
        )
    };
    let response = json!({
        "invalidated_api_keys": list_ids(false),
        "previously_invalidated_api_keys": list_ids(true),
        "error_count": 0,
    });
    Ok(Reply::from_json(response).with_existence(!keys.is_empty()))
}

pub(crate) async fn serve_identity(request: &Request<'_>) -> Result<Reply> {
    let principal = request.principal;
    Ok(Reply::from_json(json!({
        "username": principal.name,
        "enabled": true,
        "authentication_type": if principal.key_id.is_some() { "api_key" } else { "realm" },
        "api_key": principal.key_id.as_ref().map(|id| json!({"id": id, "name": principal.name})),
        "role_descriptors": describe_permissions(&principal.permissions),
        "limits": principal.limits,
    })))
}
