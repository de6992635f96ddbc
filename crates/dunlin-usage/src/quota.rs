//! An API key's quotas, and the refusal that names one. These types are stored by position.

use dunlin_core::{Result, format_error};
use serde::{Deserialize, Serialize};

/// A key is in the quota table from this share of a limit on, so that each node can add its own latest counts.
const MIN_PUBLISHED_PERCENT: u128 = 90;

/// Either limits, where 0 is unlimited, or what a key has used of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaAmounts {
    pub daily_line_count: u64,
    pub daily_bytes: u64,
    pub stored_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyQuota {
    pub key_name: String,
    /// Selects the indexes whose stored bytes count.
    pub expression: String,
    pub limits: QuotaAmounts,
}

impl KeyQuota {
    /// Each limit that is set: its name in the API, its value, the used amount, and when writes resume.
    fn list_limits(&self, used: QuotaAmounts) -> impl Iterator<Item = (&str, u64, u64, &str)> {
        let limits = [
            ("max_lines_per_day", self.limits.daily_line_count, used.daily_line_count, "at 00:00 UTC"),
            ("max_bytes_per_day", self.limits.daily_bytes, used.daily_bytes, "at 00:00 UTC"),
            (
                "max_stored_bytes",
                self.limits.stored_bytes,
                used.stored_bytes,
                "when data is deleted or expires",
            ),
        ];
        limits.into_iter().filter(|&(_, limit, ..)| limit > 0)
    }

    pub(crate) fn has_limits(&self) -> bool {
        self.limits != QuotaAmounts::default()
    }

    pub(crate) fn is_near_limit(&self, used: QuotaAmounts) -> bool {
        self.list_limits(used)
            .any(|(_, limit, used, _)| u128::from(used) * 100 >= u128::from(limit) * MIN_PUBLISHED_PERCENT)
    }

    pub(crate) fn check_limits(&self, used: QuotaAmounts) -> Result<()> {
        match self.list_limits(used).find(|(_, limit, used, _)| used >= limit) {
            None => Ok(()),
            Some((name, limit, used, condition)) => Err(format_error!(
                QuotaExceeded,
                "API key [{}] has used {used} of its quota [{name}] of {limit}; nothing was written, and writes \
                 resume {condition}, or when the quota is raised",
                self.key_name
            )),
        }
    }
}
