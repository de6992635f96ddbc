# A `case_insensitive` query matched U+017F only on some paths

- **Found by** an independent model's test of 0.5.0 (`case_insensitive_search_depends_on_indexes`).
- **Symptom.** `TASK` matched `taſk` with a histogram or an in-memory index, but not in a scan.
- **Cause.** The expression folds case, but the scan's substring prefilter admitted only the characters whose lowercase form is ASCII.
- **Fix.** It also admits U+017F, the only other character that folds to an ASCII letter.
- **Test.** `folds_the_long_s`.
