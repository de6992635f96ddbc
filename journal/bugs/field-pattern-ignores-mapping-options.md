# A field pattern ignored `analyzer`, `null_value` and `copy_to` (partly open)

- **Found by** an independent test (`field_pattern_ignores_mapping_options`).
- **Symptom.** `fields: ["val*"]` answered 200 without the matches of those options, while `fields: ["value"]` got 400.
- **Cause.** Every pattern approximated an unsupported option, so that one field could not fail the searches of all others.
- **Fix.** A pattern with a literal part is refused as the name is, with the field and the option. `coerce: false` changes no match: it only refuses documents.
- **Cost.** Such a pattern must be replaced by a list of the other fields.
- **Open.** A search of all fields or of the default ones. Refusing it was tried and undone (8379cf24): one field of one index then failed every `q` on `logs-*`.
  The right answer needs each analyzer's tokens in the segments, and the sources of a `copy_to`, which a stored mapping does not keep.
- **Test.** `an_unsupported_option_fails_only_deletions_and_queries_that_name_its_field`. The script is expected to fail for `*`.
- **Regression,** found by an independent model's test: a pattern in one index's `query.default_field` failed every search without a field. Such a pattern is exempt (`default_field_pattern_fails_every_search.py`).
  A second test found that exemption missing for a dynamic template's field, and that a default field with a boost or from a template was refused like a name in the request. The check now has the exemption itself, and a default name that would be refused is read as a pattern. A deletion still refuses them (`default_field_option_fails_every_search.py`).
