# A line skipped the final pipeline if its routed name was too long

- **Found by** an independent model's test of 0.5.0: `long_routed_index_name_skips_final_pipeline`.
- **Symptom.** It was stored in its first index, unredacted.
- **Cause.** The repair of the name marked a stopped item as finished.
- **Fix.** A repair never changes an item's step, so the repaired name's final pipeline runs. See [the design](../write-outcomes.md).
- **Test.** `runs_the_final_pipeline_of_a_repaired_route` in `write_outcomes.rs`.
