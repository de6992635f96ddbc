# What a partial result searches

The chosen option was later replaced by leaving the shard out: [bugs/partial-result-has-deleted-document.md](bugs/partial-result-has-deleted-document.md).

## Problem

In a store outage no owner can renew its lease, so no view is confirmed. A search that allowed partial results then ran on the root's cached
view, which is as old as that root's last search of the index. It returned documents and indexes that had been deleted 30 s before. The label
says that rows may be missing, not that deleted ones are back. The simulation missed it, because it exempted labelled shards from every freshness check.

## Options

The simulation now fails any search, labelled or not, that returns a row which was deleted or overwritten 5 s before.

| Option | Failed seeds of 600 | Other cost |
|---|--:|---|
| The cached view, even if only when the owner gives no other | 13 | |
| The cached view if it is under 5 s old | Not run | A search waits 8 s for a confirmed view, so this would almost never apply. |
| Always leave the shard out | Not run | Nothing can be searched during a store outage. |
| The owner's newest view, without any check | 1 | An owner that is cut off from the store cannot see its seal marker, so it answers after it was replaced. |
| The owner's newest view, if it can rule out a successor | 0 | One flag in the heartbeat response. Chosen. |

The first and the fourth are the removed rules `no-cached-view` and `successor-check` of `remove_safety_rules.py`.

## Ruling out a successor without the store

`has_leader_contact` does not help: it needs a fresh leader record, so it is false in every outage. Any answer of a leader is too weak, since that
leader may be cut off together with the owner. So a leader calls its assignment current if its record is fresh, or if every indexer has sent it a
heartbeat within 2 s. An indexer never returns to a lower term, so then none of them follows another leader. The owner needs such answers without
a gap of 2 s since the end of its lease. Otherwise the shard could have moved away and back unnoticed.

The owner first makes every durable write visible. The root asks only after its normal check has failed, so other searches send nothing more.
An unconfirmed view reports deleted indexes and mapping versions like any other, which also exposes an old catalog entry. That search then gets 503,
because the catalog needs its lease.

## Limits

- If an indexer or the leader fails during the outage, all shards are left out until the store returns.
- If a leader and all its indexers lose the store and the network together, and new indexers take over elsewhere, the old nodes cannot tell that from
  an outage. Their searchers return old, labelled results.
