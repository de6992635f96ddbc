# One rule for the deadlines of all changes

## Problem

0.5.0 gave each RPC a deadline on the receiver's clock (`bugs/late-request-replaces-later-change.md`), but each caller chose its length and
decided by itself whether to wait for it. Three callers chose wrongly: rsyslog's write policy sent 5 minutes, a key's invalidation dropped a write
and answered at once, and the creation of an index travelled as a read. A forwarded read also restarted its timeout at the forwarder.

## Options

| Option | Result |
|---|---|
| Repair the three callers | Not built. Any later `select!` or timeout around a change would bring the bug back. |
| Sleep 8.5 s after dropping a write | Not built. It covers one caller, and delays a 401 when nothing is in doubt. |
| Pass a tracker of attempts to every function | Not built. A handler can forget it, and it would cross the forwarding of reads. |
| **Record attempts in the RPC client, in a task-local scope** | Chosen. |
| Send creations only directly, never forwarded | Not built. A write to a new index would fail while one searcher's link to shard 0 is down. |
| Remember creations only in the owner's memory | Not built. Shard 0 can leave a node and return within one deadline. |
| Wait for the first copy's deadline after a forwarded success | Not built. Such a write would take 8 s, and so would one in a failover of shard 0. |
| **Give a batch of creations an id, recorded like an administrative request** | Chosen. |

## Design

`rpc/changes.rs` holds the rule. The RPC client shortens the deadline of every call of a change to 8.5 s. A sender that wants longer repeats
the call, or extends it by asking for its progress, 8.5 s at a time. `run_change` returns an error only after the last deadline if an attempt is unanswered.
If it is dropped, `run_request`, which wraps every HTTP handler, does that wait. Only calls with `Rpc::IS_CHANGE` count as unanswered: counting
a progress request that was in flight would have delayed ordinary refusals to 8.5 s.

Creations now fill the catalog's table of decisions too, so that table got shares: a tenant may hold fewer records than are free.

## Cost

- A 401 for a write in progress can come up to 8.5 s later.
- A creation that is refused, or finds that its index exists, waits for one log write. An invalid name is refused before that, by the sender.
- One allocation per batch, and one task-local look-up per call. Neither was measured by itself.

## Tests

The simulator's `late-changes-expire`, with the removed rules `attempt-deadline`, `dropped-change` and `repeated-creation`.
