//! Searches on real segments.

mod column_indexes;
mod cost;
mod directory_conditions;
mod examples;
mod field_kinds;
mod filter_keys;
mod fragments;
mod generate_aggregation;
mod generate_data;
mod generate_request;
mod grouping;
mod harness;
mod hex_patterns;
mod large_terms;
mod oracle_aggregation;
mod oracle_pipeline;
mod oracle_query;
mod oracle_sort;
mod oracle_values;
mod patterns;
mod properties;
mod pruned_terms;
mod row_keys;
mod stored_counts;
