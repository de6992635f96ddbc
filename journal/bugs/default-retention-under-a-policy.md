# Lines expired under a policy that deletes nothing

Found by an independent model's test of requests that write or delete, as leads, and a model's review of them.

- **Symptom:** an index kept 30 days if its policy had no delete phase, did not exist (Elasticsearch's built-in `365-days-default` too), or was removed, even from 400 days.
  A template's `data_retention` beat a longer policy, `"lifecycle": null` kept a component's 7 days, and `PUT /_data_stream/logs-*/_lifecycle` skipped
  a `logs-a-b` that a plain write had created. Elasticsearch keeps the lines in each case.
- **Cause:** the default filled in for any policy without a delete phase, and `data_retention` was not kept apart from `index.retention`.
- **Fix:** `dunlin-catalog/src/service/retention.rs` applies the default only to an index that never named a policy. A removed policy stays as an empty
  name, and a template's `data_retention` is an entry of the stored settings' map, so no stored type changed.
- **Cost:** storage. Indexes under Filebeat's default policy no longer expire, as in Elasticsearch. The changelog has the upgrade step.
- **Not changed:** `PUT /_data_stream/NAME/_lifecycle` still overrides a policy, as documented, since it names the stream and its retention.
- **Test:** `deletes_only_under_a_policy_that_deletes` and `combines_data_retention_with_a_policy` in crates/dunlin/tests/api/administration.rs.
  `retention_follows_policy_unless_set_on_index` expected 30 days for a missing policy, and now expects no expiry.
