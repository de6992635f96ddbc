# Loading an export joined unrelated lines

- **Found by** an independent model's test of unreleased changes.
- **Symptom.** A line that had been joined from parts got the next line appended when it was loaded again.
- **Cause.** It kept the `P` tag of its first part.
- **Fix.** A completed line has the tag `F`.
- **Test.** `ingest_of_export_joins_unrelated_lines.py`. No cost.
