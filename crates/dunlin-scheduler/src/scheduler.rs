//! Admission and the order in which searches get a core.
//!
//! A search is admitted on arrival, and again once its size is known. It takes a [`Slot`] for each slice of CPU work, and
//! holds none while it waits for a view, a peer or the store. Free slots go to the tenant that has used the least CPU time,
//! and within a tenant to the earliest deadline, which recedes as a search uses CPU time. In an overload a search's
//! [`SearchPriority`] decides whether it is refused on arrival, and which overdue search runs first.
//!
//! Invariants: a lane has at least one slot per core; a waiter implies that none of them is free; dropping a
//! [`Ticket`], a [`Slot`] or a pending `acquire_slot` releases what it holds.

mod concurrency_limit;
mod store_waiters;
mod work_in_progress;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use dunlin_core::limits::MAX_SEARCH_DURATION;
use dunlin_core::{
    CpuPriority, Environment, HashMap, MonotonicTime, NodeId, RequestLimits, Result, format_error,
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use self::concurrency_limit::{ConcurrencyLimit, INITIAL_LIMIT_PER_CORE};
use self::store_waiters::StoreWaiters;
use self::work_in_progress::{MIN_LONG_COST, WorkClass, WorkInProgress};
use crate::phases::PHASE_COUNT;
use crate::{ByPriority, LeafCalls, LeafTimes, Phase, PriorityOrder, SearchPriority};

#[derive(Clone, Debug)]
pub struct SchedulerConfig {
    /// Searches and leaf requests in progress on one node, parked ones included.
    pub max_admitted_searches: usize,
    /// The expected CPU time per core of the short searches in progress, above which further ones are refused. Long
    /// searches get three times as much. A burst that lasts no longer than this is admitted whole.
    pub max_queue_delay: Duration,
}

impl Default for SchedulerConfig {
    fn default() -> Self {
        Self { max_admitted_searches: 16_384, max_queue_delay: Duration::from_secs(1) }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum SearchClass {
    Ordinary,
    Heavy,
}

impl SearchClass {
    pub fn get_cpu_priority(self) -> CpuPriority {
        match self {
            Self::Ordinary => CpuPriority::Foreground,
            Self::Heavy => CpuPriority::Background,
        }
    }
}

/// A search that has used 1 ms of CPU time runs after new searches that arrive up to 20 ms later.
const DEADLINE_FACTOR: u32 = 20;
/// A hedge starts after the searches that arrive up to this much later. In a queue it would only repeat their work.
const HEDGE_DEFERRAL: Duration = Duration::from_secs(1);
/// With more waiters than this per slot of a pool, a tenant's oldest search goes first, so that searches finish one after
/// another and not all late.
const MAX_SHARING_WAITERS_PER_SLOT: usize = 8;
/// Searches that have used more all count as having used `SCAN_USED_TIME`, so they run in order of arrival, after others.
const MAX_SHARING_USED_TIME: Duration = Duration::from_millis(250);
const SCAN_USED_TIME: Duration = Duration::from_secs(30);
/// Heavy searches that have used more run in order of arrival, so that few of them hold large results at once.
const MAX_HEAVY_USED_TIME: Duration = Duration::from_millis(50);
/// A job on a pool cannot be interrupted. Once every slot of its lane has been held this long, a tenant that holds none
/// gets an extra one, up to two per core in all, and the operating system divides the cores.
const LONG_JOB_DURATION: Duration = Duration::from_millis(20);
/// A search gives up its core after this long if another one is more urgent.
const SLICE_DURATION: Duration = Duration::from_millis(1);
/// Work runs on the I/O threads for this long before they poll their sockets again.
const YIELD_INTERVAL: Duration = Duration::from_micros(500);
/// Charged for a slice at least, so that tenants take turns on a clock that does not advance.
const MIN_SLICE_COST: Duration = Duration::from_micros(1);
/// The measured queue delay counts as 0 once no slot has been granted for this long.
const QUEUE_DELAY_LIFETIME: Duration = Duration::from_millis(200);
/// A queue that has not been shorter than `SHORT_QUEUE_DELAY` for this long is an overload, not a burst.
const STANDING_QUEUE_PERIOD: Duration = Duration::from_secs(4);
const SHORT_QUEUE_DELAY: Duration = Duration::from_millis(30);
/// Roots bound their calls, so the queue for the cores is empty at times even in an overload. They count as congested
/// for this long after it was not short.
const CONGESTION_PERIOD: Duration = Duration::from_millis(500);
/// Up to this many short searches of each tenant and priority are not refused for the work in progress.
const RESERVED_COUNT_PER_CORE: usize = 4;
/// A search that has waited longer than this is refused only if it is a scan.
const MAX_REFUSAL_AGE: Duration = Duration::from_millis(150);
/// The tenants' recent costs are halved after this many requests.
const RECENT_REQUEST_COUNT: usize = 2_048;
/// The CPU time that a search takes outside its slots, for its messages and its JSON.
pub const FIXED_COST: Duration = Duration::from_micros(200);
/// With fewer slots held and awaited, the cores are not what blocked searches lack.
const MIN_CONGESTED_SLOTS_PER_CORE: usize = 32;
/// A search passes through the runtime's queue at least this many times outside its slots.
const PASSES_PER_SEARCH: u32 = 4;
/// See [`Ticket::set_bounded`]. The bounds of many tenants can add up to a longer queue.
const MAX_BOUNDED_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// The queue for the cores is long if this many requests per core have each waited `MAX_BOUNDED_QUEUE_DELAY` for them.
const MIN_DELAYED_WAITERS_PER_CORE: usize = 2;
/// Of one search on its root, for all causes together.
const MAX_RESTART_COUNT: usize = 12;
const MAX_INLINE_SLOTS_PER_CORE: usize = 256;

/// With several cores, a granted slot waits in the queue of the thread that released it, or for another thread to wake. So
/// one slot per core would leave a third of them idle. See `journal/admission.md`.
fn count_min_inline_slots(core_count: usize) -> usize {
    if core_count > 1 { 2 * core_count } else { 1 }
}

/// Where work runs. The lanes have separate slots, so a long scan never holds up a short search.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Inline,
    Pool,
    /// Takes the place of both for a heavy search.
    Heavy,
}

/// The priority, the deadline and a unique number.
type WaiterKey = (SearchPriority, MonotonicTime, u64);

/// When a slot was granted, and the lane's `busy_time` then.
type Grant = (MonotonicTime, Duration);

struct Waiter {
    /// When it was enqueued or, if later, its deadline.
    due_time: MonotonicTime,
    arrival_time: MonotonicTime,
    /// When it was enqueued, and how long its ticket had waited for slots before.
    earlier_wait: (MonotonicTime, Duration),
    sender: oneshot::Sender<Grant>,
}

#[derive(Default)]
struct TenantQueue {
    virtual_time: Duration,
    waiters: BTreeMap<WaiterKey, Waiter>,
    order: PriorityOrder,
}

#[derive(Default)]
struct LaneState {
    is_inline: bool,
    slot_count: usize,
    taken_slot_count: usize,
    /// The tenant and the grant time of each taken slot, except in the inline lane.
    holders: Vec<(u64, MonotonicTime)>,
    /// The total time for which slots were held.
    busy_time: Duration,
    waiter_count: usize,
    /// The virtual time of the tenant that was served last. An idle tenant earns no credit below it.
    virtual_time: Duration,
    /// Only tenants with an admitted search.
    queues: HashMap<u64, TenantQueue>,
    /// The tenants that have waiters, by virtual time.
    backlog: BTreeSet<(Duration, u64)>,
    /// A moving average of how long after its due time a slot was granted, and when the last one was.
    queue_delay: (Duration, MonotonicTime),
    /// A moving average of the time of one pass through the runtime's queue.
    pass_time: Duration,
    /// When the two together were last short.
    short_queue_time: MonotonicTime,
}

#[derive(Default)]
struct State {
    lanes: [LaneState; 3],
    work: WorkInProgress,
    store_waiters: StoreWaiters,
    admitted_counts: HashMap<u64, ByPriority<usize>>,
    admitted_count: usize,
    priority_counts: ByPriority<usize>,
    admission_count: u64,
    next_waiter_number: u64,
    time_since_yield: Duration,
    limit: ConcurrencyLimit,
    congestion_end_time: MonotonicTime,
    /// The CPU time of the requests that lately ended on congested cores, by tenant and in total.
    recent_costs: HashMap<u64, Duration>,
    recent_cost: Duration,
    recent_count: usize,
}

impl State {
    /// Whether `tenant` has under half of the mean, either of the searches in progress or of the recent costs. The latter keeps
    /// a tenant small while its searches accumulate in a stall, up to an equal share of `max_count`.
    fn is_small_tenant(&self, tenant: u64, max_count: usize) -> bool {
        let admitted_count = self.admitted_counts.get(&tenant).map_or(0, ByPriority::sum_all);
        let recent_cost = self.recent_costs.get(&tenant).copied().unwrap_or_default() + FIXED_COST;
        2 * (admitted_count + 1) * self.admitted_counts.len() <= self.admitted_count
            || recent_cost * 2 * (self.recent_costs.len() as u32) < self.recent_cost
                && admitted_count * self.admitted_counts.len() < max_count
    }

    /// How long a search has lately waited for a slot, and in the runtime's queue.
    fn get_delays(&self, now: MonotonicTime) -> [Duration; 2] {
        let [inline, pool, _] = &self.lanes;
        let lanes = [inline, pool].into_iter().filter(|lane| now - lane.queue_delay.1 < QUEUE_DELAY_LIFETIME);
        [
            lanes.clone().map(|lane| lane.queue_delay.0).sum(),
            lanes.map(|lane| lane.pass_time * PASSES_PER_SEARCH).sum(),
        ]
    }

    fn get_total_delay(&self, now: MonotonicTime) -> Duration {
        self.get_delays(now).into_iter().sum()
    }

    /// Whether requests have waited long for cores. Unlike `get_total_delay` it counts scans, which are never due.
    fn has_long_queue(&self, core_count: usize, now: MonotonicTime) -> bool {
        let queues =
            self.lanes.iter().flat_map(|lane| lane.backlog.iter().map(|(_, tenant)| &lane.queues[tenant]));
        let waits = queues.flat_map(|queue| queue.waiters.values()).map(|waiter| waiter.earlier_wait);
        self.get_total_delay(now) >= MAX_BOUNDED_QUEUE_DELAY
            || (waits.filter(|(time, wait)| now - *time + *wait >= MAX_BOUNDED_QUEUE_DELAY))
                .nth(MIN_DELAYED_WAITERS_PER_CORE * core_count - 1)
                .is_some()
    }

    /// Records an arrival, and returns whether the cores are in a lasting overload.
    fn detect_overload(&mut self, core_count: usize, now: MonotonicTime) -> bool {
        let is_queue_short = self.get_total_delay(now) < SHORT_QUEUE_DELAY;
        self.limit.overload.record_capacity(is_queue_short, now);
        if !is_queue_short {
            self.congestion_end_time = now + CONGESTION_PERIOD;
        }
        let usage = self.admitted_count as f64 / (INITIAL_LIMIT_PER_CORE * core_count) as f64;
        self.limit.record_delay(self.get_delays(now), usage, now);
        let is_congested = now < self.congestion_end_time;
        let has_excess = self.limit.detect_lasting_excess(usage, is_congested, now);
        let (lane, overload) = (&self.lanes[Lane::Inline as usize], &mut self.limit.overload);
        overload.record_arrival(self.admitted_count, is_congested, now)
            || has_excess
            || overload.is_overloaded(now)
            || lane.queue_delay.1 - lane.short_queue_time > STANDING_QUEUE_PERIOD
    }

    /// Refuses a request of `tenant` if the node has `limit` in progress, unless the tenant is small.
    fn check_request_count(
        &mut self,
        tenant: u64,
        limit: usize,
        core_count: usize,
        now: MonotonicTime,
    ) -> Result<()> {
        if self.admitted_count < limit || self.is_small_tenant(tenant, INITIAL_LIMIT_PER_CORE * core_count) {
            return Ok(());
        }
        self.limit.overload.record_refusal(now);
        Err(format_error!(
            Overloaded,
            "the overloaded searcher has {} searches in progress, {} of them for this tenant (the limit for this one is {limit})",
            self.admitted_count,
            self.admitted_counts.get(&tenant).map_or(0, ByPriority::sum_all)
        ))
    }

    fn add_recent_cost(&mut self, tenant: u64, cost: Duration) {
        *self.recent_costs.entry(tenant).or_default() += cost;
        self.recent_cost += cost;
        self.recent_count = (self.recent_count + 1) % RECENT_REQUEST_COUNT;
        if self.recent_count == 0 {
            self.recent_costs.values_mut().for_each(|cost| *cost /= 2);
            self.recent_costs.retain(|_, cost| *cost >= FIXED_COST);
            self.recent_cost = self.recent_costs.values().sum();
        }
    }
}

pub struct Scheduler {
    environment: Environment,
    max_admitted_count: usize,
    state: Mutex<State>,
    /// The tickets that wait for a view, for bytes or for a peer.
    blocked_count: AtomicUsize,
}

/// One admitted search or leaf request.
pub struct Ticket {
    scheduler: Arc<Scheduler>,
    tenant: u64,
    pub priority: SearchPriority,
    /// See `RESERVED_COUNT_PER_CORE`.
    is_reserved: bool,
    is_leaf: bool,
    is_hedge: bool,
    is_heavy: AtomicBool,
    is_bounded: AtomicBool,
    defers_store_reads: AtomicBool,
    refuses_loads: AtomicBool,
    /// Set by `admit_work`.
    work_class: OnceLock<WorkClass>,
    /// Shared by identical searches and their leaf requests. Different searches rarely have the same.
    pub search_id: u64,
    is_store_waiter: AtomicBool,
    is_finished: AtomicBool,
    restart_count: AtomicUsize,
    blocked_phase_count: AtomicUsize,
    max_leaf_cpu_nanos: AtomicU64,
    /// Of the slots that it holds outside the inline lane, which may last seconds.
    slot_start_times: Mutex<Vec<MonotonicTime>>,
    pub arrival_time: MonotonicTime,
    /// Dropping the ticket cancels them, which stops its jobs on the CPU pool.
    pub limits: Arc<RequestLimits>,
    /// For a search that allows partial results: a bit for each data prefix of the store that it no longer waits for.
    pub failed_prefixes: Option<AtomicU64>,
    /// Nanoseconds by `Phase`.
    phase_times: [AtomicU64; PHASE_COUNT],
    leaf_calls: Mutex<LeafCalls>,
}

/// The right to use one core. The time for which it is held is charged to its ticket.
pub struct Slot<'a> {
    ticket: &'a Ticket,
    lane: Lane,
    start_time: MonotonicTime,
}

pub struct QueueState {
    pub admitted_count: usize,
    /// Cumulative.
    pub admission_count: u64,
    pub waiter_count: usize,
}

impl TenantQueue {
    /// Returns the next waiter, and the due time of the one that would be next without priorities.
    fn take_next_waiter(
        &mut self,
        max_sharing_count: usize,
        now: MonotonicTime,
    ) -> Option<(Waiter, MonotonicTime)> {
        let is_sharing = self.waiters.len() <= max_sharing_count;
        let heads = SearchPriority::ALL.map(|priority| {
            let waiters = self.waiters.range((priority, MonotonicTime::default(), 0)..);
            let mut waiters = waiters.take_while(|(key, _)| key.0 == priority);
            match is_sharing {
                true => waiters.next().map(|(key, _)| (key.1, key.2, *key)),
                false => waiters.map(|(key, waiter)| (waiter.arrival_time, key.2, *key)).min(),
            }
        });
        let (first_time, _, first_key) = heads.into_iter().flatten().min()?;
        let due_time = self.waiters.get(&first_key)?.due_time;
        let urgent_key = (heads.into_iter().flatten().map(|head| head.2).find(|key| key.1 <= now))
            .filter(|_| self.order.is_prioritized(now - first_time));
        Some((self.waiters.remove(&urgent_key.unwrap_or(first_key))?, due_time))
    }
}

impl LaneState {
    /// Runs `update` on the queue of `tenant` and keeps `backlog` consistent.
    fn update_queue<T>(&mut self, tenant: u64, update: impl FnOnce(&mut TenantQueue) -> T) -> T {
        let queue = self.queues.entry(tenant).or_default();
        if queue.waiters.is_empty() {
            queue.virtual_time = queue.virtual_time.max(self.virtual_time);
        } else {
            self.backlog.remove(&(queue.virtual_time, tenant));
        }
        self.waiter_count -= queue.waiters.len();
        let output = update(queue);
        self.waiter_count += queue.waiters.len();
        if !queue.waiters.is_empty() {
            self.backlog.insert((queue.virtual_time, tenant));
        }
        output
    }

    fn record_delay(&mut self, delay: Duration, now: MonotonicTime) {
        if self.queue_delay.0 + self.pass_time * PASSES_PER_SEARCH < SHORT_QUEUE_DELAY
            || now - self.queue_delay.1 >= STANDING_QUEUE_PERIOD
        {
            self.short_queue_time = now;
        }
        self.queue_delay = (self.queue_delay.0 - self.queue_delay.0 / 8 + delay / 8, now);
    }

    /// Hands a slot that `tenant` held to the next waiter.
    fn release_slot(&mut self, tenant: u64, cost: Duration, now: MonotonicTime) {
        let charged_time = self.update_queue(tenant, |queue| {
            queue.virtual_time += cost;
            queue.virtual_time
        });
        self.busy_time += cost;
        self.taken_slot_count -= 1;
        self.holders.extract_if(.., |(holder, _)| *holder == tenant).next();
        if self.backlog.is_empty() {
            // Time that nobody else wanted is not held against the tenant.
            self.virtual_time = self.virtual_time.max(charged_time);
            self.record_delay(Duration::ZERO, now);
        } else {
            // Otherwise a series of idle tenants, which all start at this time, would starve those that were charged once.
            self.virtual_time += cost / (self.backlog.len() as u32 + 1);
        }
        self.grant_slots(now);
    }

    fn take_slot(&mut self, tenant: u64, now: MonotonicTime) {
        self.taken_slot_count += 1;
        self.holders.extend((!self.is_inline).then_some((tenant, now)));
    }

    fn has_extra_slot(&self, now: MonotonicTime) -> bool {
        let long_jobs = self.holders.iter().filter(|(_, grant_time)| now - *grant_time >= LONG_JOB_DURATION);
        self.taken_slot_count < 2 * self.slot_count && long_jobs.count() >= self.slot_count
    }

    fn has_holder(&self, tenant: u64) -> bool {
        self.holders.iter().any(|(holder, _)| *holder == tenant)
    }

    fn select_next_tenant(&self, now: MonotonicTime) -> Option<(Duration, u64)> {
        match self.taken_slot_count < self.slot_count {
            true => self.backlog.first().copied(),
            false if self.has_extra_slot(now) => {
                self.backlog.iter().copied().find(|(_, tenant)| !self.has_holder(*tenant))
            }
            false => None,
        }
    }

    fn grant_slots(&mut self, now: MonotonicTime) {
        let max_sharing_count =
            if self.is_inline { usize::MAX } else { self.slot_count * MAX_SHARING_WAITERS_PER_SLOT };
        while let Some((virtual_time, tenant)) = self.select_next_tenant(now)
            && let Some((waiter, due_time)) =
                self.update_queue(tenant, |queue| queue.take_next_waiter(max_sharing_count, now))
        {
            self.virtual_time = self.virtual_time.max(virtual_time);
            self.take_slot(tenant, now);
            self.record_delay(now - due_time, now);
            let _ = waiter.sender.send((now, self.busy_time));
        }
    }

    /// A granted slot is unused until its task has passed through the runtime's queue. If other tasks make
    /// that slow, one slot per core would serve one search per pass, so slots are added until searches get
    /// about half of the time.
    fn adapt_slot_count(&mut self, (grant_time, busy_time): Grant, now: MonotonicTime, core_count: usize) {
        let search_time = (self.busy_time - busy_time) / core_count as u32;
        self.slot_count = match now - grant_time > search_time * 2 + SLICE_DURATION {
            true => (self.slot_count + 1).min(core_count * MAX_INLINE_SLOTS_PER_CORE),
            false => (self.slot_count - 1).max(count_min_inline_slots(core_count)),
        };
        self.grant_slots(now);
    }
}

impl Scheduler {
    pub fn new(environment: Environment, config: &SchedulerConfig) -> Arc<Self> {
        let work = WorkInProgress::new(config.max_queue_delay, environment.get_core_count());
        let mut state = State { work, ..State::default() };
        state.lanes.iter_mut().for_each(|lane| lane.slot_count = environment.get_core_count());
        let inline_lane = &mut state.lanes[Lane::Inline as usize];
        (inline_lane.is_inline, inline_lane.slot_count) =
            (true, count_min_inline_slots(environment.get_core_count()));
        Arc::new(Self {
            environment,
            max_admitted_count: config.max_admitted_searches,
            state: Mutex::new(state),
            blocked_count: AtomicUsize::new(0),
        })
    }

    /// Admits a search of `tenant`, or refuses it with `Overloaded` before it has cost anything.
    pub fn admit_search(self: &Arc<Self>, tenant: u64, priority: SearchPriority) -> Result<Ticket> {
        self.admit_request(tenant, priority, false)
    }

    /// Admits part of a search that a root has admitted. Refusing it would waste the other parts.
    pub fn admit_leaf_request(self: &Arc<Self>, tenant: u64, priority: SearchPriority) -> Result<Ticket> {
        self.admit_request(tenant, priority, true)
    }

    /// Whether most searches wait for something other than a core, as on a node with an empty cache.
    fn is_mostly_blocked(&self, state: &State) -> bool {
        let slot_count: usize =
            state.lanes.iter().map(|lane| lane.taken_slot_count + lane.waiter_count).sum();
        self.blocked_count.load(Ordering::Relaxed) * 2 > state.admitted_count
            && slot_count < MIN_CONGESTED_SLOTS_PER_CORE * self.environment.get_core_count()
    }

    fn admit_request(
        self: &Arc<Self>,
        tenant: u64,
        priority: SearchPriority,
        is_leaf: bool,
    ) -> Result<Ticket> {
        let now = self.environment.get_monotonic_time();
        let mut state = self.state.lock();
        let counts = state.admitted_counts.get(&tenant).copied().unwrap_or_default();
        let core_count = self.environment.get_core_count();
        let is_reserved = counts[priority] < RESERVED_COUNT_PER_CORE * core_count;
        if !is_leaf {
            if state.detect_overload(core_count, now) {
                let mut limit = state.limit.compute_limit(core_count, priority, counts);
                // Loads keep the cores busy too, and end by themselves. So fewer searches that wait for them start no overload.
                if self.is_mostly_blocked(&state) && !state.limit.overload.is_overloaded(now) {
                    limit = limit.max(INITIAL_LIMIT_PER_CORE * core_count);
                }
                state.check_request_count(tenant, limit, core_count, now)?;
            }
            if !is_reserved
                && !self.is_mostly_blocked(&state)
                && state.lanes[Lane::Inline as usize].waiter_count > 0
            {
                state.work.check_capacity((tenant, priority), Duration::ZERO, false, now)?;
            }
        }
        let (tenant_count, max_count) = (counts.sum_all(), self.max_admitted_count);
        // One tenant gets at most half of what the others leave, so a new tenant always finds room.
        if state.admitted_count + tenant_count >= max_count {
            return Err(format_error!(
                Overloaded,
                "the searcher has {} searches in progress, {tenant_count} of them for this tenant \
                 (the limit is {max_count})",
                state.admitted_count
            ));
        }
        state.admitted_count += 1;
        state.admission_count += 1;
        state.priority_counts[priority] += 1;
        state.admitted_counts.entry(tenant).or_default()[priority] += 1;
        Ok(Ticket {
            scheduler: self.clone(),
            tenant,
            priority,
            is_reserved,
            is_leaf,
            is_hedge: false,
            blocked_phase_count: AtomicUsize::new(0),
            max_leaf_cpu_nanos: AtomicU64::new(0),
            slot_start_times: Mutex::default(),
            is_heavy: AtomicBool::new(false),
            is_bounded: AtomicBool::new(false),
            defers_store_reads: AtomicBool::new(false),
            refuses_loads: AtomicBool::new(false),
            work_class: OnceLock::new(),
            search_id: now.0.as_nanos() as u64 ^ state.admission_count.reverse_bits(),
            is_store_waiter: AtomicBool::new(false),
            is_finished: AtomicBool::new(false),
            restart_count: AtomicUsize::new(0),
            limits: Arc::new(RequestLimits::new(&self.environment, tenant, now + MAX_SEARCH_DURATION)),
            arrival_time: now,
            failed_prefixes: None,
            phase_times: Default::default(),
            leaf_calls: Mutex::default(),
        })
    }

    /// How long short searches have recently waited for a core. A long scan is not due when it is enqueued.
    pub fn get_queue_delay(&self) -> Duration {
        let (now, state) = (self.environment.get_monotonic_time(), self.state.lock());
        let delays = state.lanes.iter().map(|lane| lane.queue_delay);
        delays
            .filter(|(_, update_time)| now - *update_time < QUEUE_DELAY_LIFETIME)
            .map(|(delay, _)| delay)
            .sum()
    }

    /// Whether searches have lately waited for a core.
    pub fn is_congested(&self) -> bool {
        self.environment.get_monotonic_time() < self.state.lock().congestion_end_time
    }

    pub fn get_queue_state(&self) -> QueueState {
        let state = self.state.lock();
        QueueState {
            admitted_count: state.admitted_count,
            admission_count: state.admission_count,
            waiter_count: state.lanes.iter().map(|lane| lane.waiter_count).sum(),
        }
    }
}

/// Counts its ticket in `Scheduler::blocked_count`, once for all of its concurrent phases.
struct BlockedPhase<'a>(&'a Ticket);

