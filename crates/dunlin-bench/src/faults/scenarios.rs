//! The catalogue of faults, as data.

use std::ops::Range;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::network::{Link, STORE};

pub const INDEXERS: Range<usize> = 0..3;
pub const SEARCHERS: Range<usize> = 3..6;
pub const COORDINATORS: Range<usize> = 6..8;
pub const ALL_NODES: Range<usize> = 0..COORDINATORS.end;
/// The nodes that serve the API.
pub const SERVING_NODES: Range<usize> = 0..SEARCHERS.end;
/// Node i is in zone i mod 3, so each zone has one indexer and one searcher, and two have a coordinator.
pub const ZONE_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    KillIndexer,
    KillSearcher,
    KillCoordinators,
    KillEverything,
    PauseIndexer,
    PauseSearcher,
    /// Searches are first made to wait for the store, so that the pause holds their views across merges.
    PauseSearcherMidSearch,
    PauseCoordinator,
    /// The node runs for 100 ms of every 500 ms.
    SlowIndexer,
    SlowSearcher,
    /// Requests for the busiest prefix take effect after 20 s, when their callers have timed out.
    SlowDataPrefix,
    SlowLogPrefix,
    DrainIndexer,
    DrainSearcher,
    CorruptCaches,
    FullDisks,
    /// Only clients reach the indexer, so nothing tells it that it was deposed.
    IsolateIndexer,
    CutNodeFromPeers,
    CutNodeFromStore,
    CutNodeFromCoordinators,
    CutNodeOneWay,
    CutRandomLinks,
    /// Silently drops a searcher's packets to the indexers. Its first requests arrive 12 s after the fault has ended.
    DropPackets,
    StoreOutage,
    StoreStall,
    Overload,
    StoreOutageUnderOverload,
    /// Three faults of single nodes or links, up to 3 s apart, so that they hit a failover in progress.
    Compound,
    /// Not in the default cycle, like those below. Naming any zone fault gives every node a zone.
    KillZone,
    PauseZone,
    /// The zone's nodes reach each other, but no other node and not the store. Clients still reach them.
    IsolateZone,
    CutZoneFromStore,
    /// Every log and data request takes 3 s more.
    StoreBrownout,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disk {
    Empty,
    Stale,
    Corrupt,
}

#[derive(Clone, Debug)]
pub enum Disruption {
    /// SIGKILL. The node restarts on this disk when the fault ends.
    Kill(usize, Disk),
    /// SIGTERM. The node restarts when the fault ends.
    Drain(usize),
    Pause(usize),
    /// The node is no victim: it must still answer.
    SlowNode(usize),
    /// The start of the name of the prefix.
    SlowPrefix(&'static str),
    CorruptCache(usize),
    FillDisk(usize),
    /// Milliseconds before the next disruption starts.
    Delay(u64),
    /// The links, and the nodes that need not answer meanwhile.
    Cut(Vec<Link>, Vec<usize>),
    /// Makes a following cut of these links deliver held bytes with TCP's backoff.
    Backoff(Vec<Link>),
    StoreOutage,
    StoreStall,
    StoreBrownout,
    Overload,
}

impl Disruption {
    pub fn list_victims(&self) -> Vec<usize> {
        match self {
            Self::Kill(node, _) | Self::Drain(node) | Self::Pause(node) => vec![*node],
            Self::Cut(_, victims) => victims.clone(),
            _ => Vec::new(),
        }
    }
}

impl Scenario {
    pub fn has_overload(self) -> bool {
        matches!(self, Self::Overload | Self::StoreOutageUnderOverload)
    }

    pub fn needs_zones(self) -> bool {
        matches!(self, Self::KillZone | Self::PauseZone | Self::IsolateZone | Self::CutZoneFromStore)
    }

    pub fn is_in_default_cycle(self) -> bool {
        !self.needs_zones() && self != Self::StoreBrownout
    }

