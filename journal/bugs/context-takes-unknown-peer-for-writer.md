# `dunlin search --context` took an unknown peer for the writer

- **Found by** a model's review of the fix for remote hosts.
- **Symptom.** A match whose only host was `smtp.host` had no surrounding lines.
- **Cause.** By its name, such a field cannot be told from `meta.host`.
- **Fix.** It counts only if at least half of the 20 nearest lines have it, among those that name no other writer.
- **Failed attempt.** Counting all 20 showed other hosts' lines beside a rare `meta.host`: `context_includes_other_hosts_for_rare_field.py`, from an independent model's test.
- **Cost**, from the design: two more searches for each such match. A peer that most lines name still counts as their writer.
- **Test.** `context_takes_unknown_peer_for_writer.py`.
