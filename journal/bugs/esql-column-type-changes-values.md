# An ES|QL column's type changed the values of an index

- **Found by** independent tests (`esql_reads_overflow_in_two_ways`, `esql_omits_fraction_of_unlisted_field`, `test_type_in_another_index_changes_no_match`).
- **Cause.** Each value was converted to the type of its column, which other rows and indexes decide.

| Symptom | Fix |
|---|---|
| After one fraction, `id == 9007199254740993` also matched `...992`. | A `double` column keeps integers from 2^53 on. Two integers compare exactly; beside a double, as in a declared `double` field, an integer is rounded. Such a look-up now uses the index, and the second search for rounded sort keys is gone. |
| A fraction in an index whose table of types was full was null, with a warning. | A `long` column keeps it, and computes with it as a double. Making the column a `double` would change `status / 100` in every other index. |
| Beside a `date_nanos` index, `@timestamp == "...05Z"` missed the lines of that millisecond in a `date` index. | Each index reads its own precision, also in the search that sorts (`SortField::keeps_field_precision`). Pruning by time already covered whole milliseconds, so no scan is needed. |
| `1e400` passed `> 5`, and was shown as null. | A fetched row reads it as the segment stores it, as the largest double. |

- **Cost.** A `long` column can hold a fraction. `MIN` and `MAX` of doubles from 2^53 on take a second search. On 500,000 lines and three shared cores, medians of 9 alternating
  queries before and after: an id in such a column 44.9 and 3.0 ms, the newest lines beside `date_nanos` 1.7 and 2.2 ms, and a `SUM` of an expression 96 and 107 ms.
- **Not changed.** `failed == 1` over a `long` and a `boolean` index gets a 400 that names both, as in Elasticsearch. Any answer would have to make one index's values null, or guess a conversion that `failed::long` states.
- **Test.** `test_rows` in `tests/clients/test_esql_types.py`.
