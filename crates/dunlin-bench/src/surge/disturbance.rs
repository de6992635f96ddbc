//! The disturbances, and when each applies. Every time is in milliseconds from the start of the timeline.

use std::ops::Range;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::timeline::Timeline;

/// A slow or lost part of the cluster may miss the latency targets for this long.
pub const SETTLING_MS: f64 = 15_000.0;
/// The same after the end of a limit on the store.
const RECOVERY_MS: f64 = 10_000.0;
pub const SUDDEN_RAMP_MS: f64 = 10_000.0;
pub const SEARCHER_START_DELAY_MS: f64 = 45_000.0;
pub const NEW_SEARCHER_SETTLING_MS: f64 = 30_000.0;
const NODES_PER_SLOW_NODE: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Disturbance {
    /// One indexer in 20 and one searcher in 20 run for 100 ms of every 500 ms.
    SlowNodes,
    /// The busiest data prefix answers after 20 s.
    SlowDataPrefix,
    /// The busiest log prefix answers after 20 s.
    SlowLogPrefix,
    /// The whole store stalls for 1 s every 30 s.
    Stalls,
    /// For 30 s the store takes half the bytes per second that it took before.
    NarrowStore,
    /// The balancer assigns connections, not requests.
    StickyClients,
    /// All prefixes share one rate limit, and each deleted key counts.
    OneLimit,
    /// A third of every role, with the leader, is killed, and restarts with empty disks 60 s later.
    ZoneKilled,
    /// For 60 s, that third reaches neither the other nodes nor the store. Local nodes need root and nft.
    ZoneCutOff,
    /// For 60 s, 30% of the packets between that third and the other nodes are lost. Local nodes need root and nft.
    ZoneLossy,
    /// For 60 s, every store request takes 3 s more.
    Brownout,
    /// The ramp takes 10 s, and searchers start only 45 s after /_autoscaling asks for them.
    SuddenSurge,
}

impl Disturbance {
    pub fn get_period_ms(self, timeline: &Timeline) -> Range<f64> {
        let start_ms = timeline.get_plateau_time_ms(0.2);
        match self {
            Self::SlowNodes | Self::SlowDataPrefix | Self::SlowLogPrefix => start_ms..timeline.end_ms,
            Self::NarrowStore => start_ms..start_ms + timeline.fault_duration_ms,
            Self::OneLimit => timeline.ramp_start_ms..timeline.get_plateau_time_ms(0.7),
            Self::Stalls => timeline.ramp_start_ms..timeline.end_ms,
            Self::StickyClients => 0.0..timeline.end_ms,
            Self::ZoneKilled | Self::ZoneCutOff | Self::ZoneLossy | Self::Brownout => {
                start_ms..start_ms + 2.0 * timeline.fault_duration_ms
            }
            Self::SuddenSurge => timeline.ramp_start_ms..timeline.plateau_start_ms + SEARCHER_START_DELAY_MS,
        }
    }

    /// The latency targets do not apply to requests that are scheduled in this period.
    pub fn get_exempt_period_ms(self, timeline: &Timeline) -> Range<f64> {
        let Range { start, end } = self.get_period_ms(timeline);
        match self {
            Self::SlowNodes
            | Self::SlowDataPrefix
            | Self::SlowLogPrefix
            | Self::ZoneKilled
            | Self::ZoneCutOff
            | Self::ZoneLossy => start..start + SETTLING_MS,
            Self::NarrowStore | Self::OneLimit | Self::Brownout => start..end + RECOVERY_MS,
            Self::SuddenSurge => start..end + NEW_SEARCHER_SETTLING_MS,
            Self::Stalls | Self::StickyClients => 0.0..0.0,
        }
    }

    /// Whether status 429 is a correct response in the exempt period.
    pub fn allows_refusals(self) -> bool {
        matches!(self, Self::NarrowStore | Self::OneLimit | Self::SuddenSurge)
    }

    pub fn is_zone_loss(self) -> bool {
        matches!(self, Self::ZoneKilled | Self::ZoneCutOff | Self::ZoneLossy)
    }

    pub fn affects_store(self) -> bool {
        !self.is_zone_loss() && !matches!(self, Self::SlowNodes | Self::StickyClients | Self::SuddenSurge)
    }
}

/// Selects one node in 20, and at least one. The first node is left for `--searcher-fault`.
pub fn select_slow_nodes(addresses: &[String]) -> impl Iterator<Item = &String> {
    let slow_count = (addresses.len() / NODES_PER_SLOW_NODE).max(1);
    addresses.iter().skip(usize::from(addresses.len() > 1)).step_by(NODES_PER_SLOW_NODE).take(slow_count)
}
