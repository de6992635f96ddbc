//! RPC between nodes, cluster membership and the coordinator.
//!
//! A node starts an [`RpcServer`], then a [`Membership`]; a coordinator also starts a [`Coordinator`].

mod assignment;
mod coordinator;
mod delay_meter;
mod demand;
mod forwarded_reads;
mod leader_record;
mod lineage;
mod membership;
mod messages;
mod owner_calls;
mod rpc;
mod state;
mod update_log;

pub use assignment::*;
pub use coordinator::{Coordinator, CoordinatorConfig};
pub use demand::{Demand, DemandMeter, DemandMeters};
pub use lineage::{Lineage, restart_all_nodes};
pub use membership::{Membership, MembershipConfig};
pub use rpc::*;
pub use state::*;
