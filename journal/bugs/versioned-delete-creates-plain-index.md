# A versioned delete created a plain index against its flags

Found by an independent model's test of the fixes of the write path. A fix had caused it, and it was never released.

- **Symptom:** with `require_alias` or `require_data_stream`, the new index blocked the alias or the stream.
- **Cause:** such a delete chose to create an index before either flag was read.
- **Fix:** with `require_alias` it creates nothing, and with `require_data_stream` a stream.
- **Test:** tests/reproductions/versioned_delete_creates_plain_index.py
