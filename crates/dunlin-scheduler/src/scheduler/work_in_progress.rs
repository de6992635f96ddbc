//! Bounds the CPU time that admitted searches are expected to need, so that they finish. See `journal/admission.md`.
//!
//! A search is expected to cost what earlier searches of its class did. Short and long searches have separate accounts,
//! so an overload of scans refuses no short search.
//!
//! Invariant: an account holds, for each of its classes, the cost times the number of searches in progress.

use std::time::Duration;

use dunlin_core::{HashMap, MonotonicTime, Result, format_error};

use crate::{ByPriority, SearchPriority};

pub(super) const MIN_LONG_COST: Duration = Duration::from_millis(10);
/// Long searches are expected to wait, so their limit is this many times that of short ones.
const LONG_LIMIT_FACTOR: u32 = 3;
/// This long after a refusal, more work than the limit counts as a new burst and not as the same overload.
const OVERLOAD_COOL_DOWN: Duration = Duration::from_secs(10);
/// Once refusals have lasted this long, waiting helps nobody, and the limit of short searches is divided.
const LASTING_OVERLOAD_DURATION: Duration = Duration::from_secs(4);
const LASTING_OVERLOAD_DIVISOR: u32 = 8;
/// Beyond this many, the classes without a search in progress are forgotten.
const MAX_CLASS_COUNT: usize = 32_768;

/// Searches of one tenant and priority whose estimated costs are within a factor of 2.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct WorkClass {
    pub tenant: u64,
    pub priority: SearchPriority,
    pub estimate_magnitude: u32,
    pub is_leaf: bool,
}

#[derive(Clone, Copy, Default)]
struct ClassState {
    search_count: u32,
    cost: Duration,
}

#[derive(Default)]
struct Account {
    total_work: Duration,
    work_by_tenant: HashMap<u64, ByPriority<Duration>>,
    /// When `total_work` passed the limit, unless it has since been below half of it without a recent refusal.
    overflow_time: Option<MonotonicTime>,
    refusal_time: MonotonicTime,
}

#[derive(Default)]
pub(super) struct WorkInProgress {
    /// The limit per core for short searches, and the duration of a burst that is admitted whole.
    max_delay: Duration,
    core_count: u32,
    classes: HashMap<WorkClass, ClassState>,
    /// Of short and of long searches.
    accounts: [Account; 2],
}

impl WorkInProgress {
    pub fn new(max_delay: Duration, core_count: usize) -> Self {
        Self { max_delay, core_count: core_count as u32, ..Self::default() }
    }

    fn get_limit(&self, is_long: bool) -> Duration {
        self.max_delay * self.core_count * if is_long { LONG_LIMIT_FACTOR } else { 1 }
    }

    /// If not, no search is refused.
    pub fn has_overflow(&self) -> bool {
        self.accounts.iter().any(|account| account.overflow_time.is_some())
    }

    /// Tenants share the cores equally, so a tenant's work takes as many times as long as there are tenants. The new search's
    /// `cost` counts half. Refusing a leaf wastes the other parts of its search, so leaves get twice the limit. Less
    /// urgent work does not count, and a priority without work in progress is not refused for more urgent work.
    pub fn check_capacity(
        &mut self,
        (tenant, priority): (u64, SearchPriority),
        cost: Duration,
        is_leaf: bool,
        now: MonotonicTime,
    ) -> Result<()> {
        let is_long = cost >= MIN_LONG_COST;
        let mut limit = self.get_limit(is_long) * if is_leaf { 2 } else { 1 };
        let Account { total_work, work_by_tenant, overflow_time, refusal_time } =
            &mut self.accounts[usize::from(is_long)];
        let Some(overflow_time) = overflow_time.filter(|time| now - *time > self.max_delay) else {
            return Ok(());
        };
        if !is_long && !is_leaf && *refusal_time - overflow_time > LASTING_OVERLOAD_DURATION {
            limit = limit * priority.get_limit_factor() as u32 / LASTING_OVERLOAD_DIVISOR;
        }
        let work = work_by_tenant.get(&tenant);
        let tenant_count = work_by_tenant.len() as u32 + u32::from(work.is_none());
        let tenant_work = work
            .filter(|work| !work[priority].is_zero())
            .map_or(Duration::ZERO, |work| work.sum_through(priority));
        if *total_work < limit || (tenant_work + cost / 2) * tenant_count <= limit {
            return Ok(());
        }
        *refusal_time = now;
        Err(format_error!(
            Overloaded,
            "the searcher has {} ms of {} searches in progress, {} ms of them for this tenant (the limit is {} ms)",
            total_work.as_millis(),
            if is_long { "long" } else { "short" },
            tenant_work.as_millis(),
            limit.as_millis()
        ))
    }

