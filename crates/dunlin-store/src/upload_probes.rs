//! Finds out whether the store accepts this node's uploads of data objects, heads and log slots.
//!
//! Invariant: a probe stores nothing, since its condition is false. The store checks permissions first.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;

use crate::layout::{DATA_PREFIX_COUNT, HEADS_PREFIX};
use crate::{BackendError, ETag, PutCondition, Store};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// It takes several full-size packets.
static PROBE_BODY: [u8; 20 << 10] = [0; _];

impl Store {
    /// Whether the prefix of the heads, and any data prefix, answer an upload. New objects avoid the other data prefixes.
    /// `None` if they do not, but the cause may be a congested network or a failure of reads too.
    pub async fn probe_uploads(&self) -> Option<bool> {
        let head_key = format!("{HEADS_PREFIX}probe/head");
        let data_probes = (0..DATA_PREFIX_COUNT)
            .map(|index| self.probe_upload(format!("data-{index}/probe"), PROBE_TIMEOUT));
        let read = self.get_backend().get_object(&head_key, None);
        let (data_results, head_results, read_result) = futures::join!(
            join_all(data_probes),
            // One request alone may fail by chance.
            join_all([(); 3].map(|()| self.probe_upload(head_key.clone(), PROBE_TIMEOUT))),
            self.get_environment().run_with_timeout(PROBE_TIMEOUT / 2, read)
        );
        let is_accepted = data_results.contains(&true) && head_results.contains(&true);
        let is_read_answered = matches!(read_result, Some(Ok(_) | Err(BackendError::NotFound)));
        (is_accepted || is_read_answered && !self.is_upload_congested()).then_some(is_accepted)
    }

    /// Whether the store answers an upload to `key` within `timeout`. No object may have that key.
    pub async fn probe_upload(&self, key: String, timeout: Duration) -> bool {
        self.send_probe_body(key, &PROBE_BODY, timeout).await
    }

    /// As [`Self::probe_upload`] with a body of one byte, whose duration does not depend on the bandwidth.
    pub async fn probe_upload_latency(&self, key: String, timeout: Duration) -> bool {
        self.send_probe_body(key, &PROBE_BODY[..1], timeout).await
    }

    async fn send_probe_body(&self, key: String, body: &'static [u8], timeout: Duration) -> bool {
        let (environment, backend) = (self.get_environment(), self.get_backend());
        let condition = PutCondition::IfMatch(ETag("\"0\"".to_owned()));
        let upload = backend.put_object(&key, vec![Bytes::from_static(body)], condition);
        match environment.run_with_timeout(timeout, upload).await {
            // A store may ignore the condition for a missing key.
            Some(Ok(_)) => {
                environment.run_with_timeout(PROBE_TIMEOUT, backend.delete_objects(&[key])).await;
                true
            }
            Some(Err(BackendError::PreconditionFailed | BackendError::Race | BackendError::Throttled)) => {
                true
            }
            Some(Err(_)) | None => false,
        }
    }
}
