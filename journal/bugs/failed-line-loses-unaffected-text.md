# A failed line lost text that no processor could remove

- **Found by** an independent model's test of 0.5.0: `repair_discards_text_that_no_processor_removes`.
- **Symptom.** Only the error was stored if the line had a `\u` escape or a captured name as a substring, or if a pipeline had any `gsub`.
- **Cause.** The check searched the raw text, and took every redaction for a removal of everything.
- **Fix.** It compares parsed keys, or whole words if the line is not JSON. Redactions run on the failed line. See [the design](../write-outcomes.md), which has the open case.
- **Test.** `failed_line_keeps_the_text_that_its_redactions_leave` in `incomplete_documents.rs`.
