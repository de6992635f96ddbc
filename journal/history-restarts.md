# Restarting every node from evidence in the bucket

## The problem

Seven scripts showed nodes that outlived a repair or a move, and then lost writes or answered from a dead history. The leader record already ends such nodes,
if someone replaces it by one that descends from none. Nothing did so when the leader had forgotten an epoch, or when a store was moved.

## Data that is given up

The evidence is a shard without a head but with a claim marker or copies, a stream without data that a head needs, or a committed head without any copy.
It outlasts the restart, which also ends the node that found it. So something must record that the restart has happened.

| Option, none but the last run | Result |
|---|---|
| Claim first, then restart | A crash between the two erases the evidence. |
| Restart, then write a marker | The node is ending, and its guard blocks the write. |
| Raise the epoch above the copies' | It separates object keys, but a searcher keeps its catalog and its sequence numbers. |
| Restart every node that joins a leader without a state | A pause beside a failover would then empty caches. |
| Store the record's version under the cause, then restart | Chosen. Whoever finds that the record still descends from that version restarts the history. Any step may be repeated. |

A delayed claim can name a stream that was swept, which looks like a log that was given up. So the sweep leaves a marker, the 19th object of a stream.

A repair now costs one restart of all nodes even if all had been stopped, and up to one for each shard or stream that was given up. A new shard's claim sends one more GET, beside a listing.

Open: the leader has forgotten the epoch, the newer copies are deleted, and the restored head either has its own copy or may be a first claim. The bucket then equals one in which that head is current.

## Moves

| Option | Result |
|---|---|
| Check every generation before a stream's approval | Rejected without a run: no indexer could leave a store that is down. |
| Every node repeats the check | Rejected without a run: 200 searchers on 12 stores would send 880 GETs a second, and a window of 5 s remains. |
| `retire` and `activate` delete the leader record | Rejected: it holds the number of shards. |
| They restart the history, in the record's own format version | Chosen. It reaches all three roles, and an earlier release still reads the record. |

With several stores, a stream's first claim reads the record after the marker, and a coordinator's start checks each store, for up to 3 s if one is down.

## Nodes still start on a copy with an open log

A copy that lacks the newest slots equals, in every byte, the complete bucket of a cluster that was killed a moment earlier. So no check can tell the two apart.
Nodes could refuse both, by the rule of `verify`. That was rejected without a run: the copied bucket of a killed 0.5.0 would no longer open, and after a disaster it is the only one.
`copy_of_an_open_log_without_its_newest_slots_loses_no_write` is the expected failure.

## Two clusters on one store

The manual said that this is not detected. `test_second_cluster_cannot_share_a_store` tries four lists: the store list refuses three, and the generations refuse the one with a copy of the record's store.
It remains possible only if an operator deletes those objects.
