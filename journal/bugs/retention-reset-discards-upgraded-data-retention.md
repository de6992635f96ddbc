# Lifecycles of 0.3.0 lost their meaning after the upgrade

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** `{"retention": null}` on a stream of 0.3.0 with a `data_retention` of 400 days left its 5 s policy, or 30 days, and lines were deleted. A stored template with `"lifecycle": null` gave new streams a component's short retention.
- **Cause.** Such a stream had its `data_retention` only as `index.retention`, and nothing was stored for `null`.
- **Fix.** A reset takes `data_retention` from the templates if that is longer. The migration of templates reads `null` from their source.
- **No fix is possible** for an index whose policy was removed under 0.3.0: its record equals that of an index that never had one, so it keeps its 30 days. The changelog has the step.
- **Test.** `retention_reset_discards_upgraded_data_retention.py`. No cost.

## If the template has lost its `data_retention`

- **Symptom.** No template gives the value back, so a reset took such a stream from 400 to 30 days.
- **No exact fix.** Its record equals that of a stream whose `index.retention` was set by hand.
- **Fix.** A reset that would shorten such a stream's retention gets 400, with the request that sets the shorter value. A stream is exempt if its `data_retention`
  is known, or if this release gave it its `index.retention`, which an internal setting records.
- **Rejected.** A marker on every new stream costs a B-tree node each. Comparing creation times with the upgrade's would trust a wall clock.
- **Cost.** Streams of 0.4.0 with a retention set by hand are refused too.
- **Test.** `retention_reset_shortens_upgraded_stream.py`.
