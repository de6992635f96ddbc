# The web page changed or dropped stored values

Found by an independent model's test of the web page in Chromium.

- **Symptom:** `1.10` showed as `1.1`. An export lost one of two colliding keys and the assigned time. An empty `log` hid the `message`.
- **Cause:** the page used the result of `JSON.parse`, and took the first candidate field in the line's order.
- **Fix:** each hit keeps the text of its `_source`, which is split into members without conversion. An export adds a missing `@timestamp`. The summary takes the first non-empty field in order of precedence.
- **Cost (by design, not measured):** the browser scans each response again. An exported line without a time has one more field, so the existing export test now also checks that field.
- **Tests:** tests/reproductions/web_expanded_line_alters_numbers.py, tests/reproductions/web_export_drops_values_of_colliding_keys.py, tests/reproductions/web_export_omits_assigned_timestamp.py, tests/reproductions/web_summary_prefers_empty_message_field.py
