# Long after an outage, a wildcard used its old list of indexes at once

- **Found by** an independent model's test of the core.
- **Symptom.** A pause of 0.6 s of the catalog's owner made a search that allows stale results omit a new index. The response was labelled.
- **Cause.** An expression that was last resolved in an outage gave the owner 60 ms instead of 5 s, until that same expression was confirmed.
- **Fix.** Any later look-up that the catalog confirms to the node ends that state, for expressions and API keys.
- **Limit.** A node that has sent no look-up since cannot tell the pause from the same outage, in which stale searches must be quick.
- **Test.** `past_outage_makes_wildcard_stale_at_once.py`.
