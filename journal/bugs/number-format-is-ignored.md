# The number format `0,0.[000]` was ignored

- **Found by** an independent model's test of aggregations.
- **Symptom.** The response was a 200 without `value_as_string`.
- **Cause.** A number pattern with digits in its suffix is unsupported, but this one is also a valid date pattern of literals.
- **Fix.** An unsupported pattern with a `0` before its first letter gets a 400. Java moves those digits into the number, and OpenSearch writes `1,2,3,4.500[]`.
- **Cost.** A date pattern without `yy`, `MM` or `dd` must quote such a `0`.
- **Test.** `formats_numbers` in `crates/dunlin/tests/api/conversions.rs`.
