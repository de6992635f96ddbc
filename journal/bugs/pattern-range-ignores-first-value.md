# A range on a field pattern skips quoted numbers that came first (open)

- **Found by** an independent model's test of 54f0638, which caused it.
- **Symptom.** Under a template for strings, `labels.*:<4` finds none of `"200"`, `"31"`, `5` and `"7"`. 0.3.0 finds the first two, as text.
- **Cause.** A field of only numbers, some of them unquoted, is compared as numbers, since nothing records its first value.
- **No fix was tried.** It needs a stored first type. That commit stays, since [its bug](keyword-pattern-deletes-template-numbers.md) deleted documents.
- **Test.** `pattern_range_ignores_first_value.py`, expected to fail.