impl<'a> BlockedPhase<'a> {
    fn start(ticket: &'a Ticket) -> Self {
        if ticket.blocked_phase_count.fetch_add(1, Ordering::Relaxed) == 0 {
            ticket.scheduler.blocked_count.fetch_add(1, Ordering::Relaxed);
        }
        Self(ticket)
    }
}

impl Drop for BlockedPhase<'_> {
    fn drop(&mut self) {
        if self.0.blocked_phase_count.fetch_sub(1, Ordering::Relaxed) == 1 {
            self.0.scheduler.blocked_count.fetch_sub(1, Ordering::Relaxed);
        }
    }
}

/// Records a phase that started at this time, also if it is cancelled.
struct PhaseTimer<'a>(&'a Ticket, Phase, MonotonicTime);

impl Drop for PhaseTimer<'_> {
    fn drop(&mut self) {
        self.0.add_phase_time(self.1, self.0.scheduler.environment.get_monotonic_time() - self.2);
    }
}

/// Leaves the queue, or passes on a slot that was granted but never received.
struct PendingSlot<'a> {
    ticket: &'a Ticket,
    lane: Lane,
    key: WaiterKey,
}

impl Drop for PendingSlot<'_> {
    fn drop(&mut self) {
        let Ticket { scheduler, tenant, .. } = self.ticket;
        let lane = &mut scheduler.state.lock().lanes[self.lane as usize];
        if lane.update_queue(*tenant, |queue| queue.waiters.remove(&self.key)).is_none() {
            lane.release_slot(*tenant, Duration::ZERO, scheduler.environment.get_monotonic_time());
        }
    }
}