    /// Draws the disruptions, and how many seconds they last.
    pub fn draw_disruptions(self, rng: &mut Rng) -> (Vec<Disruption>, f64) {
        let (indexer, searcher) = (rng.usize(INDEXERS), rng.usize(SEARCHERS));
        // Indexers are chosen more often, because they have the state.
        let node = if rng.u8(..3) > 0 || self == Self::IsolateIndexer { indexer } else { searcher };
        let disk = [Disk::Empty, Disk::Stale, Disk::Corrupt][rng.usize(..3)];
        let cut_node = |others: Vec<usize>, directions: &[bool]| {
            let orient_link =
                |other: usize, is_outbound: bool| if is_outbound { (node, other) } else { (other, node) };
            let links = directions
                .iter()
                .flat_map(|&is_outbound| others.iter().map(move |&other| orient_link(other, is_outbound)));
            vec![Disruption::Cut(links.filter(|link| link.0 != link.1).collect(), vec![node])]
        };
        let endpoints = || ALL_NODES.chain([STORE]);
        let zone_nodes = Vec::from_iter(ALL_NODES.filter(|node| node % ZONE_COUNT == indexer % ZONE_COUNT));
        let cut_zone = |others: Vec<usize>| {
            let others = others.into_iter().filter(|other| !zone_nodes.contains(other));
            let links = others
                .flat_map(|other| zone_nodes.iter().flat_map(move |&node| [(node, other), (other, node)]));
            vec![Disruption::Cut(links.collect(), zone_nodes.clone())]
        };
        match self {
            Self::KillZone => (zone_nodes.iter().map(|&node| Disruption::Kill(node, disk)).collect(), 20.0),
            Self::PauseZone => (zone_nodes.iter().copied().map(Disruption::Pause).collect(), 30.0),
            Self::IsolateZone => (cut_zone(endpoints().collect()), 20.0),
            Self::CutZoneFromStore => (cut_zone(vec![STORE]), 20.0),
            Self::StoreBrownout => (vec![Disruption::StoreBrownout], 30.0),
            Self::KillIndexer => (vec![Disruption::Kill(indexer, disk)], 8.0),
            Self::KillSearcher => (vec![Disruption::Kill(searcher, disk)], 5.0),
            Self::KillCoordinators => (COORDINATORS.map(|node| Disruption::Kill(node, disk)).collect(), 15.0),
            Self::KillEverything => {
                (ALL_NODES.map(|node| Disruption::Kill(node, Disk::Empty)).collect(), 2.0)
            }
            Self::PauseIndexer => (vec![Disruption::Pause(indexer)], 30.0),
            Self::PauseSearcher => (vec![Disruption::Pause(searcher)], 30.0),
            Self::PauseSearcherMidSearch => {
                let cut = Disruption::Cut(vec![(searcher, STORE)], Vec::new());
                let last_steps = [cut, Disruption::Delay(2_000), Disruption::Pause(searcher)];
                (SERVING_NODES.map(Disruption::CorruptCache).chain(last_steps).collect(), 30.0)
            }
            Self::IsolateIndexer => (cut_node(endpoints().collect(), &[true, false]), 15.0),
            Self::PauseCoordinator => (vec![Disruption::Pause(rng.usize(COORDINATORS))], 12.0),
            Self::SlowIndexer => (vec![Disruption::SlowNode(indexer)], 40.0),
            Self::SlowSearcher => (vec![Disruption::SlowNode(searcher)], 40.0),
            Self::SlowDataPrefix => (vec![Disruption::SlowPrefix("data-")], 40.0),
            Self::SlowLogPrefix => (vec![Disruption::SlowPrefix("log-")], 40.0),
            Self::DrainIndexer => (vec![Disruption::Drain(indexer)], 6.0),
            Self::DrainSearcher => (vec![Disruption::Drain(searcher)], 4.0),
            Self::CorruptCaches => (SERVING_NODES.map(Disruption::CorruptCache).collect(), 3.0),
            Self::FullDisks => (SERVING_NODES.map(Disruption::FillDisk).collect(), 12.0),
            Self::CutNodeFromPeers => (cut_node(ALL_NODES.collect(), &[true, false]), 12.0),
            Self::CutNodeFromStore => (cut_node(vec![STORE], &[true, false]), 12.0),
            Self::CutNodeFromCoordinators => (cut_node(COORDINATORS.collect(), &[true, false]), 12.0),
            Self::CutNodeOneWay => {
                let others = if rng.bool() { endpoints().collect() } else { vec![STORE] };
                (cut_node(others, &[rng.bool()]), 12.0)
            }
            Self::CutRandomLinks => {
                let links =
                    endpoints().flat_map(|sender| endpoints().map(move |receiver| (sender, receiver)));
                let links = links.filter(|link| link.0 != link.1 && rng.u8(..8) == 0).collect();
                (vec![Disruption::Cut(links, Vec::new())], 12.0)
            }
            Self::DropPackets => {
                let links = Vec::from_iter(INDEXERS.map(|indexer| (searcher, indexer)));
                (vec![Disruption::Backoff(links.clone()), Disruption::Cut(links, vec![searcher])], 13.5)
            }
            Self::StoreOutage => (vec![Disruption::StoreOutage], 60.0),
            Self::StoreStall => (vec![Disruption::StoreStall], 4.0 + 8.0 * rng.f64()),
            Self::Overload => (vec![Disruption::Overload], 20.0),
            Self::StoreOutageUnderOverload => (vec![Disruption::StoreOutage, Disruption::Overload], 60.0),
            Self::Compound => {
                use Scenario::*;
                let candidates = [
                    KillIndexer,
                    PauseIndexer,
                    DrainIndexer,
                    KillSearcher,
                    PauseSearcher,
                    PauseCoordinator,
                    CutNodeFromPeers,
                    CutNodeFromStore,
                    CutNodeFromCoordinators,
                    CutNodeOneWay,
                    StoreStall,
                ];
                let mut disruptions: Vec<Disruption> = Vec::new();
                while disruptions.len() < 3 {
                    let next = candidates[rng.usize(..candidates.len())].draw_disruptions(rng).0.remove(0);
                    // A node fails in one way at a time.
                    if disruptions.iter().all(|other| other.list_victims() != next.list_victims()) {
                        disruptions.push(next);
                    }
                }
                (disruptions, 1.0 + 12.0 * rng.f64())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn isolated_zone_loses_exactly_its_links_to_other_zones_and_the_store() {
        for seed in 0..10 {
            let (disruptions, _) = Scenario::IsolateZone.draw_disruptions(&mut Rng::with_seed(seed));
            let [Disruption::Cut(links, victims)] = &disruptions[..] else { panic!("{disruptions:?}") };
            assert!(INDEXERS.contains(&victims[0]) && SEARCHERS.contains(&victims[1]), "{victims:?}");
            for (sender, receiver) in
                ALL_NODES.flat_map(|node| ALL_NODES.chain([STORE]).map(move |other| (node, other)))
            {
                let is_cut = victims.contains(&sender) != victims.contains(&receiver);
                assert_eq!(
                    [(sender, receiver), (receiver, sender)].map(|link| links.contains(&link)),
                    [is_cut; 2]
                );
            }
        }
    }
}
