# Leads of the write path and the clients

Independent models' tests left these without a script.

## Fixed

| Lead | Record |
|---|---|
| A deleted id in the head | [bug-deleted-id-stays-in-head.md](bug-deleted-id-stays-in-head.md) |
| Altered external versions | [bug-external-version-is-altered.md](bug-external-version-is-altered.md) |
| One condition makes every update count in full | [bug-valid-updates-get-item-errors.md](bug-valid-updates-get-item-errors.md) |
| Mappings past the limit of a message | [bug-oversized-metadata-duplicates-lines.md](bug-oversized-metadata-duplicates-lines.md) |
| A failing merge postpones expiry | [bug-failing-merge-postpones-expiry.md](bug-failing-merge-postpones-expiry.md) |
| Uploads without a checksum | [bug-changed-upload-is-acknowledged.md](bug-changed-upload-is-acknowledged.md) |
| Wide documents on many cores | [bug-wide-documents-exceed-memory.md](bug-wide-documents-exceed-memory.md) |
| The repeated hour of daylight saving; a column read as a fraction | [bug-ingest-ignores-suffix-of-time.md](bug-ingest-ignores-suffix-of-time.md) |
| `--no-parse-time` drops a CRI line's time | [The manual](../docs/command-line.md): it is stored as `time`. |
| Colliding keys in CSV | [bug-search-csv-drops-values-of-colliding-keys.md](bug-search-csv-drops-values-of-colliding-keys.md) |
| Concatenated deflate streams | [bug-deflate-body-drops-trailing-lines.md](bug-deflate-body-drops-trailing-lines.md) |
| An oversized OTLP record | [bug-otlp-record-fails-whole-request.md](bug-otlp-record-fails-whole-request.md). A request with no other record still gets 400, since many exporters log no partial success. |
| `inf` before a space | [bug-non-finite-before-whitespace-refused.md](bug-non-finite-before-whitespace-refused.md) |
| A half-closed connection | [bug-half-closed-request-gets-no-response.md](bug-half-closed-request-gets-no-response.md) |
| `GET /`, `--since 09:30:00`, a lone surrogate in CSV, a truncated page | [bug-clients-misread-responses.md](bug-clients-misread-responses.md) |
| rsyslog without a timeout | [bug-rsyslog-waits-forever-after-host-crash.md](bug-rsyslog-waits-forever-after-host-crash.md) |
| The memory of an export | [bug-search-all-holds-large-pages.md](bug-search-all-holds-large-pages.md) |
| An indented JSON line | [bug-ingest-splits-event-at-indented-json.md](bug-ingest-splits-event-at-indented-json.md) |
| `--year` with a late December line | [bug-ingest-year-advances-after-late-line.md](bug-ingest-year-advances-after-late-line.md) |
| A get with `version=0` | [bug-get-accepts-version-zero.md](bug-get-accepts-version-zero.md) |
| An overwrite that 0.1.0 stored outside the id window | [bug-upgrade-reverses-overwrite.md](bug-upgrade-reverses-overwrite.md) |
| The memory of `dunlin tail` | [bug-tail-holds-large-pages.md](bug-tail-holds-large-pages.md) |

## Tried, and did not occur

- 0.2.0 and 0.3.0 stored an overwrite outside the id window as one row, which a get and an update read after the upgrade.
- `--year` on a chronological file from December to February gave the right years.
- An indexer with 512 MiB under 80 MiB bulks from 8 peers peaked at 287 to 450 MiB in nine runs. One of their 312 bulks got a 503, whose reason was not recorded.
- No bulk with a 429 had updated a document in three runs of `random_updates_time_out.py`.

## Not tried

- Filebeat, Fluent Bit, Vector, the Collector and the Java, Go and Ruby clients.
