//! Checks an API key's `max_indexes`.
//!
//! Invariant: one change of an index record adds at most one index to any count. An earlier count therefore gives
//! an upper bound, and the names are scanned again only when that bound reaches the limit.

use std::sync::Arc;

use dunlin_core::{HashMap, Result, format_error};

use super::state::CatalogState;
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
                let options = ResolveOptions {
                    ignore_unavailable: true,
                    expand_hidden: true,
                    ..ResolveOptions::default()
                };
                let index_count = state.resolve_expression(&quota.expression, options)?.len() as u64;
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
