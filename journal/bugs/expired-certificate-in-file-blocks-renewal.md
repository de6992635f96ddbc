# An expired certificate that clients ignore blocks a renewal (open)

- **Found by** an independent model's test of the fixes for certificate renewal.
- **Symptom.** A node refuses a chain that clients accept, if its only certificate with the name of the leaf's issuer has expired, and the chain in use has no such expired issuer. 0.3.0 loaded it.
- **Cause.** The node does not know the clients' roots, so it cannot tell such a chain from one with an expired intermediate.
- **Failed attempts.** Two earlier rules accepted these chains, [and broken ones too](expired-issuer-copy-blocks-renewal.md).
- **Tests.** `expired_intermediate_blocks_cross_signed_renewal.py` and `unrelated_expired_certificate_blocks_renewal.py`, expected to fail.
