# Three differences of fields without a stored type

- **Found by** models' comparisons with OpenSearch 3.5. All three are open, and no fix was built.
- **Test.** `undeclared_field_has_no_fixed_type.py`, an expected failure.

| Symptom | Cause | Why it stays |
|---|---|---|
| With a quoted `"7.5"` among floats, `labels.r\*:<5` matches and deletes 10.5 | The field keeps [a later template's text multi-field](bug-numbers-get-later-multi-fields.md) | If the first value was the string, that multi-field is right. Removing it would make a negation on it delete every document. |
| A slop of 150 matches `a b` in `["a", 7, "b"]` | A plain number or boolean adds no position gap | It is in another column, which does not record its position among the strings. |
| `term` of a single word on formatted dates matches nothing instead of failing | The field might hold words | Every such search would need an inspection. |
