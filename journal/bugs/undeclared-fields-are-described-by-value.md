# `fields` and `_field_caps` ignored the searched type of an undeclared field

- **Found by** an independent model's test of queries, and the differential test.
- **Symptom.** `fields` kept the quotes of `"40"` in a mixed field. `_field_caps` and `_mapping` listed dates in a template's format as text.
- **Cause.** The response was written without knowing which fields are mixed. Footers count only ISO 8601 dates.
- **Fix.** Writing a response records the requested undeclared fields in which a hit has a quoted number, a quoted boolean or `""`. One more search looks for live plain values in those, and the response is written again if it finds any. A listing of fields reads the rows of the strings that a template with a custom format selects.
- **Rejected.** Inspecting every requested field in the first pass would read all footers for each `fields: ["*"]`.
- **Cost.** A response with such a hit reads the footers in its time range, and fails if one is unavailable. Outside a scroll or point in time, that pass may see a newer snapshot than the hits. Under such a template, a listing reads at least one row group of each selected string column in each segment. Neither was timed.
- **Test.** `tests/reproductions/undeclared_fields_are_described_by_value.py`. The differential test now requests `fields` of its mixed fields.