impl Ticket {
    /// `timeout` counts from the admission.
    pub fn with_timeout(mut self, timeout: Option<Duration>) -> Self {
        if let Some(timeout) = timeout
            && let Some(limits) = Arc::get_mut(&mut self.limits)
        {
            limits.set_deadline(self.arrival_time + timeout.min(MAX_SEARCH_DURATION));
        }
        self
    }

    /// `is_hedge` says that another searcher may be running the same search.
    pub fn with_hedge(mut self, is_hedge: bool) -> Self {
        self.is_hedge = is_hedge;
        self
    }

    pub fn with_search_id(mut self, search_id: u64) -> Self {
        self.search_id = search_id;
        self
    }

    pub fn with_failed_prefixes(mut self, failed_prefixes: Option<u64>) -> Self {
        self.failed_prefixes = failed_prefixes.map(AtomicU64::new);
        self
    }

    pub fn get_failed_prefixes(&self) -> Option<u64> {
        self.failed_prefixes.as_ref().map(|prefixes| prefixes.load(Ordering::Relaxed))
    }

    pub fn with_source_limit(mut self, max_source_bytes: Option<usize>) -> Self {
        if let Some(limits) = Arc::get_mut(&mut self.limits) {
            limits.max_source_bytes = max_source_bytes;
        }
        self
    }

