# An update with an equal string in another spelling is no `noop` (open)

- **Found by** an independent model's comparison with OpenSearch: `"Ren\u00e9"` updated with `"René"` raises the version.
- **Cause.** `is_same_value` rejects values whose digits have different sums, and counts those of escapes.
- **Failed attempt** (cfccf2bd). Values with a `\u` escape were parsed regardless. A second test showed that a decoded `\u003a` then hid the colon of a repeated key, so an update that removed that key was lost as a `noop`.
  A bulk of large arrays with such escapes also took 0.59 to 0.68 s instead of 0.24 to 0.31. It was undone, since a needless version is the lesser bug.
- **Tests.** `update_of_equal_string_is_no_noop.py` is expected to fail. `update_keeps_repeated_key_beside_escaped_colon.py` shows the attempt's bug.
