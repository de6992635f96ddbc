# Tenants and keys

## Problem

A cluster holds about 40,000 indexes of many companies. One must not learn another's data or index names, a revoked key must stop working on 1,500 nodes
within 5 s, and the check runs on every search and bulk. Nothing here was compared by benchmark; the figures for the options are arithmetic.

## Wildcards

| Option | Cost of `*` for a tenant with 10 indexes | Leaks |
|---|---|---|
| Resolve, then filter the result | 40,000 entries sent and scanned | "No such index" and `allow_no_indices` depend on others' indexes, and each caller must remember to filter. |
| Chosen: pass the key's patterns to the catalog | 10 entries | None. The patterns are part of a cached lookup's key. |
| Rewrite the expression, up to 0.3.0 | 10 entries | The rewritten text lost the client's meaning: [an alias leak](bugs/alias-added-to-every-index.md) and [hidden indexes](bugs/wildcard-selects-hidden-index.md). |

For each pair of a term and a key's pattern, the catalog scans the names with the longer literal prefix, and keeps those that match both.
Date math is evaluated before the check, and may not produce a comma.

A plain name is checked against the key before the catalog is asked, so the 403 is the same whether or not the index exists. Access follows names, as in
Elasticsearch: an alias opens its indexes, so making one needs the admin privilege on both names. Templates can add aliases to anyone's new index, which
is why there is no level between "monitor" and "cluster admin".

## Revocation

| Option | Catalog reads per second, 1,500 nodes with 1,000 active keys each |
|---|---|
| Read the key on each request | one per request, and a round trip on each |
| Cache each key for 3 s | 500,000 |
| Push revocations | 0, but a node that is cut off keeps the key |
| Chosen: cache keys under one generation value, read every 1.5 s while keys are in use | 1,000 |

A revocation writes the key and then replaces the generation, and every node reloads the keys that it uses. A generation is trusted for 4.5 s from the
*start* of its read, so a slow answer cannot stretch the bound. The price is that keys fail with 503 once the catalog has been unreachable for that long,
even for a search that needs no catalog. The bound was preferred. The cluster secret keeps working.

Secrets are 192 random bits, so one SHA-256 is enough, and no password hash is on the request path. For the same reason there are no users with chosen
passwords: basic authentication takes a key's id and secret. With a key, the API's share of a search's CPU did not change measurably (6.3% against 6.5%,
one run each).

## Scroll ids and tokens

A point in time's number is not a secret, so the id that clients get is signed with the cluster secret and the key's id. A scroll id holds its search, and
the signature also keeps a forged one from reaching the decoder.

Session tokens hold no names and are not signed. Review found one way to hurt others with them. A node remembers what each connection has read, and a
proxy shares connections between tenants. A search with a made-up token and `allow_partial_search_results` succeeds with a failed shard, and the code copied
the token into the connection's memory, where it would fail every later search of that shard. Now only shards that answered are remembered.

## Browsers

Without a secret, any web page could post to `localhost:9200`, and with DNS rebinding it could read too. Requiring a JSON `Content-Type`, as Elasticsearch
does, stops only the first and breaks `curl -d`. Dunlin checks `Sec-Fetch-Site`, or `Origin` against `Host` for older browsers, and without a secret it
accepts only `localhost` and IP addresses as `Host`. The origin check stays on with a secret, since browsers remember basic credentials.

## Amplification

Limits on the body are not enough where a small input is repeated. A 100 MiB bulk of empty documents is 6.5 million items, so actions are limited. The
URL's index name and source filter were copied into every item, which with a 60 KB URL is 60 GB; now the URL is limited, the filter is shared and the name
is truncated. An OTLP resource is copied into each of its records, so the resulting documents count against the body limit.

## The matrix test

Every route of the table is called with no credentials, a wrong secret, a wrong key secret, a revoked key, and monitor, read, write, admin and cluster
admin keys. Tenants call it on their own index and on wildcards, and on another tenant's index, alias, data stream and a missing name. No response may hold
the other tenant's marker, the four refusals must be identical, and the other tenant's indexes must be unchanged at the end.

## Non-interference

The matrix looks for a marker, so it would miss a leak through a count, a status or a score. A second test records one tenant's responses to 236
requests, lets another tenant create indexes and aliases and fill the caches with the same requests, and requires the same bytes again. It found
no difference. Writes are left out of it, because sequence numbers do reveal how much is written to a shared shard.

## Not done

Rates are per node. The index limit can be overshot by nodes that create indexes at the same moment. [tenant-isolation.md](tenant-isolation.md) covers floods.
