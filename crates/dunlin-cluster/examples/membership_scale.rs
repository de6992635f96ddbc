//! Measures the coordinator under thousands of members: joins, the steady state, an election and scale-in.
//!
//! Every member is a real `Membership` with its own loopback socket and its own copy of the state, on a store
//! with cloud latency. They share one process, so 5,000 need about 6 GB and 16,000 file descriptors.
//! `cargo run --release -p dunlin-cluster --example membership_scale -- 5000`
#![allow(clippy::disallowed_methods)]

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use dunlin_cluster::*;
use dunlin_core::{Environment, NodeId};
use dunlin_store::{LatencyProfile, MemoryBackend, Store};
use futures::future::{join_all, try_join_all};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};

const PHASE_TIMEOUT: Duration = Duration::from_secs(20);
const MEMBER_THREAD_COUNT: usize = 8;

struct Node {
    membership: Membership,
    coordinator: Option<Coordinator>,
    _server: RpcServer,
}

/// Returns once the node is listed as ready, with the time that this took.
async fn start_node(backend: MemoryBackend, role: Role) -> Result<(Node, Duration)> {
    let start = Instant::now();
    let environment = Environment::create_production();
    let store = Store::new(
        environment.clone(),
        Arc::new(backend.with_latency(environment.clone(), LatencyProfile::CLOUD)),
    );
    let node_id = NodeId(environment.generate_random_u64());
    let rpc_config = RpcConfig { node_id: Some(node_id), ..RpcConfig::new("127.0.0.1:0".into()) };
    let server = RpcServer::start(&environment, Arc::new(TcpTransport), rpc_config).await?;
    let config = MembershipConfig {
        node_id,
        role,
        zone: Default::default(),
        http_address: server.get_address().to_string(),
        lineage: dunlin_cluster::Lineage::default(),
    };
    let membership = Membership::start(&environment, store.clone(), &server, config);
    let coordinator = (role == Role::Coordinator)
        .then(|| Coordinator::start(&environment, store, &server, membership.clone(), Default::default()));
    membership.set_status(MemberStatus::Ready);
    membership.wait_until(|state| state.get_member(node_id).is_some()).await;
    Ok((Node { membership, coordinator, _server: server }, start.elapsed()))
}

async fn start_nodes(backend: &MemoryBackend, role: Role, count: usize) -> Result<Vec<Node>> {
    let results = try_join_all((0..count).map(|_| tokio::spawn(start_node(backend.clone(), role)))).await?;
    let (nodes, mut durations): (Vec<_>, Vec<_>) = results.into_iter().collect::<Result<_>>()?;
    durations.sort();
    let [p50, p99, maximum] = [count / 2, count * 99 / 100, count - 1].map(|index| durations[index]);
    println!(
        "{count} of role {role:?} were ready after: p50 {p50:.2?}, p99 {p99:.2?}, maximum {maximum:.2?}"
    );
    Ok(nodes)
}

/// Runs `phase`, and reports its duration, the coordinators' CPU time and the changes that `observer` saw.
async fn measure_phase<T>(
    name: &str,
    coordinators: &Runtime,
    observer: &Node,
    phase: impl Future<Output = T>,
) -> Result<T> {
    let read_cpu_time = async || {
        anyhow::Ok(Duration::try_from(
            coordinators.spawn(async { clock_gettime(ClockId::ThreadCPUTime) }).await?,
        )?)
    };
    let (start, start_cpu_time, start_state) =
        (Instant::now(), read_cpu_time().await?, observer.membership.get_state());
    let output = tokio::time::timeout(PHASE_TIMEOUT, phase).await.with_context(|| name.to_owned())?;
    let (cpu_time, state) = (read_cpu_time().await? - start_cpu_time, observer.membership.get_state());
    let is_changed = |member: &&Arc<Member>| {
        state.get_member(member.id).is_none_or(|new| new.join_number != member.join_number)
    };
    println!(
        "{name}: {:.2?}, coordinator CPU {cpu_time:.2?} ({:.0}% of a core), {} updates, {} members, {} removed or rejoined",
        start.elapsed(),
        100.0 * cpu_time.div_duration_f64(start.elapsed()),
        state.version - start_state.version,
        state.members.len(),
        start_state.members.values().filter(is_changed).count(),
    );
    Ok(output)
}

async fn run_phases(coordinators: &Runtime, member_count: usize) -> Result<()> {
    let backend = MemoryBackend::new();
    let (leader, _) = coordinators.spawn(start_node(backend.clone(), Role::Coordinator)).await??;
    let (standby, _) = coordinators.spawn(start_node(backend.clone(), Role::Coordinator)).await??;
    let indexers = start_nodes(&backend, Role::Indexer, 60).await?;
    let mut searchers = start_nodes(&backend, Role::Searcher, 200).await?;
    let observer = &indexers[0];
    while searchers.len() < member_count {
        let joins = start_nodes(&backend, Role::Searcher, (member_count - searchers.len()).min(1_300));
        searchers.extend(measure_phase("joins", coordinators, observer, joins).await??);
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    measure_phase("steady state", coordinators, observer, tokio::time::sleep(Duration::from_secs(5))).await?;
    anyhow::ensure!(leader.coordinator.as_ref().is_some_and(Coordinator::is_leader));
    drop(leader);
    let standby_id = standby.membership.get_node_id();
    let election = join_all(
        searchers.iter().map(|node| node.membership.wait_until(|state| state.leader == Some(standby_id))),
    );
    measure_phase("leader killed, until all follow the standby", coordinators, observer, election).await?;
    measure_phase("after the election", coordinators, observer, tokio::time::sleep(Duration::from_secs(5)))
        .await?;
    let scale_in = async {
        join_all(searchers[200..].iter().map(|node| node.membership.leave())).await;
        observer.membership.wait_until(|state| state.list_members(Role::Searcher).count() <= 200).await
    };
    measure_phase("scale-in to 200", coordinators, observer, scale_in).await.map(drop)
}

fn main() -> Result<()> {
    let member_count = std::env::args().nth(1).map_or(Ok(1_500), |text| text.parse())?;
    let coordinators = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    Builder::new_multi_thread()
        .worker_threads(MEMBER_THREAD_COUNT)
        .enable_all()
        .build()?
        .block_on(run_phases(&coordinators, member_count))
}
