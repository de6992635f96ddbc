# A template deletion ignored its exclusion

- **Found by** an independent model's comparison with OpenSearch.
- **Symptom.** `DELETE /_index_template/logs*,-logs-audit*` also deleted the excluded template. Deleting a template named `_all` deleted all of its kind.
- **Cause.** The catalog had its own matcher of name lists, which knew no exclusion and read an empty list and `_all` as `*`.
- **Fix.** Templates, policies, aliases and the API's listings share `matches_name_patterns`. In a deletion, `_all` is only a name.
- **Cost.** None.
- **Test.** `tests/reproductions/template_deletion_ignores_exclusion.py`; `deletes_only_the_selected_templates` in the API tests.
