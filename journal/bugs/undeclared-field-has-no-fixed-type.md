# Two differences of fields without a stored type

- **Found by** models' comparisons with OpenSearch 3.5. Both are open, and no fix was built. A third, [which deleted numbers as text](keyword-pattern-deletes-template-numbers.md), is fixed.
- **Test.** `undeclared_field_has_no_fixed_type.py`, an expected failure.

| Symptom | Cause | Why it stays |
|---|---|---|
| A slop of 150 matches `a b` in `["a", 7, "b"]` | A plain number or boolean adds no position gap | It is in another column, which does not record its position among the strings. |
| `term` of a single word on formatted dates matches nothing instead of failing | The field might hold words | Such words are stored and must stay searchable. A deletion that negates it already gets 400. |
