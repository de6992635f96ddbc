//! Applies the fault of a failover scenario.

use std::sync::Arc;

use dunlin_cluster::Role;
use futures::future::join_all;

use super::FAULT_DURATION;
use super::scenarios::{FaultKind, Target};
use crate::cluster::Cluster;
use crate::faults::{block_links, crash_processes, drop_packets, finish_pause, list_links, list_processes};
use crate::process::Process;

const LOSS_RATE: f64 = 0.3;
const SATURATED_LOSS_RATE: f64 = 0.1;

pub fn select_failed_processes(
    cluster: &Cluster,
    leader: &Arc<Process>,
    target: Target,
) -> Vec<Arc<Process>> {
    let indexer = list_processes(cluster, Some(Role::Indexer)).remove(0);
    let find_standby = || {
        let coordinators = list_processes(cluster, Some(Role::Coordinator));
        coordinators.into_iter().find(|process| process.id != leader.id).expect("the scenario has a standby")
    };
    let list_zone = |member: &Process| {
        let mut processes = list_processes(cluster, None);
        processes.retain(|process| {
            cluster.get_zone_index(process.machine) == cluster.get_zone_index(member.machine)
        });
        processes
    };
    match target {
        Target::NoNode => Vec::new(),
        Target::Indexer => vec![indexer],
        Target::Leader => vec![leader.clone()],
        Target::LeaderAndIndexer => vec![leader.clone(), indexer],
        Target::StandbyAndIndexer => vec![find_standby(), indexer],
        Target::LeaderZone => list_zone(leader),
        Target::StandbyZone => list_zone(&find_standby()),
    }
}

fn list_machines(processes: &[Arc<Process>]) -> Vec<usize> {
    processes.iter().map(|process| process.machine).collect()
}

async fn pause_processes(cluster: &Cluster, processes: &[Arc<Process>], seconds: f64) {
    processes.iter().for_each(|process| cluster.executor.pause_process(process.id));
    let duration = std::time::Duration::from_secs_f64(seconds);
    join_all(processes.iter().map(|process| finish_pause(cluster, process, duration))).await;
}

/// Returns after about `FAULT_DURATION`, with the fault undone.
pub async fn apply_fault(
    cluster: &Arc<Cluster>,
    leader: &Process,
    failed_processes: &[Arc<Process>],
    fault: FaultKind,
) {
    let (executor, start_time) = (&cluster.executor, cluster.executor.get_time());
    let get_progress = || (executor.get_time() - start_time).div_duration_f64(FAULT_DURATION);
    let machines = list_machines(failed_processes);
    let peers: Vec<_> = (0..cluster.count_machines()).filter(|peer| !machines.contains(peer)).collect();
    let links = list_links(&machines, &peers, [true, true]);
    let [indexers, searchers] =
        [Role::Indexer, Role::Searcher].map(|role| list_processes(cluster, Some(role)));
    let set_store_loss = |is_lost: bool| {
        for process in failed_processes {
            process.faults.lock().store_request_block_count = is_lost.into();
        }
    };
    set_store_loss(matches!(fault, FaultKind::StoreLoss | FaultKind::Isolation));
    match fault {
        FaultKind::None | FaultKind::StoreLoss => executor.sleep(FAULT_DURATION).await,
        FaultKind::Kill => crash_processes(cluster, failed_processes, FAULT_DURATION).await,
        FaultKind::Pause => pause_processes(cluster, failed_processes, FAULT_DURATION.as_secs_f64()).await,
        FaultKind::PauseAfterLateHeartbeats { late_indexer_count } => {
            pause_processes(cluster, &indexers[..late_indexer_count], 0.7).await;
            executor.sleep_seconds(0.6).await;
            pause_processes(cluster, failed_processes, FAULT_DURATION.as_secs_f64()).await;
        }
        FaultKind::Partition | FaultKind::Isolation => {
            block_links(cluster, &machines, &peers, [true, true], FAULT_DURATION).await
        }
        FaultKind::Reset => {
            cluster.network.set_rejected_links(links);
            executor.sleep(FAULT_DURATION).await;
            cluster.network.set_rejected_links(Vec::new());
        }
        FaultKind::PacketLoss => drop_packets(cluster, &links, LOSS_RATE, FAULT_DURATION).await,
        FaultKind::LeaderLosesIndexers | FaultKind::LeaderLosesSearchers => {
            let workers = if fault == FaultKind::LeaderLosesIndexers { &indexers[1..] } else { &searchers };
            block_links(cluster, &[leader.machine], &list_machines(workers), [true, true], FAULT_DURATION)
                .await
        }
        FaultKind::SaturatedLinks => {
            let all_machines: Vec<_> = (0..cluster.count_machines()).collect();
            let mut links = list_links(&list_machines(&indexers), &all_machines, [true, true]);
            links.sort_unstable();
            links.dedup();
            drop_packets(cluster, &links, SATURATED_LOSS_RATE, FAULT_DURATION).await
        }
        FaultKind::SlowStore => {
            let latency = executor.draw_duration(0.5..2.0);
            while get_progress() < 1.0 {
                cluster.store.faults.lock().stall_end_time = executor.get_time() + latency;
                executor.sleep_seconds(0.01).await;
            }
        }
        FaultKind::StoreStalls => {
            while get_progress() < 1.0 {
                let duration = executor.draw_duration(0.3..executor.choose_value([1.2, 3.0]));
                cluster.store.faults.lock().stall_end_time = executor.get_time() + duration;
                executor.sleep(duration + executor.draw_duration(0.0..4.0)).await;
            }
        }
        FaultKind::Overload => {
            let stall_repeatedly = async |processes: &[Arc<Process>]| {
                while get_progress() < 1.0 {
                    let seconds = executor.draw_f64(0.5..1.0) * (0.2 + 4.0 * get_progress()).min(1.5);
                    pause_processes(cluster, processes, seconds).await;
                    executor.sleep(executor.draw_duration(0.05..0.3)).await;
                }
            };
            join_all([indexers, searchers].concat().chunks(1).map(&stall_repeatedly)).await;
        }
    }
    set_store_loss(false);
}
