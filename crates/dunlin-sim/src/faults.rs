//! Random faults. Each seed enables a subset, since some bugs need one kind of fault to pile up.
//!
//! Invariant: every fault is undone by the time `inject_faults` returns.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::Role;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::cluster::Cluster;
use crate::network::Link;
use crate::process::{Process, Step};

const MAX_MACHINE_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    /// A crash of which peers are not told.
    PowerLoss,
    CrashOfEveryNode,
    CrashOfEveryCoordinator,
    RollingRestart,
    Pause,
    /// One node runs for 100 ms of every 500 ms.
    SlowNode,
    /// One data or log prefix answers after 20 s.
    SlowPrefix,
    /// A pause, or a crash, at a chosen step of a commit, merge, deletion, takeover or search.
    StopAtStep,
    /// Cuts one node off from all peers, or splits the machines in two; in one direction or both.
    Partition,
    /// Silently drops some or all packets between one node and some or all of its peers. TCP retransmits them with backoff.
    PacketLoss,
    PartitionFromCoordinators,
    /// Cuts an indexer off from the coordinators and the store, while at least one searcher still reaches it.
    PartitionOfOwner,
    /// Cuts the leader, some indexers and a searcher off from the other nodes, and sometimes from the store.
    PartitionOfLeader,
    /// Blocks the links between the leader and some indexers.
    LeaderLinkFailure,
    /// Drops one node's store requests, or only the responses.
    PartitionFromStore,
    ConnectionReset,
    /// The open connections of every searcher deliver its requests only when the fault ends. New connections work.
    StalledConnections,
    SlowNetwork,
    /// Lost, late and refused store requests and responses.
    StoreErrors,
    StoreThrottling,
    StoreStall,
    /// Every store request takes 1 to 4 s longer.
    SlowStore,
    StoreOutage,
    /// Reads of segments, manifest pages and log objects return a flipped bit.
    CorruptReads,
    ClockStep,
    DiskDamage,
    /// Adds a node, and later drains one.
    Scaling,
}

const FAULTS: [Fault; 35] = {
    use Fault::*;
    [
        Crash,
        Crash,
        PowerLoss,
        CrashOfEveryNode,
        CrashOfEveryCoordinator,
        RollingRestart,
        Pause,
        Pause,
        SlowNode,
        SlowPrefix,
        StopAtStep,
        StopAtStep,
        Partition,
        PacketLoss,
        PacketLoss,
        PartitionFromCoordinators,
        PartitionOfOwner,
        PartitionOfOwner,
        PartitionOfLeader,
        LeaderLinkFailure,
        PartitionFromStore,
        ConnectionReset,
        StalledConnections,
        StalledConnections,
        SlowNetwork,
        CorruptReads,
        StoreErrors,
        StoreErrors,
        StoreThrottling,
        StoreStall,
        SlowStore,
        StoreOutage,
        ClockStep,
        DiskDamage,
        Scaling,
    ]
};

/// Returns the kinds that were enabled.
pub async fn inject_faults(cluster: &Arc<Cluster>, duration: Duration) -> Vec<Fault> {
    let executor = &cluster.executor;
    let share = executor.choose_value([0.15, 0.4, 1.0]);
    let mut enabled: Vec<_> = FAULTS.into_iter().filter(|_| executor.draw_bool(share)).collect();
    enabled.push(executor.choose_value([
        Fault::Crash,
        Fault::Pause,
        Fault::StopAtStep,
        Fault::PartitionFromCoordinators,
        Fault::RollingRestart,
    ]));
    let (end_time, max_gap_seconds) =
        (executor.get_time() + duration, executor.choose_value([3.0, 8.0, 16.0]));
    let running_faults = FuturesUnordered::new();
    let mut delay = executor.draw_duration(0.0..3.0);
    while let Some(fault) = executor.choose_item(&enabled).filter(|_| delay < duration) {
        running_faults.push(async move {
            executor.sleep(delay).await;
            let max_seconds = executor.choose_value([1.5, 5.0, 5.0, 12.0, 35.0]);
            let duration =
                executor.draw_duration(0.0..max_seconds).min(end_time.saturating_sub(executor.get_time()));
            cluster.add_count(format!("fault {fault:?}"), 1);
            tracing::info!("injecting {fault:?} for {duration:?}");
            inject_fault(cluster, fault, duration).await;
        });
        delay += executor.draw_duration(0.0..max_gap_seconds);
    }
    running_faults.collect::<()>().await;
    enabled
}

