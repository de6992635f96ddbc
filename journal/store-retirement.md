# Backups and moves that lack acknowledged writes

## The problem

Two losses had one cause: a copy of a bucket does not show that it is old or incomplete.

- A restore that lacked the newest log slots opened green and passed `dunlin verify`.
- Nodes that kept running on the original of a moved store acknowledged 744 to 792 writes that were lost (`uninterrupted_indexer_uses_moved_store.py`).

## What proves the end of a log

Nothing names a running stream's newest slot, and nothing can: the object that named it could be missing too. Two states do prove an end.
A released head names no stream. A fenced stream has 16 fences directly after its highest data slot, so a copy without that slot has a gap before them.
`verify` calls a stop clean if every head is in one of these states. That needs no new format, so it works on the buckets of all releases.

## When `verify` fails

| Option | Result |
|---|---|
| Whenever the stop was not clean | Rejected: the manual of 0.4.0 lets programs verify a running or killed cluster, whose bucket is complete. |
| Only with `--backup` | Rejected alone: existing backup scripts would keep passing a bad backup. |
| Record the store's URL | Rejected without a run: one store has several URLs behind proxies. |
| Record the `Last-Modified` of `meta/store-id` in `meta/origin` | Chosen. A copy through the S3 API changes it. `--backup` covers copies that keep dates, and buckets on which no indexer of this release has run. |

It costs two GETs in the background at each start of an indexer, and one PUT per bucket. Nodes still start on a copy that fails, since after a disaster it may be the only one.

## Retirement

| Option, none but the last run | Result |
|---|---|
| Only fence the streams | A fenced indexer starts a new stream and claims its shards again. |
| Make the heads undecodable | Undoing that repeats an ETag, so a delayed swap could succeed. Shards without a head stay open. |
| Read a marker after each claim | The claim changes a head during the copy, and every takeover pays a GET. |
| Read a marker once per stream, between its first slot and its first claim | Chosen. `retire` writes the marker and then fences every stream, so each is fenced or never used. No clock is involved. |

The read runs beside a stream's first takeover. By design it adds up to one round trip to that claim, and nothing to later ones or to writes.
The marker is copied with the bucket, so `dunlin activate` chooses the one copy to use. Activating a copy by its dates was rejected, since two copies would then both run.
Nodes of 0.4.0 ignore the marker.

## What has no fix

| Case | Why |
|---|---|
| A move without `dunlin retire` | A copy leaves no trace in the original. Refusing writes whenever another store is silent would not help with one store. |
| One of several stores is restored from under 10 s before a kill | It is the missing newest slots again. `verify --backup` fails it, since the logs are open. |
| A shard loses its head, claim marker, data objects and log, and [`meta/written-shards`](bugs/deleted-shard-opens-empty.md) is lost too | The bucket then equals one in which the shard is new. |
| The catalog and a shard both lose a longer retention with their logs | No object of either holds it. That takes a log that was given up, or a copy that `verify` now fails. |
| MinIO with several drives skips a write's condition without a read quorum | It answers as for a correct write, and only during a fault, so no start-up check sees it. A read after each write would not help: the fence is already overwritten. |

Each breaks an assumption in `docs/guarantees.md`.
