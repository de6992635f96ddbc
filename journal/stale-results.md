# Stale results

In an outage of the store no owner can confirm that it still owns its shards, so after 1.8 s nothing could be searched. A cloud store's bad hour is often the incident itself.
[docs/guarantees.md](../docs/guarantees.md#stale-results) has the behaviour.

| Question | Decision |
|---|---|
| Who answers | The owner, at once and with its newest view, since it holds the fresh rows. The searcher's cached view is the fallback after 1 s, or after 100 ms once the shard has been silent that long. |
| A search that has no cached view | It keeps waiting for the owner, as any search does. Giving up early would omit shards in an ordinary failover. |
| Keys | Refused as before, unless the operator sets a grace period. A node that cannot reach the catalog cannot know of an invalidation. |

The simulation sends a fifth of its searches with the option, and checks the permission, the label, the age and the session. Its rule of progress first counted a stale answer as a failure,
and so failed when an owner was cut off: that caller got the cached view after 1 s instead of waiting for the successor. That is what the option asks for, so the rule now accepts it. An omitted shard still fails it.

The target of 250 ms in an outage of 10 minutes has not been measured under load.
