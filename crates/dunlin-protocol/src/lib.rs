//! The messages that nodes send to shard owners and to the catalog. This crate holds types only.
//!
//! Messages are encoded by position (`dunlin_core::codec`), so any change to one after a release needs a
//! new [`PROTOCOL_VERSION`].

mod compressed;
mod directory;
mod index;
mod payload;
mod set_view;
mod view;
mod write;

pub use compressed::Compressed;
pub use directory::*;
pub use index::*;
pub use payload::BatchPayload;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use set_view::*;
pub use view::*;
pub use write::*;

pub const PROTOCOL_VERSION: u16 = 9;

/// What happens to a call whose messages exceed their tenant's share of a node's memory for messages.
#[derive(Clone, Copy, PartialEq)]
pub enum MessagePolicy {
    /// The response waits. For a call that has effects, or whose response several requests share.
    Required,
    /// The call fails with `Overloaded`. The caller reserves the decoded response before it waits for anything.
    Refusable,
    /// As `Refusable`, but the decoded response stays charged until the caller's request or handler ends.
    Retained,
}

/// A request type and its response type.
pub trait Rpc: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Unique across the workspace: 1-99 cluster, 100-199 shard owners, 200-299 catalog, 300-399 searchers,
    /// 400-499 every node, 1100-1299 forwarded reads.
    const METHOD: u16;
    /// The `method` label of the RPC metrics.
    const NAME: &str;
    /// A longer response from another node is decoded on the CPU pool.
    const MAX_INLINE_RESPONSE_BYTES: usize = usize::MAX;
    /// Whether the request changes what clients read. Its sender must then use `dunlin_cluster::run_change`.
    const IS_CHANGE: bool = false;
    const MESSAGE_POLICY: MessagePolicy = MessagePolicy::Required;
    type Response: Serialize + DeserializeOwned + Send + 'static;

    /// For a refusable response that is compressed, so that its message shows neither its memory nor its cost.
    fn estimate_uncompressed_bytes(_response: &Self::Response) -> usize {
        0
    }
}

/// Implements [`Rpc`]: `declare_rpc!(100, Request => Response)`.
#[macro_export]
macro_rules! declare_rpc {
    ($method:expr, $request:ty => $response:ty $(, policy = $policy:ident)? $(, max_inline_response_bytes = $max_bytes:expr)? $(, is_change = $is_change:expr)? $(, uncompressed_bytes = $estimate:path)?) => {
        impl $crate::Rpc for $request {
            const METHOD: u16 = $method;
            const NAME: &str = stringify!($request);
            $(const MAX_INLINE_RESPONSE_BYTES: usize = $max_bytes;)?
            $(const IS_CHANGE: bool = $is_change;)?
            $(const MESSAGE_POLICY: $crate::MessagePolicy = $crate::MessagePolicy::$policy;)?
            type Response = $response;
            $(fn estimate_uncompressed_bytes(response: &Self::Response) -> usize { $estimate(response) })?
        }
    };
}
