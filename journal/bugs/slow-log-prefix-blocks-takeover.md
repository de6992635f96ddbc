# A slow log prefix blocks the takeover of an indexer that has just died (open)

- **Found by** the design's own review, and reproduced by an independent model's test of the known limits.
- **Symptom.** If an indexer dies within about 7 s after one of its two log prefixes stops answering, its shards are unserved until that prefix answers. Nothing is lost.
- **Cause.** One upload to either prefix acknowledges a write, so a successor must fence and list both.
- **Why no takeover can fix it.** Suppose that the last slot went to the silent prefix, was acknowledged, and the writer then died. The other prefix holds the same objects as if
  that slot had never been sent. A successor that proceeds loses an acknowledged write in the first case, and cannot tell it from the second.
- **The model** confirms it. With the defect `ListOneStripe`, `removing_any_rule_violates_a_property` in `dunlin-model` finds a violation, although that successor still seals both prefixes.
- **What would not.** Acknowledging only after both prefixes have a slot lets a successor use either, but then one slow prefix stops all writes. If the writer may continue after marking a prefix as retired in the
  other, the same holds for the marker: it may be in the silent prefix, so the one that answers may lack acknowledged writes. With two prefixes, either writes or takeovers need both.
- **What would.** Write and read quorums that overlap without needing any one prefix: each slot in two of three. That at least doubles the log's uploads, makes
  each acknowledgement wait for the slower of two, and changes the stored format and the fencing rules. It was not attempted.
- **Test.** `tests/reproductions/slow_log_prefix_blocks_takeover.py`, an expected failure.

## A cheaper design, also rejected

A takeover needs `meta/` anyway, so the marker that retires a stripe can be a put-if-absent there, which the writer and a successor race for. Writes are then acknowledged only once both stripes have them,
until the writer wins that race. It needs no more uploads, but loses the race between slots that hides the store's latency. In 100,000 sampled acknowledgements at 50 to 300 ms, with 1% of stalls:

| Slot interval | Either stripe, p50 and p99 | Both stripes |
|---|---|---|
| 35 ms | 153 and 277 ms | 231 and 345 ms |
| 60 ms, as under load | 182 and 322 ms | 279 and 404 ms |

Every write would be half as slow again, and the p99 would pass its target of 400 ms on an ideal network, to cover two faults within 7 s. It was neither built nor checked in the model.
