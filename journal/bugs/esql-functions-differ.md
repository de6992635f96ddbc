# Five ES|QL functions and formats differed from Elasticsearch's

- **Found by:** an independent model's test of 0.5.0 (`grok_drops_repeated_field`, `kql_wildcard_with_space_misses_text`, `esql_to_lower_of_several_values_is_null`, `esql_date_diff_reads_y_as_year`, `esql_tsv_does_not_escape_backslash`).
- **Symptom:** `GROK` kept one value of a repeated name; `KQL("message: *connection reset*")` matched no text; `TO_LOWER` of an array was null; the unit `y` was a year; TSV left backslashes ambiguous. `REPLACE` also read `$10` as `$1`.
- **Cause:** each was written without that case. Elastic's reference pages confirm the units and `TO_LOWER`; KQL and TSV rest on its maintainers' reports.
- **Fix:** each case. KQL keeps the whole pattern for a keyword, and adds its words only in the indexes where the field is text.
- **Test:** `tests/clients/test_esql.py`.
