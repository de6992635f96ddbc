//! CPU lists and affinity.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

/// A non-empty list of CPU numbers, written like `0-3,8`.
#[derive(Clone, Debug, PartialEq)]
pub struct CoreList(pub Vec<usize>);

impl FromStr for CoreList {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut cores = Vec::new();
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let (first, last): (usize, usize) = (first.parse()?, last.parse()?);
            ensure!(first <= last && last < CpuSet::MAX_CPU, "invalid CPU range {range}");
            cores.extend(first..=last);
        }
        cores.sort_unstable();
        cores.dedup();
        Ok(Self(cores))
    }
}

impl CoreList {
    /// Returns `requested`, or by default every core that this process may use.
    pub fn resolve_option(requested: Option<&CoreList>) -> Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let Some(requested) = requested else {
            return Ok(Self((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()));
        };
        for &core in &requested.0 {
            ensure!(allowed.is_set(core), "--cores names CPU {core}, which this process may not use");
        }
        Ok(requested.clone())
    }

    pub fn to_cpu_set(&self) -> CpuSet {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&core| set.set(core));
        set
    }

    pub fn pin_current_process(&self) -> Result<()> {
        self.pin_process(std::process::id())
    }

    /// Pins every thread of a process. Threads created later inherit the affinity.
    pub fn pin_process(&self, process_id: u32) -> Result<()> {
        // The second pass finds a thread that an unpinned one created during the first.
        (0..2).try_for_each(|_| self.pin_threads(process_id))
    }

    fn pin_threads(&self, process_id: u32) -> Result<()> {
        for entry in std::fs::read_dir(format!("/proc/{process_id}/task"))? {
            let thread_id = Pid::from_raw(entry?.file_name().to_string_lossy().parse()?);
            match sched_setaffinity(thread_id, &self.to_cpu_set()) {
                Ok(()) | Err(rustix::io::Errno::SRCH) => {}
                Err(error) => return Err(error).with_context(|| format!("cannot pin to CPUs {:?}", self.0)),
            }
        }
        Ok(())
    }
}

/// The cores of a one-machine cluster: 2 per indexer, 1 per searcher, and the rest for the generator,
/// the blob service and the coordinators.
pub struct CorePlan {
    pub support: CoreList,
    pub indexers: Vec<CoreList>,
    pub searchers: Vec<CoreList>,
    /// Set when there are too few cores for every node to have its own.
    pub sharing_note: Option<String>,
}

impl CorePlan {
    pub fn new(cores: &CoreList, indexer_count: usize, searcher_count: usize) -> Self {
        let all = cores.0.as_slice();
        let required_count = 2 * indexer_count + searcher_count;
        let has_enough = all.len() >= required_count + 2;
        let support_count = if has_enough { all.len() - required_count } else { all.len().div_ceil(5) };
        let (support, nodes) = if all.len() < 4 { (all, all) } else { all.split_at(support_count) };
        let (indexer_cores, searcher_cores) =
            if nodes.len() > 2 * indexer_count { nodes.split_at(2 * indexer_count) } else { (nodes, nodes) };
        let select_cores = |pool: &[usize], indexes: std::ops::Range<usize>| {
            CoreList(indexes.map(|index| pool[index % pool.len()]).collect())
        };
        Self {
            support: CoreList(support.to_vec()),
            indexers: (0..indexer_count).map(|i| select_cores(indexer_cores, 2 * i..2 * i + 2)).collect(),
            searchers: (0..searcher_count).map(|i| select_cores(searcher_cores, i..i + 1)).collect(),
            sharing_note: (!has_enough).then(|| {
                format!(
                    "Cores were shared: the nodes need {required_count} and had {}; \
                     {searcher_count} searchers ran on {}.",
                    nodes.len(),
                    searcher_cores.len()
                )
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_get_disjoint_cores_or_a_sharing_note() {
        let plan = CorePlan::new(&"0-31".parse().unwrap(), 2, 22);
        let lists = plan.indexers.iter().chain(&plan.searchers).chain([&plan.support]);
        let mut assigned: Vec<usize> = lists.flat_map(|list| list.0.clone()).collect();
        assigned.sort_unstable();
        assert_eq!(assigned, (0..32).collect::<Vec<_>>());
        assert!(plan.sharing_note.is_none());
        for cores in ["5", "0,1", "0-11"] {
            assert!(CorePlan::new(&cores.parse().unwrap(), 2, 22).sharing_note.is_some());
        }
        assert!("3-1".parse::<CoreList>().is_err());
    }
}
