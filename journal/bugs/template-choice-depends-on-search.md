# A field's dynamic template depended on the search

- **Found by** an independent model's review of [the choice by values](earlier-template-hides-later-one.md).
- **Symptom.** In a time range with only integers, a float was a keyword, and a deletion below 5 took 10. One number in another index made words absent dates. Every search read every label column, 20 to 45 MB for `size: 0` on 300,000 lines.
- **Cause.** One pass merged the kinds of all paths, over all indexes, in the search's time range.
- **Fix.** Kinds are kept for each index, and only for the paths that the request reads. If other rows could change a path's template, a second pass covers all time. A word beside epoch numbers leaves the field to the template for strings, as in the only order in which OpenSearch accepts both. A deletion with a range or a negation that reads such a field is refused, since its numbers would count as milliseconds.
- **Cost.** With such a mapping, a search that reads such a path, or all fields, can read every footer of its indexes, and fails if one is unavailable. Indexes that choose differently get their own copies of the mapping, up to 524,288 fields in all. The orders of templates in Beats, Logstash and ECS need no pass. With a mapping that does, a count in all fields of 40,000 indexes took 2.6 s (one run of a development build).
- **Open.** No first value is stored. Once a field's last float is deleted, its integers go to the later template. Reading deleted rows would make that depend on merges. A record of first values in the shard's state was not built. No rule on live rows can replace it: after `0.5, 2, 10` and after `1, 2, 10`, deleting the first document leaves equal rows, but OpenSearch finds 10 above 5 only in the first index.
- **Test.** `template_choice_depends_on_time_range.py`, `time_range_changes_dynamic_template.py`, `number_in_other_index_hides_template_keywords.py`, `template_choice_reads_unrelated_columns.py`, `template_choice_ignores_first_value.py` in `tests/reproductions`.
