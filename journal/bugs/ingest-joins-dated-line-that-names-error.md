# `dunlin ingest` joined a dated CSV line to the previous one

- **Found by** an independent model's test of the clients.
- **Symptom.** `"2026-01-02T12:20:00Z","app","java.io.IOException: closed"` became part of the previous document. 0.3.0 did not do that.
- **Cause.** `names_exception` accepted any text without a space that ends in `Error` or `Exception`.
- **Fix.** A type's name has no column separator or quote, and does not start with a digit.
- **Failed attempt,** found by an independent model's test of the first fix: the `;` of a color code counted as a separator (`ingest_splits_coloured_docker_trace.py`).
- **Test.** `ingest_joins_dated_line_that_names_error.py`.
