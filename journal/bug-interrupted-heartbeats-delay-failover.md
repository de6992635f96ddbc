# An indexer that paused soon after a partition was replaced after up to 15 s

- **Found by** an independent model's fault test: 12.4 s and 467 failed requests. The limit was then only added to the manual.
- **Cause.** The timeout was three times the longest recent gap between heartbeats, whether load or a partition had caused it.
- **Fix.** After 1 s of punctual heartbeats at up to 75% CPU, earlier gaps count as at most 400 ms, so the timeout is at most 1.2 s. So does a single gap of over 1 s that follows such a second.
  Consecutive late heartbeats, and those of a busy indexer, raise the timeout as before, which prevents the collapse in [overload.md](overload.md).
- **Cost**, by design: an indexer with spare CPU that stalls for over 1.2 s again and again is replaced each time.
- **Tests.** `interrupted_heartbeats_do_not_delay_the_next_failover` and `interruption_raises_the_timeout_only_of_a_busy_or_repeatedly_late_indexer` in `dunlin-cluster`.
- **Open.** A busy indexer with late heartbeats is still replaced after up to 12 s. A limit of 1.5 s on every timeout was tried in four simulated overloads. It moved 0, 0, 11 and 16 shards,
  against 0, 0, 10 and 16 without it. Those runs thus do not reproduce the collapse that real processes showed with a fixed timeout, and cannot show the limit to be safe, so it was not kept.
