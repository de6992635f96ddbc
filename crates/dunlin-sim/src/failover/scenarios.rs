//! The cluster, the fault and the limits of each failover scenario.

/// Unless stated, the cluster has 2 coordinators, 3 indexers and 1 searcher in one zone. One with three zones has a
/// coordinator, 3 indexers and 4 searchers in each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FailoverScenario {
    IndexerKilled,
    IndexerPaused,
    IndexerPartitioned,
    IndexerLosesStore,
    /// It is paused for 0.7 s, runs for 0.6 s and is paused again.
    LateIndexerPaused,
    /// Every indexer is paused for 0.7 s, and 0.6 s later one of them again.
    AllLateIndexerPaused,
    LeaderAndIndexerKilled,
    LeaderAndIndexerPaused,
    LeaderAndIndexerPartitioned,
    /// A firewall resets their connections to the other nodes.
    LeaderAndIndexerReset,
    LeaderAndOneOfTwoIndexersPartitioned,
    StandbyAndIndexerPartitioned,
    StandbyAndOneOfTwoIndexersPartitioned,
    StandbyAndOneOfTwoIndexersReset,
    /// Only the leader's links to four of five indexers fail.
    LeaderLosesMostIndexers,
    /// The links between the only coordinator and both searchers fail.
    LeaderLosesSearchers,
    /// The leader loses 30% of its packets, in a cluster with three zones.
    LeaderLosesPackets,
    /// Here and below, the zone is the leader's.
    ZoneKilled,
    ZonePaused,
    /// From its peers only.
    ZonePartitioned,
    /// From its peers and the store.
    ZoneIsolated,
    ZoneLosesStore,
    /// 30% of the packets to and from the other zones are dropped.
    ZoneLosesPackets,
    StandbyZoneIsolated,
    StandbyZoneLosesPackets,
    /// With 60 indexers, and 90 searchers behind relays.
    LargeZoneIsolated,
    /// Here and below, there are three zones and nothing may move.
    Healthy,
    /// Every store request takes 0.5 to 2 s longer.
    SlowStore,
    /// The store repeatedly stalls for 0.3 to 3 s.
    StoreStalls,
    /// All indexers and searchers repeatedly stall, for times that grow to 1.5 s.
    Overload,
    /// Every indexer loses 10% of its packets, as on saturated links with short queues.
    SaturatedLinks,
}

/// The nodes that fail.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Target {
    NoNode,
    Indexer,
    Leader,
    LeaderAndIndexer,
    StandbyAndIndexer,
    LeaderZone,
    StandbyZone,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FaultKind {
    None,
    Kill,
    Pause,
    PauseAfterLateHeartbeats { late_indexer_count: usize },
    Partition,
    Reset,
    StoreLoss,
    Isolation,
    PacketLoss,
    LeaderLosesIndexers,
    LeaderLosesSearchers,
    SlowStore,
    StoreStalls,
    Overload,
    SaturatedLinks,
}

pub struct Plan {
    /// Coordinators, indexers and searchers.
    pub node_counts: [usize; 3],
    pub zone_count: usize,
    pub target: Target,
    pub fault: FaultKind,
}

impl FailoverScenario {
    pub(super) fn get_plan(self) -> Plan {
        use {FaultKind::*, Target::*};
        let (small, two_indexers, zones) = (([2, 3, 1], 1), ([2, 2, 1], 1), ([3, 9, 12], 3));
        let ((node_counts, zone_count), target, fault) = match self {
            Self::IndexerKilled => (small, Indexer, Kill),
            Self::IndexerPaused => (small, Indexer, Pause),
            Self::IndexerPartitioned => (small, Indexer, Partition),
            Self::IndexerLosesStore => (small, Indexer, StoreLoss),
            Self::LateIndexerPaused => (small, Indexer, PauseAfterLateHeartbeats { late_indexer_count: 1 }),
            Self::AllLateIndexerPaused => {
                (small, Indexer, PauseAfterLateHeartbeats { late_indexer_count: 3 })
            }
            Self::LeaderAndIndexerKilled => (small, LeaderAndIndexer, Kill),
            Self::LeaderAndIndexerPaused => (small, LeaderAndIndexer, Pause),
            Self::LeaderAndIndexerPartitioned => (small, LeaderAndIndexer, Partition),
            Self::LeaderAndIndexerReset => (small, LeaderAndIndexer, Reset),
            Self::LeaderAndOneOfTwoIndexersPartitioned => (two_indexers, LeaderAndIndexer, Partition),
            Self::StandbyAndIndexerPartitioned => (small, StandbyAndIndexer, Partition),
            Self::StandbyAndOneOfTwoIndexersPartitioned => (two_indexers, StandbyAndIndexer, Partition),
            Self::StandbyAndOneOfTwoIndexersReset => (two_indexers, StandbyAndIndexer, Reset),
            Self::LeaderLosesMostIndexers => (([2, 5, 1], 1), NoNode, LeaderLosesIndexers),
            Self::LeaderLosesSearchers => (([1, 3, 2], 1), NoNode, LeaderLosesSearchers),
            Self::LeaderLosesPackets => (zones, Leader, PacketLoss),
            Self::ZoneKilled => (zones, LeaderZone, Kill),
            Self::ZonePaused => (zones, LeaderZone, Pause),
            Self::ZonePartitioned => (zones, LeaderZone, Partition),
            Self::ZoneIsolated => (zones, LeaderZone, Isolation),
            Self::ZoneLosesStore => (zones, LeaderZone, StoreLoss),
            Self::ZoneLosesPackets => (zones, LeaderZone, PacketLoss),
            Self::StandbyZoneIsolated => (zones, StandbyZone, Isolation),
            Self::StandbyZoneLosesPackets => (zones, StandbyZone, PacketLoss),
            Self::LargeZoneIsolated => (([3, 60, 90], 3), LeaderZone, Isolation),
            Self::Healthy => (zones, NoNode, None),
            Self::SlowStore => (zones, NoNode, SlowStore),
            Self::StoreStalls => (zones, NoNode, StoreStalls),
            Self::Overload => (zones, NoNode, Overload),
            Self::SaturatedLinks => (zones, NoNode, SaturatedLinks),
        };
        Plan { node_counts, zone_count, target, fault }
    }

    /// Whether the fault, if any, affects all nodes alike. No shard may then move and no election take place.
    pub fn is_control(self) -> bool {
        matches!(
            self,
            Self::Healthy | Self::SlowStore | Self::StoreStalls | Self::Overload | Self::SaturatedLinks
        )
    }
}
