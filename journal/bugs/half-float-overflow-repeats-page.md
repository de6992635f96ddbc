# A `half_float` of 1e39 repeated its page forever

- **Found by** an independent model's test of queries.
- **Symptom.** `search_after` returned the same hit on every page.
- **Cause.** The value became the largest 64-bit float, and its cursor the largest 32-bit one.
- **Fix.** The value is limited to 32 bits, as a `float` is.
- **Cost.** None.
- **Test.** `pages_past_half_floats_that_overflow` in `crates/dunlin/tests/api/conversions.rs`.
