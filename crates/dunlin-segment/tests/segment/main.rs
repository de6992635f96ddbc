//! Seeded tests of the public API against a model of the documents.

mod corruption;
mod directories;
mod escape_sequences;
mod first_values;
mod fixture;
mod generator;
mod oracle;
mod reads;
mod round_trip;
mod validation;
mod wide_documents;
