# An expired certificate replaced a valid one

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** Every client's handshake failed after the reload.
- **Cause.** Nothing read the validity period.
- **Fix.** A replacement is loaded only within its period, and is tried again every 5 s. The first certificate is not checked, so that a node can restart.
- **Test.** `expired_certificate_replaces_valid_one.py`. It adds the crate `x509-parser`.
