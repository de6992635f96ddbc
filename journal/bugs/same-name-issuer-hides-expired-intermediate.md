# An intermediate with the same subject hid the expired issuer

- **Found by** an independent model's test of clients and connectors.
- **Symptom.** A replaced `--tls-cert` had the leaf's expired issuer, and a valid intermediate with the same subject and another key. The node loaded it, and every handshake failed.
- **Cause.** `check_validity_period` matched issuers by name only.
- **Fix.** The leaf's authority key identifier must also equal the issuer's subject key identifier.
- **Cost.** None.
- **Limit.** If either identifier is absent, only names are compared. Signatures are not verified.
- **Failed attempt.** The first fix ignored every intermediate with another key, so a chain with only the old, expired one loaded. An independent model's test found that
  (`stale_expired_intermediate_replaces_valid_chain.py`). Names now decide if no key identifier matches.
- **Test.** `same_name_issuer_hides_expired_intermediate.py`.
