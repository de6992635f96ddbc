# `read` and `write` from two patterns did not allow `_delete_by_query`

- **Found by** an independent model's test of keys and limits.
- **Symptom.** By name the request got 403. By wildcard it got 200 and deleted nothing.
- **Cause.** One grant had to hold both privileges.
- **Fix.** Each privilege may come from any grant that matches the name. For a wildcard, the catalog intersects the names of both pattern lists. Both must match the same name, so `read` on an index and `write` on its alias do not combine.
- **Cost.** One message changed. By design: such a key's wildcard scans the names twice.
- **Test.** `tests/reproductions/separate_grants_do_not_combine.py`; `combines_privileges_of_separate_grants` in the API tests.
