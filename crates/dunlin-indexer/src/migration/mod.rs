//! Brings what earlier releases stored to the current formats.

mod first_values;
mod records;

pub(crate) use first_values::Seeding;
pub(crate) use records::{decode_earlier_checkpoint, decode_earlier_head};
