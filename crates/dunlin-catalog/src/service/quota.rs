//! Checks an API key's `max_indexes`, and the limits on the memory of mappings, settings and aliases.
//!
//! Invariant: one change of an index record adds at most one index to any count. An earlier count therefore gives
//! an upper bound, and the names are scanned again only when that bound reaches the limit.

use std::sync::Arc;

use dunlin_core::{HashMap, Result, format_error};

use super::resolve::IndexMatch;
use super::state::CatalogState;
use super::work_budget::WorkBudget;
use crate::limits::*;
use crate::{IndexQuota, ResolveOptions};

const MAX_CACHED_QUOTA_COUNT: usize = 1_024;

#[derive(Default)]
pub(super) struct QuotaChecker(HashMap<Arc<IndexQuota>, QuotaUsage>);

struct QuotaUsage {
    index_count: u64,
    /// `CatalogState::index_change_count` when `index_count` was exact.
    change_count: u64,
}

impl QuotaChecker {
    /// Fails with `LimitExceeded` if `quota` does not allow the new index `name`.
    pub fn check_creation(
        &mut self,
        state: &CatalogState,
        quota: &Arc<IndexQuota>,
        name: &str,
    ) -> Result<()> {
        let (limit, change_count) = (u64::from(quota.max_index_count), state.index_change_count);
        let is_allowed = match self.0.get(quota) {
            _ if (state.indexes.len() as u64) < limit => true,
            Some(usage) if usage.index_count + (change_count - usage.change_count) < limit => true,
            Some(usage) if usage.change_count == change_count => false,
            _ => {
                let index_count = list_quota_indexes(state, quota)?.len() as u64;
                if self.0.len() >= MAX_CACHED_QUOTA_COUNT {
                    self.0.clear();
                }
                self.0.insert(quota.clone(), QuotaUsage { index_count, change_count });
                index_count < limit
            }
        };
        is_allowed.then_some(()).ok_or_else(|| {
            format_error!(
                LimitExceeded,
                "cannot create [{name}]: API key [{}] has its [max_indexes] of {limit}",
                quota.key_name
            )
        })
    }
}

fn list_quota_indexes<'a>(state: &'a CatalogState, quota: &IndexQuota) -> Result<Vec<IndexMatch<'a>>> {
    let options =
        ResolveOptions { ignore_unavailable: true, expand_hidden: true, ..ResolveOptions::default() };
    state.resolve_expression(&quota.expression, options, None, &WorkBudget::create_unlimited())
}

fn check_limit(owner: &str, byte_count: usize, limit: usize) -> Result<()> {
    (byte_count <= limit).then_some(()).ok_or_else(|| {
        format_error!(
            LimitExceeded,
            "the mappings, settings and aliases of {owner} would take {} MiB of memory, above the limit of {} MiB; \
             delete indexes, aliases or templates, declare fewer fields, or give indexes equal mappings, which count once",
            byte_count.div_ceil(1 << 20),
            limit >> 20
        )
    })
}

fn check_key_limit(quota: &IndexQuota, byte_count: usize) -> Result<()> {
    match quota.is_cluster_admin || byte_count <= MAX_KEY_DEFINITION_BYTES {
        true => Ok(()),
        false => check_limit(&format!("API key [{}]", quota.key_name), byte_count, MAX_KEY_DEFINITION_BYTES),
    }
}

/// Fails with `LimitExceeded` if the growth of the cluster's total from `initial_bytes` to `total_bytes` exceeds a limit,
/// whatever the key already uses. Takes constant time.
pub(super) fn check_definition_growth(
    initial_bytes: usize,
    total_bytes: usize,
    quota: Option<&Arc<IndexQuota>>,
) -> Result<()> {
    let added_bytes = total_bytes.saturating_sub(initial_bytes);
    let limit = match added_bytes {
        0 => return Ok(()),
        1..=LARGE_DEFINITION_BYTES => MAX_TOTAL_DEFINITION_BYTES,
        _ => MAX_TOTAL_LARGE_DEFINITION_BYTES,
    };
    check_limit("the cluster", total_bytes, limit)?;
    quota.map_or(Ok(()), |quota| check_key_limit(quota, added_bytes))
}

/// Fails with `LimitExceeded` if `state.definition_bytes` has grown from `initial_bytes` to above a limit.
pub(super) fn check_definition_bytes(
    state: &CatalogState,
    initial_bytes: usize,
    quota: Option<&Arc<IndexQuota>>,
) -> Result<()> {
    check_definition_growth(initial_bytes, state.definition_bytes, quota)?;
    let may_exceed_limit = state.definition_bytes > initial_bytes.max(MAX_KEY_DEFINITION_BYTES);
    let Some(quota) = quota.filter(|quota| !quota.is_cluster_admin && may_exceed_limit) else {
        return Ok(());
    };
    let indexes = list_quota_indexes(state, quota)?;
    check_key_limit(quota, state.count_definition_bytes(indexes.iter().map(|&(record, _)| &**record)))
}
