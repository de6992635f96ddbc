//! An API key as the catalog stores it.

use dunlin_catalog::CatalogClient;
use dunlin_core::codec::RecordFormat;
use dunlin_core::{ErrorKind, Result, Timestamp};
use dunlin_usage::{KeyQuota, QuotaAmounts};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::limits::KeyLimits;
use super::principal::{ClusterPrivilege, Permissions, Privileges};

pub(super) const KEY_NAMESPACE: &str = "api_keys";
/// The namespace and key of a random value that every revocation replaces.
pub(super) const GENERATION_RESOURCE: (&str, &str) = ("security", "key_generation");
pub(super) const KEY_FORMAT: RecordFormat = RecordFormat { name: "API key", magic: *b"DLAK", version: 3 };
/// In characters. Both are random, in URL-safe base64.
pub(super) const KEY_ID_LENGTH: usize = 20;
pub(super) const KEY_SECRET_LENGTH: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct KeyRecord<Limits = KeyLimits, Flag = bool> {
    pub name: String,
    /// The secret has 192 random bits, so it needs neither a salt nor a slow hash.
    pub secret_hash: [u8; 32],
    pub creation_time: Timestamp,
    pub expiration_time: Option<Timestamp>,
    pub is_invalidated: bool,
    pub permissions: Permissions,
    pub limits: Limits,
    /// The user's JSON.
    pub metadata: String,
    pub allows_stale_results: Flag,
}

impl<Limits> KeyRecord<Limits, ()> {
    fn upgrade_record(self, upgrade_limits: impl FnOnce(Limits) -> KeyLimits) -> KeyRecord {
        KeyRecord {
            name: self.name,
            secret_hash: self.secret_hash,
            creation_time: self.creation_time,
            expiration_time: self.expiration_time,
            is_invalidated: self.is_invalidated,
            permissions: self.permissions,
            limits: upgrade_limits(self.limits),
            metadata: self.metadata,
            allows_stale_results: false,
        }
    }
}

impl KeyRecord {
    pub fn create_quota(&self) -> KeyQuota {
        let grants =
            self.permissions.grants.iter().filter(|grant| grant.privileges.includes(Privileges::CREATE_DOC));
        let expression = match self.permissions.cluster {
            ClusterPrivilege::Admin => "*".to_owned(),
            _ => Vec::from_iter(grants.map(|grant| grant.pattern.as_str())).join(","),
        };
        let limits = QuotaAmounts {
            daily_line_count: self.limits.max_lines_per_day,
            daily_bytes: self.limits.max_bytes_per_day,
            stored_bytes: self.limits.max_stored_bytes,
        };
        KeyQuota { key_name: self.name.clone(), expression, limits }
    }
}

/// Also reads format version 2, which lacks `allows_stale_results`, and version 1, which also has no quotas.
pub(super) fn decode_key(bytes: &[u8]) -> Result<KeyRecord> {
    let error = match KEY_FORMAT.decode_record(bytes) {
        Err(error) if error.kind == ErrorKind::Unsupported => error,
        result => return result,
    };
    if let Ok(record) = (RecordFormat { version: 2, ..KEY_FORMAT }).decode_record(bytes) {
        return Ok(KeyRecord::upgrade_record(record, |limits| limits));
    }
    let record = RecordFormat { version: 1, ..KEY_FORMAT }.decode_record(bytes).map_err(|_| error)?;
    Ok(KeyRecord::upgrade_record(record, |limits| {
        let (
            max_indexes,
            max_open_scrolls,
            searches_per_second,
            write_bytes_per_second,
            shared_write_bytes_per_second,
        ) = limits;
        KeyLimits {
            max_indexes,
            max_open_scrolls,
            searches_per_second,
            write_bytes_per_second,
            shared_write_bytes_per_second,
            ..KeyLimits::default()
        }
    }))
}

pub(super) fn hash_secret(secret: &[u8]) -> [u8; 32] {
    Sha256::digest(secret).into()
}

pub(super) async fn fetch_key(catalog: &CatalogClient, id: &str) -> Result<Option<KeyRecord>> {
    catalog.get_resource(KEY_NAMESPACE, id).await?.map(|bytes| decode_key(&bytes)).transpose()
}
