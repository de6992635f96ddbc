# Health, and exclusions under an API key

## Health

Health was derived from the shard assignment. An assigned owner need not serve its shard: with a corrupt head the takeover
fails forever, and in a store outage the leader deliberately moves nothing. Both were green.

| Option | Cost | Outcome |
|---|---|---|
| Ask every indexer on each request | One call per indexer, open to any key. Coordinators have no router. | Only for `_cat/indices` and `_cat/owners`, which already made those calls. |
| Publish the served shards in the cluster state | A further publication to every member after each move | Not built. |
| The leader counts active shards from load reports, and heartbeat responses carry the count | 2 to 4 bytes per response | Chosen. |

Only the chosen option was built, and none was timed. A node without leader contact cannot know whether its count is current, so it
says yellow. A new leader sends no count for 2 s unless it is complete, so that an election alone is not red.

## Exclusions

Inclusions were intersected with the key's patterns, but exclusions reached the catalog unchanged, on the wrong assumption that removing
indexes reveals nothing. Excluding an alias removes its indexes, so `a-*,-PREFIX*` told whether a hidden alias starts with `PREFIX`.
Exclusions are now intersected too. Using only the endpoint's privileges would make `_delete_by_query` on `a-*,-keep` ignore an alias
`keep` that the key can only read, and delete more than was asked, so any privilege makes a name visible, as in `_alias`.
The first version had the same defect for `view-*,-index`, where the key reaches `index` only through an alias. The whole pattern therefore
still applies to index names, as the catalog term `-#pattern`. That reveals nothing, since responses name the selected indexes.
