//! Gets the views that a search runs on.
//!
//! A [`ViewCache`] answers from its cached view while this node holds a read lease on the shard (`leases`). Otherwise it
//! asks the shard's owner, in a batch with other searches (`checks`), and waits if there is no owner (`parking`).

mod checks;
mod first_loads;
mod leases;
mod parking;
mod views;

pub use views::*;
