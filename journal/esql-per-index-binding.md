# ES|QL binds and pushes down in each index

## Problem

0.5.0 merged the descriptions of a field over all indexes, and wrote one clause for all of them, by name. Each index then resolved that name by the rules of `_search`. An independent test found both failure modes:
a clause that meant something else than the column (`bugs/esql-pushdown-changes-rows.md`), and one index that took the type, the clause or the answer from all others (`bugs/esql-one-index-nulls-columns.md`,
`bugs/esql-scans-beside-other-type.md`). Values that did not fit were null without a trace.

## Design

- The request has only comparisons, as computed filters. `plan/table_filter.rs` derives each index's clause when it compiles the request for that schema. For strings and the row's time, the clause is built from the column's own path and
  conversion, so the two cannot differ. Other types still go through the field's name, which keeps the shortcuts of `_search`; a literal that it refuses leaves only the test of each row.
- `table/description.rs` resolves a field in one index, and never fails. The binder unifies only the types of the indexes that have the field.
- A conversion reads a `Mixed` column, whose cells have each index's own type.
- A sort or a `STATS` that `_search` can answer is tried first, and repeated on the columns if its response shows a value that the column reads otherwise.

## Options

| Question | Option | Outcome |
|---|---|---|
| Where to derive clauses | In the binder, one per schema, guarded by index names | Not built: the request would grow with the schemas, of which there can be 40,000. |
| | At compilation | Chosen. The two hashes that ignore a time range, for priorities and routing, had to learn computed filters. |
| Counting misfits | In the query's own search | Not built: its clauses skip exactly those rows. |
| | A second search, only if the stored kinds allow a misfit in a field that the first one reads | Chosen. It has its own snapshot, which a count tolerates. |
| Its candidates in an inferred date | Every value | 80 ms instead of 5 for a range of 1 M lines |
| | Skip columns that the footer or their order shows to have only dates | 6.7 ms instead of 6.3 |
| A fraction in a `long` whose stored kinds lack it | Run the query again with a `double` | Built, in 2c37b1c2, and removed: a tester showed that the type, and so `status / 100`, then depended on the selected rows (`esql_type_depends_on_selected_rows`). |
| | Count it as a misfit | Replaced: the column keeps it. |
| Ties | Append the time and `_doc` as keys | 13.6 ms instead of 5.9 |
| | A flag for the direction of ties | 8.7 ms instead of 10.7 |
| `@timestamp` as `date` beside `date_nanos` | Each index's own precision | Chosen later, with a sort key that does the same (`bugs/esql-column-type-changes-values.md`). |
| Types without a common one, such as `long` and `text` | Choose one, and treat the rest as misfits | Not built: the choice would depend on the set of indexes. As in Elasticsearch the column needs a conversion; the error names an index of each type, and a null column has a `Warning`. |

## Cost

Medians of 9 alternating, uncached queries on 1 M lines, with two `dunlin dev` clusters of development builds on 3 shared cores. That setup is noisy: `LIKE` looked 58% slower, and 52% faster with the clusters swapped.

| Query | Before, ms | After, ms |
|---|--:|--:|
| Two comparisons and a count | 5.6 | 4.3 |
| A range of a number with 200 misfits, so with a second search | 11.9 | 13.0 |
| Its average by level | 66.9 | 68.6 |
| A range of an inferred date, with a second search | 6.3 | 6.7 |
| A sort by a declared date, as text and as a number | 87.9, 8.4 | 92.7, 5.5 |
| `MV_FIRST` of integers and fractions | 24.4 | 18.9 |
