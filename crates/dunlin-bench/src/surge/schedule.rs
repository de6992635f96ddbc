//! What happens to which node when. For external nodes, schedule.json tells another program.

use std::path::{Path, PathBuf};

use anyhow::Result;
use parking_lot::Mutex;
use serde::Serialize;

use super::disturbance::{Disturbance, select_slow_nodes};
use super::monitor::Topology;
use super::options::{Fault, Settings};
use super::zones::list_lost_nodes;
use crate::clock::{get_time_ms, sleep_until};

pub const LOSSY_ZONE_PERCENT: u32 = 30;
/// An event must be added at least this long before its time.
const MIN_NOTICE_MS: f64 = 1_000.0;

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    Start,
    Terminate,
    Kill,
    Pause,
    /// Run for 100 ms of every 500 ms, until `Resume`.
    Slow,
    Resume,
    /// Drop every packet to and from other zones and the store, until `Reconnect`.
    CutOff,
    /// Drop `LOSSY_ZONE_PERCENT` of the packets to and from other zones, until `Reconnect`.
    DropPackets,
    Reconnect,
}

#[derive(Clone, Serialize)]
pub struct Event {
    pub unix_ms: f64,
    pub action: Action,
    pub address: String,
}

pub struct Schedule {
    start_ms: i64,
    end_unix_ms: f64,
    path: PathBuf,
    /// In order of time.
    events: Mutex<Vec<Event>>,
}

impl Schedule {
    pub fn new(settings: &Settings, topology: &Topology, start_ms: i64, output_directory: &Path) -> Self {
        let timeline = settings.get_timeline();
        let schedule = Self {
            start_ms,
            end_unix_ms: start_ms as f64 + timeline.end_ms,
            path: output_directory.join("schedule.json"),
            events: Mutex::default(),
        };
        let add_event = |elapsed_ms, action, address: &str| schedule.add_event(elapsed_ms, action, address);
        for (index, address) in topology.surge_searchers.iter().enumerate() {
            if settings.disturbance != Some(Disturbance::SuddenSurge) {
                add_event(timeline.ramp_start_ms, Action::Start, address);
            }
            add_event(
                timeline.get_stop_time_ms(index, topology.surge_searchers.len()),
                Action::Terminate,
                address,
            );
        }
        for (fault, fault_ms, address) in [
            (settings.indexer_fault, timeline.get_indexer_fault_ms(), topology.indexers.last()),
            (settings.searcher_fault, timeline.get_searcher_fault_ms(), topology.normal_searchers.first()),
        ] {
            if let (Some(fault), Some(address)) = (fault, address) {
                let actions = if fault == Fault::Kill {
                    [Action::Kill, Action::Start]
                } else {
                    [Action::Pause, Action::Resume]
                };
                add_event(fault_ms, actions[0], address);
                add_event(fault_ms + timeline.fault_duration_ms, actions[1], address);
            }
        }
        if settings.disturbance == Some(Disturbance::SlowNodes) {
            let period_ms = Disturbance::SlowNodes.get_period_ms(&timeline);
            let searchers = topology.list_searchers();
            for address in select_slow_nodes(&topology.indexers).chain(select_slow_nodes(&searchers)) {
                add_event(period_ms.start, Action::Slow, address);
                add_event(period_ms.end, Action::Resume, address);
            }
        }
        if let Some(disturbance) = settings.disturbance.filter(|disturbance| disturbance.is_zone_loss()) {
            let period_ms = disturbance.get_period_ms(&timeline);
            let actions = match disturbance {
                Disturbance::ZoneKilled => [Action::Kill, Action::Start],
                Disturbance::ZoneCutOff => [Action::CutOff, Action::Reconnect],
                _ => [Action::DropPackets, Action::Reconnect],
            };
            for address in list_lost_nodes(topology) {
                add_event(period_ms.start, actions[0], &address);
                add_event(period_ms.end, actions[1], &address);
            }
        }
        schedule
    }

    pub fn add_event(&self, elapsed_ms: f64, action: Action, address: &str) {
        let (mut events, unix_ms) = (self.events.lock(), self.start_ms as f64 + elapsed_ms.round());
        let index = events.partition_point(|event| event.unix_ms <= unix_ms);
        events.insert(index, Event { unix_ms, action, address: address.to_owned() });
    }

    /// Replaces the file atomically, since another program may be polling it.
    pub fn write_file(&self) -> Result<()> {
        let document = serde_json::json!({"start_unix_ms": self.start_ms, "events": *self.events.lock()});
        let temporary_path = self.path.with_extension("tmp");
        std::fs::write(&temporary_path, serde_json::to_vec_pretty(&document)?)?;
        Ok(std::fs::rename(temporary_path, &self.path)?)
    }

    /// Calls `apply_event` with each event at its time, until the timeline ends.
    pub async fn run_events(&self, mut apply_event: impl FnMut(&Event) -> Result<()>) -> Result<()> {
        let mut applied_count = 0;
        loop {
            let (next_event, now_ms) = (self.events.lock().get(applied_count).cloned(), get_time_ms());
            let due_ms = next_event.as_ref().map_or(self.end_unix_ms, |event| event.unix_ms);
            if now_ms < due_ms {
                sleep_until(due_ms.min(now_ms + MIN_NOTICE_MS)).await;
                continue;
            }
            let Some(event) = next_event else { return Ok(()) };
            apply_event(&event)?;
            applied_count += 1;
        }
    }
}
