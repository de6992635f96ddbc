# Failover and the full size on separate machines

**Questions, written before the runs.**

1. With standbys that hold the ids, does a zone's loss at `tenth` fail no request through the other zones? One machine has neither the links' limit nor 720 M lines. Do wide searches survive the shard moves that follow?
2. Does the preload of `curlew` end without a cascade of takeovers, and what breaks next, with 1,500 searchers?
