# Three results depended on a value's spelling

- **Found by** an independent model's reviews, and reproduced against OpenSearch 3.5.

| Symptom | Cause | Fix |
|---|---|---|
| `term` -5 on `text` found `-5` but not `"-5"`. OpenSearch finds neither, since a token has no sign. | It also compared a plain number's whole text. | It compares only tokens. |
| `collapse` on `s.keyword` with `docvalue_fields: ["*"]` returned no key for a number or a date. | The pattern replaced the request for the key, and selects only the strings of `.keyword`. | The collapsed field always has their text. |
| Under a template with `strict_date_optional_time`, `fields` returned `1234-05` as a date. OpenSearch does so only if the field's first value is a date. | That format reads a year and a month. | As without a template, it is too short to be detected. `yyyy-MM` still reads it. |

- **Cost.** None known.
- **Test.** `tests/reproductions/scalar_texts_differ_by_quoting.py`.
