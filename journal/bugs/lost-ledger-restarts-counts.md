# A lost usage ledger silently restarted all counts

- **Found by** a review of the places that treat a missing object as empty.
- **Symptom.** After `usage/ledger` was deleted, the tables showed only later usage, with status 200.
- **Cause.** Nothing else recorded that a ledger had existed.
- **Fix.** A collector writes `meta/ledger-marker` once it has read or stored a ledger. With it, a missing ledger is an error like a damaged one, also
  in `verify`. Nodes keep their counts until it is restored, or the marker is deleted.
- **Cost.** One PUT per collector. Restarting the counts takes two deletions.
- **Test.** `lost_ledger_is_an_error_until_it_is_restored_or_given_up` in `dunlin-usage`.
