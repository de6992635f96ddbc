//! The slow autoscaler of the sudden surge.

use std::time::Duration;

use anyhow::{Result, ensure};

use super::disturbance::{Disturbance, SEARCHER_START_DELAY_MS};
use super::generator::Generator;
use super::monitor::Topology;
use super::schedule::{Action, Schedule};
use crate::clock::sleep_ms;
use crate::http::{HttpClient, Request};

const POLL_INTERVAL_MS: u64 = 1_000;
const POLL_TIMEOUT: Duration = Duration::from_secs(5);

/// From the start of the ramp, schedules each surge searcher for `SEARCHER_START_DELAY_MS` after `/_autoscaling` first
/// asks for it. Only generator 0 does this.
pub async fn follow_signal(
    generator: &Generator,
    topology: &Topology,
    client: &HttpClient,
    schedule: &Schedule,
) -> Result<()> {
    if generator.dataset.settings.disturbance != Some(Disturbance::SuddenSurge) || generator.index != 0 {
        return Ok(());
    }
    let (timeline, request) = (generator.dataset.timeline, Request::new_get("/_autoscaling"));
    let mut unscheduled =
        topology.surge_searchers.iter().zip(topology.normal_searchers.len() as u64..).peekable();
    while generator.get_elapsed_ms() < timeline.scale_in_start_ms {
        let signal =
            tokio::time::timeout(POLL_TIMEOUT, client.fetch_json(&topology.indexers[0], &request)).await;
        let elapsed_ms = generator.get_elapsed_ms();
        if let Ok(Ok(signal)) = signal
            && let Some(desired_count) = signal["searchers"]["desired"].as_u64()
        {
            generator.results.lock().desired_searcher_counts.push((elapsed_ms, desired_count));
            let start_ms = elapsed_ms + SEARCHER_START_DELAY_MS;
            let is_in_surge = elapsed_ms >= timeline.ramp_start_ms && start_ms < timeline.scale_in_start_ms;
            while let Some((address, _)) =
                unscheduled.next_if(|(_, index)| is_in_surge && *index < desired_count)
            {
                schedule.add_event(start_ms, Action::Start, address);
                schedule.write_file()?;
            }
        }
        sleep_ms(POLL_INTERVAL_MS).await;
    }
    ensure!(!generator.results.lock().desired_searcher_counts.is_empty(), "/_autoscaling never answered");
    Ok(())
}