    /// Refuses the search if too much work like it is in progress. Only a ticket's first call has any effect.
    pub fn admit_work(&self, estimate: Duration) -> Result<()> {
        if self.work_class.get().is_none() {
            let estimate_magnitude = estimate.as_micros().max(1).ilog2();
            let class = WorkClass {
                tenant: self.tenant,
                priority: self.priority,
                estimate_magnitude,
                is_leaf: self.is_leaf,
            };
            let (now, mut state) =
                (self.scheduler.environment.get_monotonic_time(), self.scheduler.state.lock());
            let core_count = self.scheduler.environment.get_core_count();
            // Roots are refused first, but a node may get only leaf requests.
            if self.is_leaf
                && !self.is_bounded()
                && state.detect_overload(core_count, now)
                && now < state.congestion_end_time
            {
                let tenant_count = state.admitted_counts.get(&self.tenant).map_or(0, ByPriority::sum_all);
                let limit = (2 * INITIAL_LIMIT_PER_CORE * core_count).saturating_sub(tenant_count);
                state
                    .check_request_count(self.tenant, limit, core_count, now)
                    .map_err(|error| error.add_context("a leaf request was refused"))?;
            }
            let has_long_queue = state.work.has_overflow() && state.has_long_queue(core_count, now);
            let min_refused_cost = match state.lanes[Lane::Inline as usize].waiter_count {
                _ if self.is_bounded() && !has_long_queue => Duration::MAX,
                _ if !self.is_leaf && now - self.arrival_time > MAX_REFUSAL_AGE => MAX_SHARING_USED_TIME,
                _ if self.scheduler.is_mostly_blocked(&state) && !has_long_queue => MAX_SHARING_USED_TIME,
                0 => MIN_LONG_COST,
                _ if self.is_reserved => MIN_LONG_COST,
                _ => Duration::ZERO,
            };
            state.work.add_search(class, estimate, min_refused_cost, now)?;
            let _ = self.work_class.set(class);
        }
        Ok(())
    }

