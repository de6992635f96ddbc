# Full hours on separate machines

## Questions that one machine cannot answer

`local` shares memory bandwidth and has no network, its hottest index has a thirtieth of the lines per second of `hot-index`, and it ends at 22 searcher cores.

1. `hot-index`: with 220 M lines in one index, and 8-core searchers that grow from 5 to 38, do fan-out, new replicas and fills meet their targets over links of about 125 MB/s?
2. `tenth`: the same for 720 M lines in 4,000 indexes, on 20 to 150 one-core searchers. Wide searches cross every link there.

The machines are virtual and unequal, and their traffic passes through a tunnel that uses their cores. As at `local`, indexers preload on all cores of their machine and are then
pinned to 2, and the blob services restart with the `cloud` profile. The scripts were rehearsed with `smoke` on one machine.
