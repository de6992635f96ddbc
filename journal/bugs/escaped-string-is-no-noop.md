# An update with an equal string in another spelling was no `noop`

- **Found by** an independent model's comparison with OpenSearch: `"Ren\u00e9"` updated with `"René"` raised the version.
- **Cause.** `is_same_value` rejects values whose digits have different sums, and counted those of escapes.
- **Fix.** Values with a `\u` escape are parsed regardless.
- **Cost.** Not timed: a scan of each changed value, and a parse of those with such an escape.
- **Test.** `update_of_equal_string_is_no_noop.py`.