    /// Call it before the search repeats its work. An overloaded node allows that once.
    pub fn admit_restart(&self) -> Result<()> {
        let now = self.scheduler.environment.get_monotonic_time();
        match self.restart_count.fetch_add(1, Ordering::Relaxed) {
            MAX_RESTART_COUNT.. => {
                Err(format_error!(Unavailable, "the search is incomplete after {MAX_RESTART_COUNT} restarts"))
            }
            1.. if self.scheduler.state.lock().limit.overload.is_overloaded(now) => {
                Err(format_error!(Overloaded, "the overloaded searcher does not restart a search twice"))
            }
            _ => Ok(()),
        }
    }

    /// Refuses the search if too many others wait for a saturated store. After a success, later calls succeed too.
    pub fn admit_store_wait(&self, max_count: usize) -> Result<()> {
        let mut state = self.scheduler.state.lock();
        if !self.is_store_waiter() {
            state.store_waiters.add_ticket(self.tenant, self.search_id, max_count)?;
            self.is_store_waiter.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Whether [`Self::admit_store_wait`] has succeeded.
    pub fn is_store_waiter(&self) -> bool {
        self.is_store_waiter.load(Ordering::Relaxed)
    }

    /// Its CPU time then counts as the cost of searches like it.
    pub fn mark_finished(&self) {
        self.is_finished.store(true, Ordering::Relaxed);
    }

    /// The time in slots that are still held, which [`Self::get_used_time`] lacks.
    pub fn get_held_slot_time(&self) -> Duration {
        let now = self.scheduler.environment.get_monotonic_time();
        self.slot_start_times.lock().iter().map(|start_time| now - *start_time).sum()
    }

    /// Includes the leaves that have finished.
    pub fn get_total_cpu_time(&self) -> Duration {
        self.get_used_time() + self.get_phase_time(Phase::LeafCpu)
    }

    /// Says that the search's root bounds the cost of its searches in progress. [`Self::admit_work`] then refuses it only
    /// behind a long queue, since it knows less of its cost, and a refusal wastes the work of all other leaves.
    pub fn set_bounded(&self, is_bounded: bool) {
        self.is_bounded.store(is_bounded, Ordering::Relaxed);
    }

    pub fn is_bounded(&self) -> bool {
        self.is_bounded.load(Ordering::Relaxed)
    }

    /// Says that the search covers so many segments that its reads of the store should wait behind those of other searches.
    pub fn set_deferred_store_reads(&self, is_deferred: bool) {
        self.defers_store_reads.store(is_deferred, Ordering::Relaxed);
    }

    pub fn defers_store_reads(&self) -> bool {
        self.defers_store_reads.load(Ordering::Relaxed)
    }

    /// Says that the search exceeds its [`crate::TimeoutLimit`], and is refused if it lacks committed bytes.
    pub fn set_refused_loads(&self, is_refused: bool) {
        self.refuses_loads.store(is_refused, Ordering::Relaxed);
    }

    pub fn refuses_loads(&self) -> bool {
        self.refuses_loads.load(Ordering::Relaxed)
    }

    pub fn set_class(&self, class: SearchClass) {
        self.is_heavy.store(class == SearchClass::Heavy, Ordering::Relaxed);
    }

    pub fn get_class(&self) -> SearchClass {
        if self.is_heavy.load(Ordering::Relaxed) { SearchClass::Heavy } else { SearchClass::Ordinary }
    }

    pub fn get_tenant(&self) -> u64 {
        self.tenant
    }

    /// The time for which this ticket has held slots.
    pub fn get_used_time(&self) -> Duration {
        self.get_phase_time(Phase::Cpu)
    }

    pub fn get_phase_time(&self, phase: Phase) -> Duration {
        Duration::from_nanos(self.phase_times[phase as usize].load(Ordering::Relaxed))
    }

    pub fn add_leaf_cpu_time(&self, cpu_time: Duration) {
        if !cpu_time.is_zero() {
            self.add_phase_time(Phase::LeafCpu, cpu_time);
            self.max_leaf_cpu_nanos.fetch_max(cpu_time.as_nanos() as u64, Ordering::Relaxed);
        }
    }

    pub fn record_leaf_call(&self, node: Option<NodeId>, times: LeafTimes) {
        let calls = &mut *self.leaf_calls.lock();
        calls.count += 1;
        if times.get_total_time() >= calls.slowest_times.get_total_time() {
            (calls.slowest_node, calls.slowest_times) = (node, times);
        }
    }

    pub fn get_leaf_calls(&self) -> LeafCalls {
        *self.leaf_calls.lock()
    }

    /// The time since `start_time`, without the waits for views here and on the slowest leaf.
    pub fn measure_duration_without_views(&self, start_time: MonotonicTime) -> Duration {
        let view_time = self.get_phase_time(Phase::View)
            + self.get_leaf_calls().slowest_times.get_phase_time(Phase::View);
        (self.scheduler.environment.get_monotonic_time() - start_time).saturating_sub(view_time)
    }

    /// What a leaf reports to its caller.
    pub fn create_leaf_times(&self) -> LeafTimes {
        let total_time = self.scheduler.environment.get_monotonic_time() - self.arrival_time;
        let own_times =
            self.phase_times.each_ref().map(|nanos| Duration::from_nanos(nanos.load(Ordering::Relaxed)));
        self.get_leaf_calls().slowest_times.add_caller_times(total_time, own_times)
    }

    pub fn add_phase_time(&self, phase: Phase, duration: Duration) {
        self.phase_times[phase as usize].fetch_add(duration.as_nanos() as u64, Ordering::Relaxed);
    }

    /// The phase starts at once. An `async fn` would store `future` twice.
    pub fn measure_phase<F: Future>(&self, phase: Phase, future: F) -> impl Future<Output = F::Output> {
        let timer = PhaseTimer(self, phase, self.scheduler.environment.get_monotonic_time());
        let guard = (!matches!(phase, Phase::Queue)).then(|| BlockedPhase::start(self));
        futures::FutureExt::inspect(future, move |_| drop((guard, timer)))
    }

    pub async fn run_pool_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let (environment, scheduler) = (&self.scheduler.environment, self.scheduler.clone());
        let (priority, submit_time) = (self.get_class().get_cpu_priority(), environment.get_monotonic_time());
        let timed_job = move || (scheduler.environment.get_monotonic_time(), job());
        let (start_time, output) = environment.run_tenant_job(priority, self.tenant, timed_job).await?;
        self.add_phase_time(Phase::PoolQueue, start_time - submit_time);
        Ok(output)
    }

    /// Whether fewer slots than cores are taken. An ordinary search ignores the heavy lane, whose threads it preempts.
    pub fn has_idle_core(&self) -> bool {
        let [inline_count, pool_count, heavy_count] =
            self.scheduler.state.lock().lanes.each_ref().map(|lane| lane.taken_slot_count);
        let heavy_count = if self.get_class() == SearchClass::Heavy { heavy_count } else { 0 };
        inline_count + pool_count + heavy_count < self.scheduler.environment.get_core_count()
    }

    pub async fn acquire_slot(&self, lane: Lane) -> Slot<'_> {
        self.replace_slot(lane, None).await
    }

