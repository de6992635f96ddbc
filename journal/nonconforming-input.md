# Nonconforming input at ingest

Four kinds of ordinary input lost lines with no fault. Each was reproduced on 0.1.0.

## OTLP: one record failed the batch

The generated types of `opentelemetry-proto` decode strictly, and a client must not retry a 400.

| Option | Outcome |
|---|---|
| Repair the body, then decode strictly | 0.1.0 did this for `"doubleValue":"NaN"`, and one space defeated it. Every new case needs another repair. |
| `serde_json::Value`, or the request tree of `dunlin-dsl` | Both refuse a lone surrogate, and `Value` rounds an integer beyond 64 bits. |
| Own `prost` messages with strings as bytes, and `DocumentCursor` for JSON (chosen) | Records, scopes and resources stay encoded in their parents, so each is decoded alone and fails alone. |

The official types remain as a test dependency, as an independent check of the tags. The handler used to turn errors into replies, which hid
them from the refused-writes metric and the refusal delay. The dispatcher now formats them, after both.

CPU seconds of a whole `dev` cluster for 60,000 records, in three alternating runs of debug builds on a busy machine, show no difference beyond noise:

| Encoding | 0.1.0 | Now |
|---|---|---|
| Protobuf | 0.64, 0.56, 0.75 | 0.62, 0.61, 0.67 |
| JSON | 0.99, 0.84, 0.85 | 0.83, 0.95, 0.91 |

## Other products' paths

`POST /services/collector/event` was index `services`, type `collector`, id `event`, so each line overwrote the last.

| Option | Outcome |
|---|---|
| A list of known paths | The next product loses lines again. |
| Only the types `doc` and `events` | It breaks the documented use of any type, and `/1/events/{dataset}` still overwrites. |
| Refuse versions and common API roots; a bare `POST` with a custom type creates only (chosen) | Known products get a 400 at once. An unknown one gets a 409 from its second line. |

## `dunlin ingest`

| Option for invalid UTF-8 | Outcome |
|---|---|
| Refuse the line, as 0.1.0 did | One truncated character loses a line. |
| Guess Latin-1 | Wrong for every other legacy encoding, and it looks right. |
| U+FFFD and a warning (the first fix) | `Müller` was stored unfindable with exit status 0, and no argument could load it correctly. |
| U+FFFD and a final error, unless `--encoding` or a byte order mark states the encoding (chosen) | No line is lost, and a script notices. `encoding_rs` decodes. |

A byte order mark is unambiguous, so UTF-16 with one, which Windows PowerShell's `>` writes, is decoded. Replacing invalid bytes
alone would store all of a compressed file, where 0.1.0 stored only its valid fragments, so binary data needs a check of its own. The share of control
bytes is not enough: compressed data has 9%, and FIX messages, which separate fields with 0x01, can have more. Binary data must also be invalid UTF-8 and
use six different control bytes. The check runs on each line too, because `cat app.log*` puts rotated `.gz` files after plain text.
That rule missed two of 13 trial files: an empty `.bz2`, which has another magic number, and records in the layout of `wtmp`, which have few different
control bytes. Control bytes between NUL-padded fields now count as binary too.

UTF-16 and NUL padding both have many NULs. They differ in the length of a run: at most 3 inside characters.

## `dunlin tail`

A bucket was read again only when its count changed, and a delete or an overwrite cancels out a new line.

| Option | Outcome |
|---|---|
| `top_hits` by `_doc` in each bucket | It sees only the highest shard. |
| A sum of sequence numbers in each bucket | No aggregation offers it, and equal numbers in two shards cancel out. |
| A `search_after` cursor for each shard in each poll | Exact, but 480 searches a poll at 480 shards. |
| Counts, plus those cursors in rotation (chosen) | Exact, with one more search a poll, without sources. Only a line that a count hides waits for its shard's turn. |
