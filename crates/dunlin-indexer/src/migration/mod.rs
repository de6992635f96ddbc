//! Brings what earlier releases stored to the current formats.

mod earlier_tables;
mod first_values;
mod records;

pub(crate) use earlier_tables::{
    EarlierFirstValues, EarlierTableSizes, convert_earlier_table, limit_earlier_table,
};
pub(crate) use first_values::Seeding;
pub(crate) use records::{decode_earlier_checkpoint, decode_earlier_head};
