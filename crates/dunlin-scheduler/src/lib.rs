//! Admits searches, decides when each gets a core (`scheduler`), and keeps heavy ones off the threads that serve the
//! others (`isolation`). `overload` tells a lasting overload from a burst, and ranks a tenant's searches in it.

mod isolation;
mod overload;
mod phases;
mod priority_gate;
mod scheduler;
mod timeout_limit;

pub use isolation::*;
pub use overload::*;
pub use phases::*;
pub use priority_gate::*;
pub use scheduler::*;
pub use timeout_limit::*;
