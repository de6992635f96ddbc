# Leads of the write path and the clients

Independent models' tests left these without a script.

## Fixed

| Lead | Record |
|---|---|
| A deleted id in the head | [bugs/deleted-id-stays-in-head.md](bugs/deleted-id-stays-in-head.md) |
| Altered external versions | [bugs/external-version-is-altered.md](bugs/external-version-is-altered.md) |
| One condition makes every update count in full | [bugs/valid-updates-get-item-errors.md](bugs/valid-updates-get-item-errors.md) |
| Mappings past the limit of a message | [bugs/oversized-metadata-duplicates-lines.md](bugs/oversized-metadata-duplicates-lines.md) |
| A failing merge postpones expiry | [bugs/failing-merge-postpones-expiry.md](bugs/failing-merge-postpones-expiry.md) |
| Uploads without a checksum | [bugs/changed-upload-is-acknowledged.md](bugs/changed-upload-is-acknowledged.md) |
| Wide documents on many cores | [bugs/wide-documents-exceed-memory.md](bugs/wide-documents-exceed-memory.md) |
| The repeated hour of daylight saving; a column read as a fraction | [bugs/ingest-ignores-suffix-of-time.md](bugs/ingest-ignores-suffix-of-time.md) |
| `--no-parse-time` drops a CRI line's time | [The manual](../docs/command-line.md): it is stored as `time`. |
| Colliding keys in CSV | [bugs/search-csv-drops-values-of-colliding-keys.md](bugs/search-csv-drops-values-of-colliding-keys.md) |
| Concatenated deflate streams | [bugs/deflate-body-drops-trailing-lines.md](bugs/deflate-body-drops-trailing-lines.md) |
| An oversized OTLP record | [bugs/otlp-record-fails-whole-request.md](bugs/otlp-record-fails-whole-request.md). A request with no other record still gets 400, since many exporters log no partial success. |
| `inf` before a space | [bugs/non-finite-before-whitespace-refused.md](bugs/non-finite-before-whitespace-refused.md) |
| A half-closed connection | [bugs/half-closed-request-gets-no-response.md](bugs/half-closed-request-gets-no-response.md) |
| `GET /`, `--since 09:30:00`, a lone surrogate in CSV, a truncated page | [bugs/clients-misread-responses.md](bugs/clients-misread-responses.md) |
| rsyslog without a timeout | [bugs/rsyslog-waits-forever-after-host-crash.md](bugs/rsyslog-waits-forever-after-host-crash.md) |
| The memory of an export | [bugs/search-all-holds-large-pages.md](bugs/search-all-holds-large-pages.md) |
| An indented JSON line | [bugs/ingest-splits-event-at-indented-json.md](bugs/ingest-splits-event-at-indented-json.md) |
| `--year` with a late December line | [bugs/ingest-year-advances-after-late-line.md](bugs/ingest-year-advances-after-late-line.md) |
| A get with `version=0` | [bugs/get-accepts-version-zero.md](bugs/get-accepts-version-zero.md) |
| An overwrite that 0.1.0 stored outside the id window | [bugs/upgrade-reverses-overwrite.md](bugs/upgrade-reverses-overwrite.md) |
| The memory of `dunlin tail` | [bugs/tail-holds-large-pages.md](bugs/tail-holds-large-pages.md) |

## Tried, and did not occur

- 0.2.0 and 0.3.0 stored an overwrite outside the id window as one row, which a get and an update read after the upgrade.
- `--year` on a chronological file from December to February gave the right years.
- An indexer with 512 MiB under 80 MiB bulks from 8 peers peaked at 287 to 450 MiB in nine runs. One of their 312 bulks got a 503, whose reason was not recorded.
- No bulk with a 429 had updated a document in three runs of `random_updates_time_out.py`.

## Not tried

- Filebeat, Fluent Bit, Vector, the Collector and the Java, Go and Ruby clients.
