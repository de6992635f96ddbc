# Leads of queries, administration and the web page

Independent models' tests of 0.3.0 left these without a script. They were run again, the searches beside OpenSearch 3.5.

| Result | Leads |
|---|---|
| As in OpenSearch | The number formats `0.0'%'`, `0‰`, `0.###E0` and `0.00;(0.00)`; a quoted `missing`; a float template's bucket key; `EDT` and `"2026"` as dates; ranges and `include` on dates; `*` in the field of `term` and `range`; `minimum_should_match` without `should`; `-1d` into a repeated hour; invalid alias actions; two `max_docs`; a deletion by `NOT n:abc`; updates with `-0.0`, reordered keys, a repeated `doc` or a lone surrogate |
| A 400 that names the cause | A `buckets_path` with a key or `std_upper`; `gt` with `gte`; `gte` with `include_lower: false`; a multi-field in a template for numbers; a date bound with over 9 digits of fraction; a value that fits a field in only some indexes, also behind a clause on `_index` |
| No loss | A removed policy or delete phase, and `"lifecycle": null`, keep lines forever. A data stream pattern reaches an index that a plain write created. An update whose document the same bulk deletes reports that in `get.error`. |
| Fix undone | [A long word](bugs/long-word-splits-at-other-offset.md), [`.keyword`](bugs/typed-field-has-keyword.md) |
| Fixed | [an epoch template](bugs/earlier-template-hides-later-one.md), [`0,0.[000]`](bugs/number-format-is-ignored.md) |
| Scripts pass | The web page's 15 faults: `tests/reproductions/web_*.py` |

## Open

- Lucene splits some Hebrew words with quotes elsewhere (`documented_names_differ.py`). Segments store token boundaries, so the analyzer stays.
