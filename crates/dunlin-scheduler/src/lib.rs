//! Admits searches, decides when each gets a core (`scheduler`), and keeps heavy ones off the threads that serve the
//! others (`isolation`).

mod isolation;
mod scheduler;

pub use isolation::*;
pub use scheduler::*;
