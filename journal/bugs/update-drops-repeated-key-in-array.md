# An update that added a repeated key in an array was a noop

Found by an independent model's test of the fixes of the write path. 0.3.0 has it too.

- **Symptom:** `[{"name":"old"}]` stayed after an update to `[{"name":"added","name":"old"}]`.
- **Cause:** values were compared after parsing, which keeps a key's last value.
- **Fix:** a value that loses a member in parsing equals only its own text.
- **Test:** tests/reproductions/update_drops_repeated_key_in_array.py
