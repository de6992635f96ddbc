# Every bulk of winston-elasticsearch was refused

Found by an independent model's test of the clients.

- **Symptom:** `{"index":{...},"attempts":0}` got a 400 for the whole request.
- **Cause:** an action line had to have exactly one member. Elasticsearch 8 ignores the others.
- **Fix:** members after the action are ignored, unless one is an action too.
- **Test:** tests/reproductions/bulk_refuses_winston_action_line.py, and `pairs_actions_around_blank_and_unusual_lines`.
