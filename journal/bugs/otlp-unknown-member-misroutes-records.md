# An unknown member of an OTLP value changed the record's index

Found by an independent model's test of the fixes of the write path. A fix had caused it, and it was never released.

- **Symptom:** `stringValueStrindex: 0` beside `stringValue` sent records to `logs-unknown_service`.
- **Cause:** any unknown member made the value a plain object.
- **Fix:** that member of newer OTLP versions is ignored, and `service.name` is read from `stringValue` beside any other.
- **Test:** tests/reproductions/otlp_unknown_member_misroutes_records.py
