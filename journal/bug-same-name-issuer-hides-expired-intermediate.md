# An intermediate with the same subject hid the expired issuer

- **Found by** an independent model's test of clients and connectors.
- **Symptom.** A replaced `--tls-cert` had the leaf's expired issuer, and a valid intermediate with the same subject and another key. The node loaded it, and every handshake failed.
- **Cause.** `check_validity_period` matched issuers by name only.
- **Fix.** The leaf's authority key identifier must also equal the issuer's subject key identifier.
- **Cost.** None.
- **Limit.** If either identifier is absent, only names are compared. Signatures are not verified.
- **Failed attempts.** None.
- **Test.** `same_name_issuer_hides_expired_intermediate.py`.
