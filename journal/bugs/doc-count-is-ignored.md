# `_doc_count` did not weight buckets

- **Found by** an independent model's test of the known issues.
- **Symptom.** A document with `_doc_count: 45` counted as 1 in every bucket.
- **Cause.** No aggregation read the field.
- **Fix.** In a segment that has the column, each bucket sums it. A value that is no positive 32-bit integer counts as 1.
- **Cost.** Only a footer tells whether a segment has the column, so a date histogram now reads the footer of a segment that lies in one bucket. The shortcut that answered it from the segment's summary is gone, so its test, now `summary_answers_a_count_but_no_histogram`, asserts the opposite. The time was not measured.
- **Test.** `weights_buckets_by_doc_count` in `crates/dunlin/tests/api/aggregations.rs`, and `tests/reproductions/silently_different_results.py`.
