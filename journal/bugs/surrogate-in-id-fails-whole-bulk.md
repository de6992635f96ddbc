# Half of a surrogate pair in one id failed a whole bulk

Found by an independent model's test of requests that write or delete.

- **Symptom:** the bulk got 400, and its valid items were not stored.
- **Cause:** any parse error of an action line failed the request, although the action's kind was readable.
- **Fix:** if the line is an object with one action, the error is that item's. OpenSearch stores such an id; Dunlin's ids are UTF-8, and replacing the
  half would make different ids equal.
- **Test:** tests/reproductions/surrogate_in_id_fails_whole_bulk.py, and `pairs_actions_around_blank_and_unusual_lines`.
