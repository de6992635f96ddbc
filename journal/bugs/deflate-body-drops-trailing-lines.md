# A `deflate` body lost what followed its first stream

Found by an independent model's test of the core.

- **Symptom:** a bulk of two concatenated zlib streams got 200 without errors, and 3 of its 6 lines were stored.
- **Cause:** the decoder stops at the end of a stream, and the remaining input was not checked.
- **Fix:** any bytes after the compressed data give a 400. Unlike gzip and zstd, zlib defines no concatenation.
- **Test:** tests/reproductions/deflate_body_drops_trailing_lines.py
