# A keep-alive connection hid a cached stale view

- **Found by** an independent model's test of the core.
- **Symptom.** With the store and the owner down, a search without a token omitted a cached shard after 8 s. On a new connection it returned the hit.
- **Cause.** The connection's token held the sequence number of a later search of another index, possibly another client's, and counted like the client's own.
- **Fix.** It now constrains only the views that an owner gives (`SessionToken::restrict_to_owners`). A client's own token still constrains cached ones.
- **Cost.** Without a token, two stale searches on one connection can go backward, as they could on two connections. Each internal token has one more map.
- **Tests.** `token_of_a_connection_hides_no_cached_view` and `connection_constrains_only_the_views_of_owners`. They replace a script of 25 s, which passes.
- **First shown by** `connection_hides_cached_stale_view.py`, which a Rust test replaces.
