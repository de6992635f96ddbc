# OTLP protobuf rejected a record of 34 nested objects

Found by an independent model's test of the fixes of the write path.

- **Symptom:** the record was counted in `partial_success`, although documents may nest 128 levels and the same record was stored from JSON.
- **Cause:** prost stops at 100 nested messages, and an object takes three.
- **Fix:** arrays and objects stay encoded until they are written, one level at a time, up to the limit of a document.
- **Rejected:** prost's feature `no-recursion-limit`, with which nested unknown groups would overflow the stack.
- **Test:** tests/reproductions/otlp_protobuf_drops_nested_record.py, and `converts_protobuf_objects_up_to_the_nesting_limit`.