    /// A search that is expected to cost less than `min_refused_cost` is always added.
    pub fn add_search(
        &mut self,
        class: WorkClass,
        estimate: Duration,
        min_refused_cost: Duration,
        now: MonotonicTime,
    ) -> Result<()> {
        // An estimate knows nothing of cached results, so only a measurement makes a class costly.
        let cost = self.classes.get(&class).map_or(estimate.min(MIN_LONG_COST), |state| state.cost);
        if cost >= min_refused_cost {
            self.check_capacity((class.tenant, class.priority), cost, class.is_leaf, now)?;
        }
        if self.classes.len() > MAX_CLASS_COUNT {
            self.classes.retain(|_, state| state.search_count > 0);
        }
        self.update_class(class, now, |state| {
            *state = ClassState { search_count: state.search_count + 1, cost }
        });
        Ok(())
    }

    /// A search of `class` has used `used_time` and has not finished.
    pub fn raise_cost(&mut self, class: WorkClass, used_time: Duration, now: MonotonicTime) {
        if used_time >= MIN_LONG_COST {
            self.update_class(class, now, |state| state.cost = state.cost.max(used_time));
        }
    }

    /// `cost` is `None` if the search did not finish.
    pub fn remove_search(&mut self, class: WorkClass, cost: Option<Duration>, now: MonotonicTime) {
        self.update_class(class, now, |state| {
            state.search_count -= 1;
            state.cost = cost.map_or(state.cost, |cost| (state.cost * 3 + cost) / 4);
        });
    }

    fn update_class(&mut self, class: WorkClass, now: MonotonicTime, update: impl FnOnce(&mut ClassState)) {
        let limits = [false, true].map(|is_long| self.get_limit(is_long));
        let state = self.classes.entry(class).or_default();
        let old_state = *state;
        update(state);
        // A tenant that is alone gets two searches per core, however long they are.
        state.cost = state.cost.min(self.max_delay * LONG_LIMIT_FACTOR / 2);
        for ((account, limit), is_long) in self.accounts.iter_mut().zip(limits).zip([false, true]) {
            let [old_work, new_work] = [old_state, *state].map(|ClassState { search_count, cost }| {
                if (cost >= MIN_LONG_COST) == is_long { cost * search_count } else { Duration::ZERO }
            });
            if old_work == new_work {
                continue;
            }
            account.total_work = account.total_work - old_work + new_work;
            let mut tenant_work = account.work_by_tenant.remove(&class.tenant).unwrap_or_default();
            tenant_work[class.priority] = tenant_work[class.priority] - old_work + new_work;
            if !tenant_work.sum_all().is_zero() {
                account.work_by_tenant.insert(class.tenant, tenant_work);
            }
            if account.total_work > limit {
                account.overflow_time.get_or_insert(now);
            } else if account.total_work < limit / 2 && now - account.refusal_time > OVERLOAD_COOL_DOWN {
                account.overflow_time = None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Expected failure: see `journal/bugs/slow-jobs-refuse-similar-searches.md`.
    #[test]
    #[should_panic(expected = "ms of long searches in progress")]
    fn one_slow_job_refuses_no_quick_search_of_its_class() {
        let mut work = WorkInProgress::new(Duration::from_secs(1), 4);
        let class = WorkClass {
            tenant: 1,
            priority: SearchPriority::default(),
            estimate_magnitude: 0,
            is_leaf: false,
        };
        let (cost, start_time) = (Duration::from_millis(50), MonotonicTime::default());
        // The class has a history of quick completions.
        for _ in 0..100 {
            work.add_search(class, cost, Duration::ZERO, start_time).unwrap();
            work.remove_search(class, Some(cost), start_time);
        }
        for _ in 0..12 {
            work.add_search(class, cost, Duration::ZERO, start_time).unwrap();
        }
        work.raise_cost(class, Duration::from_secs(3), start_time);
        // The searches in progress need 3.55 s in all, and the limit is 12 s.
        work.add_search(class, cost, Duration::ZERO, start_time + Duration::from_secs(2)).unwrap();
    }
}
