# Number formats were misread or ignored

- **Found by** an independent model's test of queries.
- **Symptom.** `0.0'%'` multiplied by 100, `‰` did not multiply, and `0.###E0` and `0.00;(0.00)` had no effect.
- **Cause.** The parser did not track quotes, and a pattern that it rejected passed as a date format.
- **Fix.** Those forms are implemented. Any other pattern with an unquoted `#` is refused.
- **Cost.** Engineering notation gets a 400.
- **Test.** `formats_numbers` in `crates/dunlin/tests/api/conversions.rs`.
