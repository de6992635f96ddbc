# `_usage/flush` succeeded without some nodes' counts

- **Found by** two independent models' tests of usage.
- **Symptom.** After a 200, the tables lacked the lines of a paused node, and after the next 200 its later lines.
- **Cause.** A round succeeded whoever answered, and a node with an unacknowledged batch sent only that one.
- **Fix.** A flush names the members at its start, and is repeated for up to 8 s until one round has stored all counts of each. Otherwise it gets 503.
- **Cost.** A flush fails if a node pauses or crashes during it. [A drained node](rolling-update-fails-usage-flush.md) counts as delivered once its final batches are stored.
- **Test.** `usage_flush_omits_acknowledged_lines.py`, `usage_flush_omits_silent_node.py`.
