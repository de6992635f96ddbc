//! Finds out whether the store accepts this node's uploads of data objects, heads and log slots.
//!
//! Invariant: a probe stores nothing, since its condition is false. The store checks permissions first.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;

use crate::layout::{DATA_PREFIX_COUNT, HEADS_PREFIX, parse_data_prefix};
use crate::stalled_uploads::UploadKind;
use crate::{BackendError, ETag, PutCondition, Store, UploadSample};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// It takes several full-size packets.
static PROBE_BODY: [u8; 20 << 10] = [0; _];
/// Between the probes beside a pending data upload. A prefix that delays reads too is found sooner.
const PREFIX_PROBE_INTERVAL: Duration = Duration::from_millis(3_500);
/// A longer upload is probed with this length.
const MAX_PROBE_BYTES: u64 = 32 << 20;

fn format_head_probe_key() -> String {
    format!("{HEADS_PREFIX}probe/head")
}

fn format_probe_key(sample: &UploadSample) -> Option<String> {
    match sample.classify_upload()? {
        (UploadKind::Head, _) => Some(format_head_probe_key()),
        _ => Some(format!("{}/probe", sample.key.split_once('/')?.0)),
    }
}

impl Store {
    /// Whether the prefix of the heads, and any data prefix, answer an upload. New objects avoid the other data prefixes.
    /// `None` if they do not, but the cause may be a congested network or a failure of reads too.
    pub async fn probe_uploads(&self) -> Option<bool> {
        let head_key = format_head_probe_key();
        let data_probes = (0..DATA_PREFIX_COUNT)
            .map(|index| self.probe_upload(format!("data-{index}/probe"), PROBE_TIMEOUT));
        let (data_results, head_results, is_read_answered) = futures::join!(
            join_all(data_probes),
            // One request alone may fail by chance.
            join_all([(); 3].map(|()| self.probe_upload(head_key.clone(), PROBE_TIMEOUT))),
            self.probe_read(&head_key, PROBE_TIMEOUT / 2)
        );
        let is_accepted = data_results.contains(&true) && head_results.contains(&true);
        (is_accepted || is_read_answered && !self.is_upload_congested()).then_some(is_accepted)
    }

    /// Whether the store answers an upload to `key` within `timeout`. No object may have that key.
    pub async fn probe_upload(&self, key: String, timeout: Duration) -> bool {
        self.probe_upload_length(key, PROBE_BODY.len() as u64, timeout).await
    }

    /// As [`Self::probe_upload`] with a body of one byte, whose duration does not depend on the bandwidth.
    pub async fn probe_upload_latency(&self, key: String, timeout: Duration) -> bool {
        self.probe_upload_length(key, 1, timeout).await
    }

    /// Returns once the data prefix of `key` does not answer an upload of one byte, and the next prefix promptly does.
    pub(crate) async fn wait_until_uploads_hang(&self, key: &str) {
        let Some(index) = parse_data_prefix(key) else { return std::future::pending().await };
        let probe_prefix = |index: usize, timeout| {
            self.probe_upload_latency(format!("data-{}/probe", index as u64 % DATA_PREFIX_COUNT), timeout)
        };
        loop {
            self.get_environment().sleep(PREFIX_PROBE_INTERVAL).await;
            let probes = futures::future::join(
                probe_prefix(index, PROBE_TIMEOUT / 2),
                probe_prefix(index + 1, PROBE_TIMEOUT / 4),
            );
            if !self.is_upload_congested() && Box::pin(probes).await == (false, true) {
                return;
            }
        }
    }

    /// The uploads that have been unanswered for `duration`. A congested log explains that of any other object.
    pub fn list_stalled_uploads(&self, duration: Duration) -> Vec<UploadSample> {
        let start_time = self.get_environment().get_monotonic_time() - duration;
        let is_included = |kind| kind == UploadKind::Slot || !self.is_upload_congested();
        self.get_stalled_uploads().list_uploads(start_time, is_included)
    }

    pub fn forget_stalled_upload(&self, upload: &UploadSample) {
        self.get_stalled_uploads().remove_upload(upload);
    }

    /// As [`Self::probe_upload`], with the prefix and the length of `sample`.
    pub async fn probe_similar_upload(&self, sample: &UploadSample, timeout: Duration) -> bool {
        let Some(key) = format_probe_key(sample) else { return false };
        self.probe_upload_length(key, sample.byte_count, timeout).await
    }

    /// Whether the prefix of `sample` answers a read.
    pub async fn probe_similar_read(&self, sample: &UploadSample) -> bool {
        let Some(key) = format_probe_key(sample) else { return false };
        self.probe_read(&key, PROBE_TIMEOUT).await
    }

    async fn probe_read(&self, key: &str, timeout: Duration) -> bool {
        let result =
            self.get_environment().run_with_timeout(timeout, self.get_backend().get_object(key, None)).await;
        matches!(result, Some(Ok(_) | Err(BackendError::NotFound)))
    }

    /// As [`Self::probe_upload`] with a body of `byte_count` bytes.
    pub async fn probe_upload_length(&self, key: String, byte_count: u64, timeout: Duration) -> bool {
        let byte_count = byte_count.min(MAX_PROBE_BYTES) as usize;
        let get_part = |offset| Bytes::from_static(&PROBE_BODY[..PROBE_BODY.len().min(byte_count - offset)]);
        let body = (0..byte_count).step_by(PROBE_BODY.len()).map(get_part).collect();
        let (environment, backend) = (self.get_environment(), self.get_backend());
        let condition = PutCondition::IfMatch(ETag("\"0\"".to_owned()));
        let upload = backend.put_object(&key, body, condition);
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
