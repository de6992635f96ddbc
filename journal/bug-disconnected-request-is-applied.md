# The write of a client that had disconnected was stored (open)

- **Found by** one CI run of `half_closed_request_gets_no_response.py`. It showed in 1 of 40 further runs.
- **Symptom.** A client sent a write to a paused node and disconnected. The node stored it after resuming.
- **Cause.** Not traced, and no fix was tried. The request probably starts before the node sees the FIN.
- **Test.** `disconnected_request_is_applied.py` has that step of the script, and is expected to fail depending on timing: it failed 19 of 20 concurrent runs, and one run alone.
