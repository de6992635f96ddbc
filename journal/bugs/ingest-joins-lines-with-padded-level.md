# `dunlin ingest` joined lines whose level is padded to eight characters

- **Found by** an independent model's test of the fixes.
- **Symptom.** With Python's `%(levelname)8s` and no time, `    INFO x` became part of the previous record.
- **Cause.** The fix that keeps `    DEBUG = env(...)` in its traceback read every four spaces as indentation.
- **Fix.** Spaces that pad a level to the width of `CRITICAL` are padding, unless an assignment follows.
- **Test.** `ingest_joins_lines_with_padded_level.py`. No cost.
