# The web page's surrounding lines came from the wrong host

Found by an independent model's test of the web page in Chromium.

- **Symptom:** `db.host` hid the neighbours, a `text` field mixed in `web-1-canary`, and `host.id` or `container_id` was ignored.
- **Cause:** the pattern took any name that ends in `host` and no id, and a phrase query decided the match.
- **Fix:** only known prefixes count, an id stands in for a missing name, and the page compares the stored values. The heading says if the line names no origin. The block can be reloaded.
- **Cost (by design, not measured):** one `_field_caps` request, and up to 4,210 fetched lines on each side for a `text` field. Past that, the heading says that the block is incomplete.
- **Tests:** tests/reproductions/web_context_uses_wrong_host.py
