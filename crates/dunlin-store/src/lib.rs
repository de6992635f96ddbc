//! Access to a slow, throttled object store.
//!
//! A [`StoreBackend`] makes one attempt per call and reports exactly what is known about its effect.
//! [`Store`] adds retries, hedging, the read budget and the protocols of conditional writes.

mod backend;
mod budget;
mod check;
mod credentials;
mod fallback;
mod gated_backend;
mod latency;
pub mod layout;
mod memory;
mod metrics;
mod origin;
mod prefix_health;
mod read_pacer;
mod retry;
mod retry_budget;
mod s3;
mod s3_checksum;
mod s3_response;
mod s3_transport;
mod s3_variables;
mod stalled_uploads;
mod store;
mod store_generations;
mod store_list;
mod upload_probes;

pub use backend::{
    BackendError, BackendResult, ETag, KeySelection, ListPage, MAX_KEYS_PER_REQUEST, ObjectMetadata,
    PutCondition, StoreBackend, StoredObject,
};
pub use budget::ReadPriority;
pub use gated_backend::GatedBackend;
pub use memory::{LatencyProfile, MemoryBackend};
pub use s3::{ACCESS_KEY_ID, S3Backend, is_loopback_url};
pub use stalled_uploads::UploadSample;
pub use store::{CreateOutcome, ReadOptions, Store, SwapOutcome};
pub use store_generations::{InterruptionKind, StoreAccess, StoreGenerations};
pub use store_list::{MissingListAction, StoreList};
