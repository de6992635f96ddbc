# Reads of deleted objects

Earlier runs counted 67 reads of deleted data objects in simulation, and 10 of deleted log objects in a fault test, without tracing them.
Those runs were not repeated. Instead, seeds 0 to 299 ran with `dunlin-sim --seed N --log trace`, and each GET that found no data or log object was matched with its DELETE.

| Reader | Data objects | Log objects | Seeds |
|---|---|---|---|
| A former owner, just after a pause of 15 to 33 s | 11 | | 52, 86, 99 |
| A successor that was paused for 31 s between its listing and its reads | | 8 | 149 |
| An indexer whose listing raced with the writer's truncation | | 1 | 81 |
| None: the request had failed, and took effect late | 2 | 7 | 24, 76, 102, 264, 277, 295, 299 |

No searcher made such a read, and no seed broke a promise. The simulation's counter showed 1,068, since it included the probes of slow data prefixes,
whose keys never exist. It now omits them.
