# An external version was stored as another number

- **Found by:** an independent model's test.
- **Symptom:** with `external_gte`, version `1767323045123456788.0` overwrote `1767323045123456789.0`. All versions above 2^63-1 were equal.
- **Cause:** `Node::read_integer` fell back to an `f64` and a saturating cast.
- **Fix:** it reads the decimal digits of a large number, and refuses a value outside `i64`. This holds for every integer parameter.
- **Cost (by design):** a parameter above 2^63-1 gets 400. No format change.
- **Tests:** `tests/reproductions/external_version_is_altered.py`, `reads_integers_exactly_or_fails`.