/// Indexers are chosen most often, since they hold the state.
fn choose_process(cluster: &Cluster) -> Option<Arc<Process>> {
    let role = cluster.executor.choose_value([
        Role::Indexer,
        Role::Indexer,
        Role::Indexer,
        Role::Searcher,
        Role::Coordinator,
    ]);
    cluster.executor.choose_item(&cluster.list_nodes(Some(role))).map(|node| node.process)
}

pub fn list_processes(cluster: &Cluster, role: Option<Role>) -> Vec<Arc<Process>> {
    cluster.list_nodes(role).into_iter().map(|node| node.process).collect()
}

pub fn find_leader(cluster: &Cluster) -> Option<Arc<Process>> {
    let state = cluster.get_state()?;
    cluster.find_process(state.get_member(state.leader?)?)
}

/// Kills `processes`, and restarts them after `duration` on empty or stale disks.
pub async fn crash_processes(cluster: &Arc<Cluster>, processes: &[Arc<Process>], duration: Duration) {
    for node in cluster
        .list_nodes(None)
        .iter()
        .filter(|node| processes.iter().any(|process| process.id == node.process.id))
    {
        cluster.kill_node(&node.process);
        if cluster.executor.draw_bool(0.5) {
            node.disk.delete_all_files();
        }
    }
    cluster.executor.sleep(duration).await;
    processes.iter().for_each(|process| cluster.start_node(process.machine));
}

/// Resumes the paused `process` after `duration`.
pub async fn finish_pause(cluster: &Cluster, process: &Process, duration: Duration) {
    let executor = &cluster.executor;
    tracing::info!("p{} is paused for {duration:?}", process.id);
    let start_lag = process.faults.lock().monotonic_lag;
    executor.sleep(duration).await;
    if cluster.settings.has_stopping_clocks {
        // Overlapping pauses must not count the same time twice.
        let lag = &mut process.faults.lock().monotonic_lag;
        *lag = (*lag).max(start_lag + duration);
    }
    executor.resume_process(process.id);
}

/// Lets `process` run for 100 ms of every 500 ms, for `duration`.
pub async fn throttle_process(cluster: &Cluster, process: &Process, duration: Duration) {
    let executor = &cluster.executor;
    for _ in 0..duration.as_millis() / 500 {
        executor.pause_process(process.id);
        executor.sleep_seconds(0.4).await;
        executor.resume_process(process.id);
        executor.sleep_seconds(0.1).await;
    }
}

/// `directions` selects the links from `first_side`, and those to it.
pub fn list_links(first_side: &[usize], second_side: &[usize], directions: [bool; 2]) -> Vec<Link> {
    let pairs = first_side
        .iter()
        .flat_map(|&first| second_side.iter().map(move |&second| [(first, second), (second, first)]));
    pairs
        .flat_map(|links| links.into_iter().zip(directions))
        .filter_map(|(link, is_selected)| is_selected.then_some(link))
        .collect()
}

pub async fn drop_packets(cluster: &Cluster, links: &[Link], loss_rate: f64, duration: Duration) {
    tracing::info!("dropping packets on {links:?} with probability {loss_rate}");
    cluster.network.add_packet_loss(links, loss_rate);
    cluster.executor.sleep(duration).await;
    cluster.network.remove_packet_loss(links, loss_rate);
}

pub async fn block_links(
    cluster: &Cluster,
    first_side: &[usize],
    second_side: &[usize],
    directions: [bool; 2],
    duration: Duration,
) {
    let links = list_links(first_side, second_side, directions);
    tracing::info!("blocking machines {first_side:?} and {second_side:?} in directions {directions:?}");
    cluster.network.block_links(&links);
    cluster.executor.sleep(duration).await;
    cluster.network.restore_links(&links);
}

/// Applies `set(true)`, and `set(false)` after `duration`.
async fn hold_fault(cluster: &Cluster, duration: Duration, set: impl Fn(bool)) {
    set(true);
    cluster.executor.sleep(duration).await;
    set(false);
}

fn adjust_count(count: &mut usize, is_active: bool) {
    *count = if is_active { *count + 1 } else { *count - 1 };
}

