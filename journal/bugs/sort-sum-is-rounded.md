# Sort modes rounded integers above 2^53

- **Found by** OpenSearch's REST tests, where it was filed as a deliberate difference.
- **Symptom.** The sum of `[922337203685477777, 2]` was 922337203685477760, and near sums had the wrong order.
- **Cause.** Values were added as 64-bit floats.
- **Fix.** Integers and dates are added in 128 bits.
- **Cost**, by design: OpenSearch computes a median in floats, so one more step of `search/260_sort_long` differs. That test and `260_sort_unsigned_long` also expect sums to overflow, so both stay listed.
- **Test.** `tests/reproductions/sort_sum_is_rounded.py`, and `crates/dunlin/tests/api/cursors.rs`.