    /// Joins the queue before it gives up `previous`, so that only a more urgent search gets ahead.
    async fn replace_slot(&self, lane: Lane, previous: Option<Slot<'_>>) -> Slot<'_> {
        let environment = &self.scheduler.environment;
        let used_time =
            self.get_used_time() + previous.as_ref().map_or(Duration::ZERO, Slot::get_elapsed_time);
        let (lane, used_time) = match self.get_class() {
            SearchClass::Ordinary if used_time > MAX_SHARING_USED_TIME => (lane, SCAN_USED_TIME),
            SearchClass::Ordinary => (lane, used_time),
            SearchClass::Heavy => (Lane::Heavy, used_time.min(MAX_HEAVY_USED_TIME)),
        };
        let queued = self.take_slot_or_enqueue(lane, used_time);
        drop(previous);
        if let Some((pending, mut receiver)) = queued {
            let receive_grant = async {
                if lane != Lane::Inline {
                    match environment.run_with_timeout(LONG_JOB_DURATION, &mut receiver).await {
                        Some(grant) => return grant,
                        None => self.scheduler.state.lock().lanes[lane as usize]
                            .grant_slots(environment.get_monotonic_time()),
                    }
                }
                receiver.await
            };
            let grant = self.measure_phase(Phase::Queue, receive_grant).await;
            std::mem::forget(pending);
            if let (Lane::Inline, Ok(grant)) = (lane, grant) {
                let (now, core_count) = (environment.get_monotonic_time(), environment.get_core_count());
                self.scheduler.state.lock().lanes[lane as usize].adapt_slot_count(grant, now, core_count);
            }
        }
        let mut slot = Slot { ticket: self, lane, start_time: environment.get_monotonic_time() };
        if lane != Lane::Inline {
            self.slot_start_times.lock().push(slot.start_time);
        }
        let must_yield = lane == Lane::Inline && {
            let time_since_yield = &mut self.scheduler.state.lock().time_since_yield;
            *time_since_yield >= YIELD_INTERVAL && !std::mem::take(time_since_yield).is_zero()
        };
        if must_yield {
            // The slot stays taken, so that the searches which arrive meanwhile queue and are ordered.
            self.measure_phase(Phase::Queue, tokio::task::yield_now()).await;
            let yield_time = std::mem::replace(&mut slot.start_time, environment.get_monotonic_time());
            let pass_time = &mut self.scheduler.state.lock().lanes[lane as usize].pass_time;
            *pass_time = *pass_time - *pass_time / 8 + (slot.start_time - yield_time) / 8;
        }
        slot
    }

    fn take_slot_or_enqueue(
        &self,
        lane: Lane,
        used_time: Duration,
    ) -> Option<(PendingSlot<'_>, oneshot::Receiver<Grant>)> {
        let state = &mut *self.scheduler.state.lock();
        let now = self.scheduler.environment.get_monotonic_time();
        let lane_state = &mut state.lanes[lane as usize];
        if lane_state.taken_slot_count < lane_state.slot_count
            || lane_state.has_extra_slot(now) && !lane_state.has_holder(self.tenant)
        {
            lane_state.take_slot(self.tenant, now);
            return None;
        }
        state.next_waiter_number += 1;
        let is_deferred = self.is_hedge && used_time.is_zero();
        let deadline =
            self.arrival_time + if is_deferred { HEDGE_DEFERRAL } else { used_time * DEADLINE_FACTOR };
        let key = (self.priority, deadline, state.next_waiter_number);
        let (sender, receiver) = oneshot::channel();
        let earlier_wait = (now, self.get_phase_time(Phase::Queue));
        let waiter =
            Waiter { due_time: now.max(deadline), arrival_time: self.arrival_time, earlier_wait, sender };
        lane_state.update_queue(self.tenant, |queue| queue.waiters.insert(key, waiter));
        Some((PendingSlot { ticket: self, lane, key }, receiver))
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.limits.cancel_request();
        let (now, state) =
            (self.scheduler.environment.get_monotonic_time(), &mut *self.scheduler.state.lock());
        if now < state.congestion_end_time {
            state.add_recent_cost(self.tenant, self.get_used_time() + FIXED_COST);
        }
        if let Some(&class) = self.work_class.get() {
            // Leaves run in parallel.
            let leaf_time = Duration::from_nanos(self.max_leaf_cpu_nanos.load(Ordering::Relaxed));
            let cost = self.is_finished.load(Ordering::Relaxed).then(|| self.get_used_time() + leaf_time);
            state.work.remove_search(class, cost, now);
        }
        if self.is_store_waiter() {
            state.store_waiters.remove_ticket(self.tenant, self.search_id);
        }
        state.admitted_count -= 1;
        state.priority_counts[self.priority] -= 1;
        match state.admitted_counts.get_mut(&self.tenant) {
            Some(counts) if counts.sum_all() > 1 => counts[self.priority] -= 1,
            _ => {
                state.admitted_counts.remove(&self.tenant);
                state.lanes.iter_mut().for_each(|lane| drop(lane.queues.remove(&self.tenant)));
            }
        }
    }
}

/// Keeps an inline slot across consecutive steps of a search. Release it before waiting for anything else.
pub struct InlineSlot<'a> {
    pub ticket: &'a Ticket,
    slot: Option<Slot<'a>>,
}

