# A date format became a prefix of an undeclared epoch number

- **Found by** an independent model's test of the [fix for number formats](number-formats-and-template-overflow-differ.md). No release has it.
- **Symptom.** `docvalue_fields`, bucket keys, range bounds and metrics returned `epoch_millis1700000000000`.
- **Cause.** `select_number_format` treated every field that is not a declared date as numeric.
- **Fix.** A date pattern is a prefix only on a declared numeric field, or in an aggregation without a `field`, such as a pipeline.
- **Cost.** OpenSearch also writes the prefix on a dynamically mapped `long`. Dunlin returns the number.
- **Tests.** `tests/reproductions/date_format_prefixes_undeclared_epoch.py`. `formats_numbers` expects a prefix only on declared fields.
