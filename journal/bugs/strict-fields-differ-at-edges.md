# Strict fields misjudged padded numbers, nanosecond dates and flat objects

- **Found by** an independent model's review of the fix for strict fields.
- **Symptom.** A strict `byte` refused `" 1"`, and a strict `date_nanos` accepted 1960 and 2300. `subobjects: false` in a dynamic template did not admit dotted keys.
- **Cause.** No conversion trimmed a number, `date_nanos` had no bounds, and a template for objects kept no write option.
- **Fix.** Declared numeric fields trim their text, in searches too, but a strict `long` still refuses padding. A strict `date_nanos` spans 1970 to 2262. The template keeps its option.
- **Cost.** A stored `" 1"` in a declared numeric field is now 1, where it was absent.
- **Test.** The `strict_*` tests in `dunlin-dsl`, and `reads_padded_numbers` in `crates/dunlin/tests/api/conversions.rs`.
