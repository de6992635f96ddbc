# A conversion of conflicting types went through text

- **Found by:** an independent model's test of 0.5.0 (`esql_converts_conflicting_field_through_text`, `patterns_fails_beside_numeric_message`).
- **Symptom:** `failed::boolean` was false for 1. `dunlin patterns` failed if one index's first message was a number.
- **Cause:** a column without one type was read as text, and `patterns` passed the bare column.
- **Fix:** a conversion reads each value in its own index's type, or in its JSON type if it does not fit. The command and the page convert the message.
- **Test:** `tests/clients/test_esql_types.py`.
