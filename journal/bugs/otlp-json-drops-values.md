# Nonconforming OTLP JSON lost values

Found by an independent model's test of requests that write or delete.

- **Symptom:** with a 200, a plain object with a member such as `int_value` lost its other members. So did a plain `kvlistValue`, an attribute without `value`,
  and a nonconforming `severityNumber`. A nested `{}` became null.
- **Cause:** one member of `AnyValue` decided the whole object, and lists skipped unknown members.
- **Fix:** an object is an `AnyValue` only if it has just that message's members, and one of them is set. Anything else is stored whole.
- **Not changed:** unknown members of a record or a scope are ignored, as OTLP's JSON encoding requires of a receiver.
- **Test:** tests/reproductions/otlp_json_drops_values.py, and `stores_nonconforming_json_records`.
