//! The loss of a zone: which nodes it has, how its packets are dropped, and what the other zones observe.
//!
//! Node `i` of each role is in zone `i % 3`, and zone 0 is lost. It must have the leader.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::time::timeout;

use super::disturbance::Disturbance;
use super::generator::Generator;
use super::monitor::Topology;
use crate::clock::{sleep_ms, sleep_until};
use crate::http::{HttpClient, Request};

pub const ZONE_COUNT: usize = 3;
/// The processes of the lost zone and of the others have these group ids, by which packets are told apart on loopback.
pub const GROUP_IDS: [u32; 2] = [61_001, 61_002];
const POLL_INTERVAL_MS: u64 = 250;
const POLL_TIMEOUT: Duration = Duration::from_secs(5);

pub fn is_in_lost_zone(index_in_role: usize) -> bool {
    index_in_role.is_multiple_of(ZONE_COUNT)
}

pub fn list_lost_nodes(topology: &Topology) -> Vec<String> {
    let roles = [topology.coordinators.clone(), topology.indexers.clone(), topology.list_searchers()];
    roles.into_iter().flat_map(|addresses| addresses.into_iter().step_by(ZONE_COUNT)).collect()
}

fn run_nft(commands: &str) -> Result<()> {
    let output = Command::new("nft").arg(commands).output().context("cannot start nft")?;
    ensure!(output.status.success(), "nft, which needs root: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// An nftables table that marks the connections between this run's nodes in the lost zone and those outside it.
/// Clients reach every node. Dropping the value deletes the table.
pub struct ZoneFirewall {
    table: String,
}

impl ZoneFirewall {
    /// Call this before the nodes start. Each address stands for its port and the next.
    pub fn install_table(lost_addresses: &[String], other_addresses: &[String]) -> Result<Self> {
        let (mark, table) = (std::process::id(), format!("inet dunlin_bench_{}", std::process::id()));
        let mut commands = format!(
            "add table {table}; add chain {table} output {{ type filter hook output priority 0; }}; \
             add chain {table} input {{ type filter hook input priority 0; }}"
        );
        for (group_id, destinations) in GROUP_IDS.into_iter().zip([other_addresses, lost_addresses]) {
            let mut ports = Vec::new();
            for address in destinations {
                let port = address.parse::<std::net::SocketAddr>()?.port();
                ports.push(format!("{port}, {}", port + 1));
            }
            let ports = ports.join(", ");
            commands += &format!(
                "; add rule {table} output meta skgid {group_id} tcp dport {{ {ports} }} ct mark set {mark}"
            );
        }
        run_nft(&commands).map(|()| Self { table })
    }

    /// Packets are dropped on input, since TCP would notice a drop on output and not treat it as a loss.
    pub fn set_loss_percent(&self, percent: u32) -> Result<()> {
        let (mark, table) = (std::process::id(), &self.table);
        let mut commands = format!("flush chain {table} input");
        if let Some(max_draw) = percent.checked_sub(1) {
            commands +=
                &format!("; add rule {table} input ct mark {mark} numgen random mod 100 <= {max_draw} drop");
        }
        run_nft(&commands)
    }
}

impl Drop for ZoneFirewall {
    fn drop(&mut self) {
        let _ = run_nft(&format!("delete table {}", self.table));
    }
}

/// Each member's state, by its address.
async fn fetch_members(client: &HttpClient, address: &str) -> Result<BTreeMap<String, String>> {
    let request = Request::new_get("/_cat/nodes?format=json&h=node,state");
    let rows = timeout(POLL_TIMEOUT, client.fetch_json(address, &request)).await??;
    let rows = rows.as_array().context("_cat/nodes did not return an array")?.iter();
    Ok(rows
        .filter_map(|row| Some((row["node"].as_str()?.to_owned(), row["state"].as_str()?.to_owned())))
        .collect())
}

/// Records for how long the lost zone stays ready, and which other nodes leave the membership. Only generator 0 does.
pub async fn observe_zone_loss(
    generator: &Generator,
    topology: &Topology,
    client: &HttpClient,
) -> Result<()> {
    let dataset = &generator.dataset;
    let disturbance = dataset.settings.disturbance.filter(|disturbance| disturbance.is_zone_loss());
    let Some(disturbance) = disturbance.filter(|_| generator.index == 0) else { return Ok(()) };
    let (period_ms, lost_nodes) = (disturbance.get_period_ms(&dataset.timeline), list_lost_nodes(topology));
    let observer = &topology.normal_searchers[1];
    sleep_until(dataset.start_ms as f64 + period_ms.start - 3_000.0).await;
    let members = fetch_members(client, observer).await?;
    let leader = members.iter().find(|(_, state)| *state == "leader").context("the cluster has no leader")?.0;
    ensure!(lost_nodes.contains(leader), "the leader {leader} is not in the lost zone");
    sleep_until(dataset.start_ms as f64 + period_ms.start).await;
    // The polls overlap, since each waits for the lost nodes, and a removed node rejoins within a second or so.
    let poll_times_ms = (period_ms.start as i64..period_ms.end as i64).step_by(POLL_INTERVAL_MS as usize);
    let watch_members = join_all(poll_times_ms.map(async |elapsed_ms| {
        sleep_until((dataset.start_ms + elapsed_ms) as f64).await;
        fetch_members(client, observer).await
    }));
    let request = Request::new_get("/_ready");
    let watch_readiness = async |address: &String| {
        let mut last_ready_ms = period_ms.start;
        while generator.get_elapsed_ms() < period_ms.end {
            if let Ok(Ok(_)) = timeout(POLL_TIMEOUT, client.fetch_body(address, &request)).await {
                last_ready_ms = generator.get_elapsed_ms();
            }
            sleep_ms(POLL_INTERVAL_MS).await;
        }
        last_ready_ms - period_ms.start
    };
    let cut_off_nodes = lost_nodes
        .iter()
        .filter(|node| disturbance == Disturbance::ZoneCutOff && !topology.coordinators.contains(node));
    let (memberships, ready_times_ms) =
        tokio::join!(watch_members, join_all(cut_off_nodes.map(watch_readiness)));
    let memberships: Vec<_> = memberships.into_iter().flatten().collect();
    let healthy_nodes = members.keys().filter(|node| !lost_nodes.contains(node));
    let removed_nodes =
        healthy_nodes.filter(|node| memberships.iter().any(|current| !current.contains_key(*node)));
    let mut results = generator.results.lock();
    results.removed_healthy_node_count = (!memberships.is_empty()).then(|| removed_nodes.count());
    results.cut_off_zone_ready_ms = ready_times_ms.into_iter().reduce(f64::max);
    Ok(())
}
