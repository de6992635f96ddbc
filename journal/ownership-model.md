# A model of shard ownership

## Problem

The first design lost acknowledged writes in five ways (`journal/log.md`). The search that confirmed the
fixes treated a listing as atomic and had no head swaps. The implementation then changed the protocol in two
more ways: it replays before it swaps the head, and it does not list the stream a second time. Neither
change had been checked.

## The model

`dunlin-model` (stateright) has one shard and three nodes that run the same steps. The upload window is 2,
and a list page holds one key. Uploads and an owner's swaps land at any time after they are sent, and their
responses may never arrive. Owners never look for their seal marker except before deleting, which is
stricter than the real probe every 200 ms.

It checks two properties: every later owner has every record that an earlier owner acknowledged, before or
after the takeover; and a replay for the current head never finds an object missing.

| Slots per node | Slots of other shards | Distinct states | Violations |
|---|--:|--:|--:|
| 2, 1, 0 | 0 | 361,212 | 0 |
| 4, 0, 0 | 3 | 1,654,544 | 0 |
| 2, 1, 1 | 0 | 1,080,314 | 0 |
| 4, 1, 0 | 3 | 7,988,514 | 0 |
| 4, 1, 0 | 0 | 29,222,253 | 0 |

The last three take 4 minutes of CPU time, and run with `cargo test -p dunlin-model -- --ignored`.

The indexer later gained a handover, in which a successor's one swap is both the old owner's release and its own
claim. With that step added, the first two rows have 376,635 and 1,753,442 states and no violation. The larger three
and the step counts below were not run again.

With two stripes a listing is no longer in slot order, so the model now reads the stripes' pages in any order. The first two rows then have 1,061,224 and 13,809,470 states and
no violation. Listing one stripe alone loses a write in 19 steps. A stream with one of its two markers needs no state: a probe may read the other stripe, so it is unsealed.

Each of twelve rules was then removed in turn. Every removal violates a property:

| Removed rule | Violation | Steps |
|---|---|--:|
| As many fences as the window | lost write | 15 |
| Fences follow the highest data slot, not another fence | missing object | 14 |
| Seal before listing | lost write | 17 |
| Keep a confirmed slot when truncating | lost write | 16 |
| Confirm ownership before truncating | lost write | 18 |
| Never delete fences | lost write | 20 |
| Truncate only after the commit is confirmed | missing object | 16 |
| Never resume after an undecided release | lost write | 9 |
| Release only when every record is confirmed | lost write | 11 |
| Swap only the head whose streams were fenced | lost write | 10 |
| A claim keeps naming the earlier streams | lost write | 29 |
| Sweep only a stream that no head names | missing object | 12 |

## A wrong guess

The first version of the model had only this shard's records in the stream, and there "seal before listing"
could be removed with no violation. With one shard, the owner can truncate only after a commit, a commit
changes the head, and so the successor's swap fails and it lists again.

The rule is still needed. A stream is shared: commits of other shards truncate it while an idle shard's head
stays the same. A successor with a stale listing then puts its fences into slots that were just deleted, and
its swap succeeds. The model now has slots that belong to other shards, and finds that schedule in 17 steps.
A model that is smaller than the system can make a necessary rule look redundant; only the removal tests
showed it.
