//! Sets and deletes catalog resources, often to no effect, and checks that no answered request is applied later.
//!
//! Invariant: one client uses a key, for one request at a time, and abandons it after a request without a response.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use dunlin_catalog::ResourceCondition;
use dunlin_core::ErrorKind;
use dunlin_node::NodeClients;

use crate::check::format_violation;
use crate::history::RequestKind;
use crate::run::Run;

const NAMESPACE: &str = "registers";
const CLIENT_COUNT: usize = 3;

pub fn start_resource_workload(run: &Arc<Run>) {
    for client_index in 0..CLIENT_COUNT {
        let task_run = run.clone();
        run.cluster.executor.spawn_task(async move {
            for number in (0_u32..).take_while(|_| !task_run.workload.is_stopped.load(Relaxed)) {
                use_resource(&task_run, &format!("{client_index}-{number}")).await;
            }
        });
    }
}

async fn use_resource(run: &Run, key: &str) {
    let (executor, workload) = (&run.cluster.executor, &run.workload);
    let mut possible_values = vec![None];
    while !workload.is_stopped.load(Relaxed) {
        let value = executor.choose_value([None, Some("first"), Some("second")]).map(Bytes::from);
        let (sent_key, sent_value) = (key.to_owned(), value.clone());
        let change = |NodeClients { catalog, .. }| async move {
            let result = match sent_value {
                Some(value) => {
                    catalog.put_resource(NAMESPACE, &sent_key, value, ResourceCondition::None).await
                }
                None => catalog.delete_resource(NAMESPACE, &sent_key).await,
            };
            result.or_else(|error| if error.kind == ErrorKind::NotFound { Ok(()) } else { Err(error) })
        };
        let (_, Some(result)) = workload.send_request(RequestKind::Administration, change, |_| None).await
        else {
            return;
        };
        match result {
            Ok(()) => possible_values = vec![value],
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => possible_values.push(value),
            Err(_) => {}
        }
        executor.sleep(executor.draw_duration(0.0..1.5)).await;
        let read_key = key.to_owned();
        let read = |NodeClients { catalog, .. }| async move {
            catalog.with_confirmed_reads(true).get_resource(NAMESPACE, &read_key).await
        };
        if let (span, Some(Ok(value))) =
            workload.send_request(RequestKind::Administration, read, |_| None).await
            && !possible_values.contains(&value)
        {
            return run.add_violation(format_violation!(
                LateRequest,
                "resource {key} was {value:?} at {:.3?}, expected one of {possible_values:?}",
                span.end
            ));
        }
    }
}
