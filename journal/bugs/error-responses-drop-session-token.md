# A 404 or 409 had no session token

Found by an independent model's test of the read path.

- **Symptom:** after `_create` got 409, or `_source` 404, the session's next search showed the state before that write, in 30 of 30 tries.
- **Cause:** the token was attached only to a handler's successful reply.
- **Fix:** every error of a handler carries the session's token too.
- **Test:** tests/reproductions/error_responses_drop_session_token.py
