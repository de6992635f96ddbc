# Repeated values took a searcher past its memory limit

- **Found by** an independent model's test of limits.
- **Symptom.** Six searches within every limit each took a searcher past 2 GB: a long `missing` in a sort or in `terms`, a repeated sort key, `top_metrics`, `docvalue_fields` and `_msearch`.
- **Cause.** Only structures with an estimate were reserved. Sort values, copied keys, scratch buffers, parsed searches and the plan for each distinct mapping had none.
- **Fix.** The allocator counts each thread's bytes. Parsing, compiling, searching a segment, merging, finalizing and writing the response each run as a step (`work_step.rs`), which
  raises the request's reservation to half of what it has allocated. Half, because spare capacity is not resident and the existing estimates leave it out. Plans, parsed searches,
  sort values and final results outlive their step, and are reserved in full. `_msearch` parses each search when it runs.
- **Rejected.** An estimate for each structure: it would miss the next one.
- **Cost.** Two thread-local additions per allocation; not timed. A search that allocates over twice its tenant's share now gets 400, also on a machine with memory to spare and no limit.
  An `_msearch` with a line of over 8 KiB runs 3 searches at a time instead of 16.
- **Tests.** `tests/reproductions/search_values_exhaust_memory.py`: peaks of 301 to 741 MB in one run of a development build, and six kills at 2,048 MB before. The unit tests of `work_step.rs`.
