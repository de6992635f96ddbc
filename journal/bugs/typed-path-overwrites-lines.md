# Another product's ingest path overwrote each line with the next

Found by an independent model's test of the known bugs.

- **Symptom:** three lines sent to `/logs/http/TOKEN` with `PUT`, or with a URL parameter, got 2xx, and one was stored.
- **Cause:** those two forms were taken as proof of an Elasticsearch 6 client.
- **Fix:** a custom type only creates, unless the URL has `op_type`, `version` or `if_seq_no`.
- **Cost:** an Elasticsearch 6 client that overwrites under a custom type gets 409, and must use `_doc`. `refuses_the_ingest_paths_of_other_products`
  expected `PUT` to overwrite, and now expects that 409.
- **Test:** tests/reproductions/typed_path_overwrites_lines.py
