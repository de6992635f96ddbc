# An accepted change could not be delivered

- **Found by** an independent model's test of the guards.
- **Symptom.** After a mapping of 50,000 fields was put on 256 indexes, every later change or deletion of them got 503.
- **Cause.** The request to their shard had the mapping 256 times and exceeded the limit of a message. The change was durable by then, so it was repeated forever.
- **Fix.** A request has [each mapping once](shared-template-overflows-messages.md). `dunlin-catalog/src/service/delivery.rs` also splits a shard's changes into requests
  of at most 2 MiB of distinct mappings, or one mapping. An index settles once its own requests are confirmed, even if a later one fails.
- **Cost**, by design: a shard's parts are sent in turn, with one log round each.
- **Test.** `tests/reproductions/oversized_index_change_never_settles.py` and `crates/dunlin-catalog/tests/catalog/deliveries.rs`.
