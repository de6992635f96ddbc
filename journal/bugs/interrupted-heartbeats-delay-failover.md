# An indexer that paused soon after a partition was replaced after up to 15 s

- **Found by** an independent model's fault test: 12.4 s and 467 failed requests. The limit was then only added to the manual.
- **Cause.** The timeout was three times the longest recent gap between heartbeats, whether load or a partition had caused it.
- **Fix.** After 1 s of punctual heartbeats at up to 75% CPU, earlier gaps count as at most 400 ms, so the timeout is at most 1.2 s. So does a single gap of over 1 s that follows such a second.
  Consecutive late heartbeats, and those of a busy indexer, raise the timeout as before, which prevents the collapse in [overload.md](../overload.md).
- **Cost**, by design: an indexer with spare CPU that stalls for over 1.2 s again and again is replaced each time.
- **Tests.** `interrupted_heartbeats_do_not_delay_the_next_failover` and `interruption_raises_the_timeout_only_of_a_busy_or_repeatedly_late_indexer` in `dunlin-cluster`.
- **Failed attempt.** A busy indexer with late heartbeats was still replaced after up to 12 s. A limit of 1.5 s on every timeout was tried in four simulated overloads. It moved 0, 0, 11 and 16 shards,
  against 0, 0, 10 and 16 without it. Those runs thus do not reproduce the collapse that real processes showed with a fixed timeout, and cannot show the limit to be safe, so it was not kept.
- **Second fix.** While most of its peers are punctual and have spare CPU, the leader pings such an indexer five times a second. If the last ping took at most 100 ms, 1.2 s without
  a response or a heartbeat is a failure. After a pause that ends within the raised timeout, pings decide nothing for 5 minutes, so a shard that stalls each owner does not keep moving.
  A pause that followed one of 0.7 s was detected after 1.3 s instead of 2.1 s, and a search waited 3.2 s instead of 4.1 s.
- **Failed attempt.** Without the limit of 100 ms, pings removed a running indexer in 2 of 14 simulated overloads, both with saturated links. With it they did in none of 32:
  `dunlin-sim load --indexers 4 --time-scale 0.12 --searchers 3 --surge-factor 1 --services 2 --search-rate 30 --line-rate 3000 --bulk-rate 20`, 24 seeds with `--megabytes-per-second 0.3`
  and 8 with `--byte-cost-nanos 4000`. The ordinary timeout removes an indexer in some of those runs, with or without pings.
- **Cost.** Five calls a second from the leader to each busy or late indexer, for at most half of the tier.
- **Limit.** The raised timeout still applies if most indexers are busy or late, if the indexer's own link or event loop has a queue, and in those 5 minutes. Silence is then no evidence of a failure.
- **Tests.** `tests/reproductions/late_heartbeats_delay_failover.py`, `pause_of_a_busy_indexer_with_late_heartbeats_is_detected_in_time_if_its_peers_have_capacity` and
  `pings_tell_a_pause_from_a_queue_and_are_suspended_after_a_short_pause`. `tests/reproductions/shared_late_heartbeats_delay_failover.py` passes since one late heartbeat of any length counts as an interruption.