impl<'a> InlineSlot<'a> {
    pub fn new(ticket: &'a Ticket) -> Self {
        Self { ticket, slot: None }
    }

    /// Returns once the search may compute for another step.
    pub async fn acquire(&mut self) {
        if self.slot.as_ref().is_none_or(|slot| slot.get_elapsed_time() >= SLICE_DURATION) {
            self.slot = Some(self.ticket.replace_slot(Lane::Inline, self.slot.take()).await);
        }
    }

    pub fn release(&mut self) {
        self.slot = None;
    }
}

impl Slot<'_> {
    pub fn get_elapsed_time(&self) -> Duration {
        self.ticket.scheduler.environment.get_monotonic_time() - self.start_time
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let scheduler = &self.ticket.scheduler;
        let now = scheduler.environment.get_monotonic_time();
        let cost = (now - self.start_time).max(MIN_SLICE_COST);
        self.ticket.add_phase_time(Phase::Cpu, cost);
        if self.lane != Lane::Inline {
            self.ticket.slot_start_times.lock().extract_if(.., |time| *time == self.start_time).next();
        }
        let mut state = scheduler.state.lock();
        if self.lane == Lane::Inline {
            state.time_since_yield += cost;
        }
        if let Some(&class) = self.ticket.work_class.get() {
            state.work.raise_cost(class, self.ticket.get_used_time(), now);
        }
        state.lanes[self.lane as usize].release_slot(self.ticket.tenant, cost, now);
    }
}

#[cfg(test)]
mod tests;
