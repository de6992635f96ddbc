//! What `_tasks` selects and shows, and the tasks that are no searches: jobs of a receiving node, such as ES|QL's last stages.
//!
//! Invariant: a job is listed exactly while its request waits for it. Cancelling it drops its future.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use dunlin_core::{Environment, MonotonicTime, Result, format_error};
use futures::FutureExt;
use futures::future::{AbortHandle, Abortable};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A node lists its oldest tasks.
pub(crate) const MAX_LISTED_TASK_COUNT: usize = 100;
/// Task numbers are random, so that they reveal nothing about other tenants, and exact in JavaScript.
const TASK_NUMBER_BITS: u32 = 53;

pub(crate) fn generate_task_number(environment: &Environment) -> u64 {
    environment.generate_random_u64() >> (u64::BITS - TASK_NUMBER_BITS)
}

/// Selects tasks of one node.
#[derive(Clone, Serialize, Deserialize)]
pub struct TasksRequest {
    /// `None` selects those of every tenant.
    pub tenant: Option<String>,
    pub number: Option<u64>,
    pub cancels_tasks: bool,
}

impl TasksRequest {
    pub(crate) fn selects_task(&self, tenant: &Option<String>, number: u64) -> bool {
        (self.tenant.is_none() || self.tenant == *tenant) && self.number.is_none_or(|own| own == number)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskDescription {
    pub number: u64,
    pub tenant: Option<String>,
    pub opaque_id: Option<String>,
    /// The first of `index_count`.
    pub index_names: Vec<String>,
    pub index_count: usize,
    pub query: String,
    pub age: Duration,
    pub cpu_time: Duration,
}

pub struct JobDescription {
    pub tenant: Option<String>,
    pub opaque_id: Option<String>,
    pub index_expression: Option<String>,
    pub query: String,
    /// Of the request.
    pub age: Duration,
    /// The job sets it once it has a thread.
    pub start_time: Arc<OnceLock<MonotonicTime>>,
}

struct JobTask {
    description: JobDescription,
    registration_time: MonotonicTime,
    abort_handle: AbortHandle,
}

/// By task number.
#[derive(Default)]
pub(crate) struct JobTasks(Mutex<BTreeMap<u64, JobTask>>);

struct JobRegistration<'a>(&'a JobTasks, u64);

impl Drop for JobRegistration<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl JobTasks {
    pub fn serve_tasks_request(&self, request: &TasksRequest, now: MonotonicTime) -> Vec<TaskDescription> {
        let tasks = self.0.lock();
        let mut selected = Vec::from_iter(
            tasks.iter().filter(|(number, task)| request.selects_task(&task.description.tenant, **number)),
        );
        selected.sort_by_key(|(_, task)| task.registration_time);
        if request.cancels_tasks {
            selected.iter().for_each(|(_, task)| task.abort_handle.abort());
        }
        let describe_task =
            |(&number, JobTask { description, registration_time, .. }): (&u64, &JobTask)| TaskDescription {
                number,
                tenant: description.tenant.clone(),
                opaque_id: description.opaque_id.clone(),
                index_names: Vec::from_iter(description.index_expression.clone()),
                index_count: description.index_expression.iter().len(),
                query: description.query.clone(),
                age: description.age + (now - *registration_time),
                cpu_time: description.start_time.get().map_or(Duration::ZERO, |&start_time| now - start_time),
            };
        selected.into_iter().take(MAX_LISTED_TASK_COUNT).map(describe_task).collect()
    }

    /// Runs `job`. Unless it is ready at once, `_tasks` can list and cancel it.
    pub async fn run_job<T>(
        &self,
        environment: &Environment,
        describe_job: impl FnOnce() -> JobDescription,
        job: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut job = std::pin::pin!(job);
        if let Some(result) = job.as_mut().now_or_never() {
            return result;
        }
        let (abort_handle, abort_registration) = AbortHandle::new_pair();
        let registration = JobRegistration(self, generate_task_number(environment));
        let task = JobTask {
            description: describe_job(),
            registration_time: environment.get_monotonic_time(),
            abort_handle,
        };
        self.0.lock().insert(registration.1, task);
        let result = Abortable::new(job, abort_registration).await;
        result.unwrap_or_else(|_| Err(format_error!(Cancelled, "the query was cancelled through its task")))
    }
}
