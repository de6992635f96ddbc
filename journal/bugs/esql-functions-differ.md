# Five ES|QL functions and formats differed from Elasticsearch's

- **Found by:** an independent model's test of 0.5.0 (`grok_drops_repeated_field`, `kql_wildcard_with_space_misses_text`, `esql_to_lower_of_several_values_is_null`, `esql_date_diff_reads_y_as_year`, `esql_tsv_does_not_escape_backslash`).
- **Symptom:** `GROK` kept one value of a repeated name; `KQL("message: *connection reset*")` matched no text; `TO_LOWER` of an array was null; the unit `y` was a year; TSV left backslashes ambiguous. `REPLACE` also read `$10` as `$1`.
- **Cause:** each was written without that case. Elastic's reference pages confirm the units and `TO_LOWER`; KQL and TSV rest on its maintainers' reports.
- **Fix:** each case. KQL keeps the whole pattern for a keyword, and adds its words only in the indexes where the field is text.
- **Test:** `tests/clients/test_esql.py`.

## A review of every function

Each function was read for several values, nulls and large numbers. These were null or wrong without an error, and are in `test_functions`, `test_refusals` and `test_rows`:

| Input | Now |
|---|---|
| `URL_DECODE` of several values; of `100%` | Each value; null, as its reference page says |
| `IN` with a list as a parameter | Tests each element |
| `CIDR_MATCH` with an invalid constant block, which matched nothing, and neither did its negation | 400 |
| `TO_DATE_NANOS` of a double | The date |
| Arithmetic, `ABS`, `ROUND`, `SUM` and `TO_LONG` of an integer from 2^63 on | Exact up to 2^64 |
| `MV_SUM` whose partial sum overflows | The sum |
| `ROUND` to digits that a double lacks, which could change the last one | The argument |
| A date on 9999-12-31, which often means "never", in `DATE_DIFF`, `DATE_EXTRACT` or a sum with months | The result |
| `TO_LONG` of a `date_nanos` in its last days of 2262 | Its nanoseconds |
| `CIDR_MATCH` with a list of blocks | Tests each |
| A conversion that no value survives, such as `long` to `ip` | 400 |
| `LOCATE` from a negative position, which started at 1 | Counts from the end, as `SUBSTRING` does |

An overflow, a failed conversion or several values where one is expected still give null without Elasticsearch's `Warning`. That was not built: indexes and cached results skip the rows that it would count.
