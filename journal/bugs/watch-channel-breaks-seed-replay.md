# A seed gave two traces

- **Found by** `seed_replays_exactly` in CI. No release had it, and only the simulator was affected.
- **Symptom.** `dunlin-sim --seed 40 --count 12 --check-replay` failed for seeds 40, 45 and 51, also with one seed per process.
  Traces first differed where concurrent searches of six indexes ended.
- **Cause.** Since 90e40b7c, searches waited for another's first load of views on a `tokio::sync::watch` channel. It puts each receiver
  in one of eight wait lists by a thread-local random number, so they woke in a random order.
- **Fix.** They wait on a shared `oneshot` receiver (53bdb69c). `clippy.toml` forbids `watch` in node code.
- **Wrong guess.** `ViewCache::update_part` divides a table's size by its reference count, which concurrent simulations share through the interner.
  That size changes behaviour only above 64 MiB of sets or 96 MiB of derived data. A simulation of that size would not replay beside another.
- **Tests.** `seed_replays_exactly`, and the lint. Seeds 0 to 149 replayed on 6 threads of one process.
