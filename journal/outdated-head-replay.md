# A takeover that reported a missing log record

## Problem

In the full-scale run, one takeover logged `no object under log-1/.../ holds record 106 of shard 226`. One store machine was saturated, about
1,950 commit uploads had failed, 226 shards were released and 26 streams were sealed with no node down. The audit missed no line, but a lost
acknowledged write would give the same message.

## Candidates

| Cause | Finding |
|---|---|
| The log is truncated past a record that the current head needs | Not found by reading. The bound is the first uncommitted record of all listed shards. A shard is listed before it takes a write, and leaves the list only after its release is decided or its stream has stopped. |
| A record without a sequence number, such as a batch of conflicts, counts as committed too early | Wrong guess: every record takes at least one. |
| A conflict on the release swap is taken for a success | Only after a probe has found the stream unsealed, and then the winning head holds the final commit. |
| The successor replays from a head that has been replaced | Reproduced, with the same message, in 20 of 20 seeds. |

## The race

1. A planned move starts. The owner's commit upload fails repeatedly, so it does not release the shard.
2. After the release timeout, the successor reads the head and sends the seal marker. That PUT is slow too.
3. The upload succeeds. The owner swaps the head, finds no seal marker, and deletes the committed slots.
4. The seal is stored. The successor replays from the old head's position, and the records are gone.

Nothing is lost, since the records are in the new head's segments. Even a replay that ended without an error could do no harm, because the claim
expects the old head's ETag. The successor logged a corruption, waited about 2 s, read the head again and served every line.

The run's node logs were not available, so this is a cause that fits, not a trace of that event. With a current head the error would have repeated
about every 2 s and the shard would have stayed unserved; the report mentions it once, and the audit was complete.

## Options

| Option | Cost | Decision |
|---|---|---|
| Leave it | A false corruption report, and 2 s more without an owner | No |
| Read the head again after every seal | One GET in every failover, and a swap that is in flight can still land later | No |
| After a permanent error, read the head again, and start over at once if it has changed | One GET, only after an error | Chosen. `dunlin verify` already did this. |

In `replay_from_outdated_head_loses_nothing_and_reports_no_corruption`, the successor reported one error in each of 20 seeds before, and none after.

## A second bug

The opposite test deletes log objects that the current head needs. The takeover stops and reports it, as it should. But it kept failing after the
objects were restored, against the documentation, because the replay cached "not found" across attempts. A failed replay now drops those entries.

## A further attempt to reproduce it

Seeds 0 to 299 of `dunlin-sim --log warn`, with its random faults, logged no `holds record` error. So no second cause was found.
