# Paging a collapsed search repeated groups, or was refused

- **Found by** a model's review while fixing cursors.
- **Symptom.** In a descending sort, a group of multi-valued documents returned on a later page. On a point in time, the returned sort values got a 400.
- **Cause.** Rows were grouped by their least value but sorted by their greatest. The point in time added a second sort key, which `collapse` refuses with `search_after`.
- **Fix.** If the collapse field is the only sort key, rows are grouped by their sort value and no tiebreaker is added.
- **Cost**, by design: such a search groups multi-valued documents differently. Elasticsearch refuses them.
- **Test.** `check_collapse` in `crates/dunlin/tests/api/cursors.rs`.
