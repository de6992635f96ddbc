# `percentile_ranks` was wrong by a whole bin

- **Found by** an independent model's test of queries.
- **Symptom.** Above 500 values, a rank near a cluster of values was wrong by tens of percentage points.
- **Cause.** The percentile sketch puts all values of a bin at one point.
- **Fix.** The thresholds are known before the scan, so `RankCounts` counts the values between and at them. Ranks are exact. Interpolation was not tried: it cannot place a cluster inside one bin.
- **Cost**, by design: one binary search among the thresholds for each value, and 16 bytes for each threshold and bucket. Speed was not measured.
- **Test.** `tests/reproductions/percentile_ranks_off_by_whole_bin.py`, and `counts_exact_ranks` in `crates/dunlin/tests/api/aggregations.rs`.
