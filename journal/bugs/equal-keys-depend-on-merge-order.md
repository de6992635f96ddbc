# A key that is a date in one index and a number in another was shown as either

- **Found by** an independent model's test of 0.5.0, without a script, and earlier for `multi_terms`.
- **Symptom.** `terms` had `key_as_string` in 24 of 30 equivalent searches.
- **Cause.** The two keys are equal, and a merge kept the one that came first. The same held for 7 and 7.0.
- **Fix.** A merge keeps a date before a float, and that before an integer.
- **Test.** `shows_equal_keys_of_different_types_alike`.
