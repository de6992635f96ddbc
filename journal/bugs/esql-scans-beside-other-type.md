# One index with another type made ES|QL scan every row

- **Found by:** an independent model's test of 0.5.0 (`esql_scans_all_rows_beside_other_type`).
- **Symptom:** beside a `date_nanos` or a declared `keyword`, a time range, an id look-up and a sort took 69, 101 and 53 ms of CPU on 1 M lines.
- **Cause:** a clause needed one type in all indexes.
- **Fix:** each index derives its own. They now take 0.05, 0.13 and 0.12 ms, as beside an index that declares nothing.
- **Test:** `crates/dunlin-esql/src/plan.rs`, `each_index_gets_its_own_time_range_and_clause`.