pub async fn inject_fault(cluster: &Arc<Cluster>, fault: Fault, duration: Duration) {
    let (executor, store_faults) = (&cluster.executor, &cluster.store.faults);
    let Some(process) = choose_process(cluster) else { return };
    let directions = executor.choose_value([[true, true], [true, true], [true, false], [false, true]]);
    let coordinators = list_processes(cluster, Some(Role::Coordinator));
    let coordinator_machines: Vec<_> = coordinators.iter().map(|process| process.machine).collect();
    tracing::info!("the target, if any, is p{}", process.id);
    match fault {
        Fault::Crash | Fault::PowerLoss => {
            process.faults.lock().is_powered_off = fault == Fault::PowerLoss;
            crash_processes(cluster, &[process], duration).await;
        }
        Fault::CrashOfEveryNode => {
            crash_processes(cluster, &list_processes(cluster, None), duration / 10).await
        }
        Fault::CrashOfEveryCoordinator => crash_processes(cluster, &coordinators, duration).await,
        Fault::RollingRestart => {
            cluster.drain_node(&process).await;
            crash_processes(cluster, &[process], duration / 4).await;
        }
        Fault::Pause => {
            executor.pause_process(process.id);
            finish_pause(cluster, &process, duration).await;
        }
        Fault::SlowNode => throttle_process(cluster, &process, duration).await,
        Fault::SlowPrefix => {
            let (kind, prefix_count) = executor.choose_value([("data", 8), ("log", 4)]);
            cluster
                .store
                .add_slow_prefix(format!("{kind}-{}/", executor.draw_index(0..prefix_count)), duration);
            executor.sleep(duration).await;
        }
        Fault::StopAtStep => {
            use Step::*;
            let step = executor.choose_value([
                SlotPut,
                SealPut,
                HeadPut,
                HeadPut,
                DataPut,
                DataDelete,
                SlotDelete,
                BackgroundJob,
                SearcherRead,
            ]);
            let breakpoint = cluster.breakpoints.add_breakpoint(step);
            let Some(Ok(process)) = executor.run_with_timeout(Duration::from_secs(5), breakpoint).await
            else {
                return;
            };
            cluster.add_count(format!("stop at {step:?}"), 1);
            match executor.draw_bool(0.25) {
                true => crash_processes(cluster, &[process], duration).await,
                false => finish_pause(cluster, &process, duration).await,
            }
        }
        Fault::Partition => {
            let share = executor.choose_value([0.0, 0.4]);
            let (first_side, second_side): (Vec<_>, Vec<_>) = (0..cluster.count_machines())
                .partition(|machine| *machine == process.machine || executor.draw_bool(share));
            block_links(cluster, &first_side, &second_side, directions, duration).await;
        }
        Fault::PacketLoss => {
            let Some(target) = executor.choose_item(&list_processes(cluster, None)) else { return };
            let (share, loss_rate) =
                (executor.choose_value([0.5, 1.0]), executor.choose_value([0.05, 0.3, 1.0, 1.0]));
            let peers = Vec::from_iter((0..cluster.count_machines()).filter(|_| executor.draw_bool(share)));
            drop_packets(cluster, &list_links(&[target.machine], &peers, directions), loss_rate, duration)
                .await;
        }
        Fault::PartitionFromCoordinators => {
            block_links(cluster, &[process.machine], &coordinator_machines, directions, duration).await
        }
        Fault::PartitionOfOwner => {
            // The searcher keeps the outdated assignment, so it goes on asking the deposed owner.
            let searcher = executor.choose_item(&list_processes(cluster, Some(Role::Searcher)));
            let machines: Vec<_> = searcher.iter().chain([&process]).map(|process| process.machine).collect();
            let lose_store = async {
                // Losing the store just as it is sealed leaves the owner as much of its lease as possible.
                let start_time = executor.get_time();
                let seal = cluster.breakpoints.add_breakpoint(Step::SealPut);
                if let Some(Ok(successor)) =
                    executor.run_with_timeout(executor.draw_duration(0.0..5.0).min(duration), seal).await
                {
                    executor.resume_process(successor.id);
                }
                let delay = (executor.get_time() - start_time).min(duration);
                hold_fault(cluster, duration - delay, |is_active| {
                    adjust_count(&mut process.faults.lock().store_request_block_count, is_active)
                })
                .await;
            };
            // Any other peer would pass the new assignment on after 3 s.
            let other_machines = match executor.draw_bool(0.5) {
                true => coordinator_machines,
                false => {
                    (0..cluster.count_machines()).filter(|machine| !machines.contains(machine)).collect()
                }
            };
            futures::join!(
                block_links(cluster, &machines, &other_machines, [true, true], duration),
                lose_store
            );
        }
        Fault::PartitionOfLeader => {
            let mut zone = list_processes(cluster, Some(Role::Indexer));
            zone.retain(|_| executor.draw_bool(0.4));
            zone.extend(executor.choose_item(&list_processes(cluster, Some(Role::Searcher))));
            zone.extend(find_leader(cluster));
            let (machines, other_machines): (Vec<_>, Vec<_>) = (0..cluster.count_machines())
                .partition(|machine| zone.iter().any(|process| process.machine == *machine));
            let processes_without_store = if executor.draw_bool(0.5) { &zone[..] } else { &[] };
            let lose_store = hold_fault(cluster, duration, |is_active| {
                for process in processes_without_store {
                    adjust_count(&mut process.faults.lock().store_request_block_count, is_active);
                }
            });
            futures::join!(
                block_links(cluster, &machines, &other_machines, [true, true], duration),
                lose_store
            );
        }
        Fault::LeaderLinkFailure => {
            let leader_machine = find_leader(cluster).map(|leader| leader.machine);
            let indexers = list_processes(cluster, Some(Role::Indexer));
            let machines: Vec<_> =
                indexers.iter().filter(|_| executor.draw_bool(0.6)).map(|process| process.machine).collect();
            block_links(cluster, leader_machine.as_slice(), &machines, directions, duration).await;
        }
        Fault::PartitionFromStore => {
            let set = |is_active| {
                let faults = &mut *process.faults.lock();
                adjust_count(
                    if directions[0] {
                        &mut faults.store_request_block_count
                    } else {
                        &mut faults.store_response_block_count
                    },
                    is_active,
                );
            };
            hold_fault(cluster, duration, set).await;
        }
        Fault::ConnectionReset => {
            for _ in 0..8 {
                cluster.network.reset_connections(process.machine);
                executor.sleep(duration / 8).await;
            }
        }
        Fault::StalledConnections => {
            for searcher in list_processes(cluster, Some(Role::Searcher)) {
                cluster.network.stall_connections(searcher.machine, duration);
            }
            executor.sleep(duration).await;
        }
        Fault::SlowStore => {
            let latency = executor.draw_duration(1.0..4.0);
            hold_fault(cluster, duration, |is_active| {
                store_faults.lock().extra_latency = latency * u32::from(is_active)
            })
            .await;
        }
        Fault::SlowNetwork => {
            let seconds = executor.choose_value([0.05, 0.6]);
            hold_fault(cluster, duration, |is_active| {
                cluster.network.set_extra_latency(if is_active { seconds } else { 0.0 })
            })
            .await;
        }
        Fault::StoreErrors => {
            let probability = executor.choose_value([0.05, 0.2, 0.5]);
            hold_fault(cluster, duration, |is_active| {
                store_faults.lock().fault_probability = if is_active { probability } else { 0.0 }
            })
            .await;
        }
        Fault::StoreThrottling => {
            let probability = executor.choose_value([0.2, 0.8]);
            hold_fault(cluster, duration, |is_active| {
                store_faults.lock().throttle_probability = if is_active { probability } else { 0.0 }
            })
            .await;
        }
        Fault::CorruptReads => {
            let probability = executor.choose_value([0.1, 1.0]);
            hold_fault(cluster, duration, |is_active| {
                store_faults.lock().corruption_probability = if is_active { probability } else { 0.0 }
            })
            .await;
        }
        Fault::StoreStall => {
            let end_time = executor.get_time() + duration;
            hold_fault(cluster, duration, |_| {
                let stall_end_time = &mut store_faults.lock().stall_end_time;
                *stall_end_time = end_time.max(*stall_end_time);
            })
            .await;
        }
        Fault::StoreOutage => {
            hold_fault(cluster, duration, |is_active| {
                adjust_count(&mut store_faults.lock().outage_count, is_active)
            })
            .await
        }
        Fault::ClockStep => {
            let offset =
                executor.choose_value([-90 * 86_400, -3_600, -20, 20, 3_600, 90 * 86_400]) * 1_000_000_000;
            hold_fault(cluster, duration, |is_active| {
                process.faults.lock().wall_offset = if is_active { offset } else { 0 }
            })
            .await;
        }
        Fault::DiskDamage => {
            let Some(disk) = executor.choose_item(&cluster.list_nodes(None)).map(|node| node.disk) else {
                return;
            };
            match executor.draw_index(0..3) {
                0 => (0..40).for_each(|_| disk.corrupt_files(executor.draw_index(0..1 << 30))),
                1 => disk.delete_all_files(),
                _ => {
                    hold_fault(cluster, duration, |is_active| disk.set_capacity(is_active.then_some(0))).await
                }
            }
        }
        Fault::Scaling if cluster.count_machines() < MAX_MACHINE_COUNT => {
            let machine = cluster.add_machine(process.role);
            executor.sleep(duration).await;
            let is_new = |candidate: &Arc<Process>| candidate.machine == machine;
            let leaving = if executor.draw_bool(0.5) {
                list_processes(cluster, None).into_iter().find(is_new)
            } else {
                Some(process)
            };
            if let Some(leaving) =
                leaving.filter(|leaving| list_processes(cluster, Some(leaving.role)).len() > 1)
            {
                cluster.drain_node(&leaving).await;
            }
        }
        Fault::Scaling => {}
    }
}
