# A script refused a number with a signed exponent

Found by an independent model's test of the clients.

- **Symptom:** a `bucket_script` with a number such as `1e-3` got 400.
- **Cause:** a number ended at the exponent's sign.
- **Fix:** a sign after `e` continues a word that starts like a number.
- **Test:** tests/reproductions/bucket_script_refuses_negative_exponent.py
