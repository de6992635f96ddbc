# A new date template applied to earlier strings

- **Found by** the project's own review of 0.5.0.
- **Symptom.** A string's kind depended on the templates at its build, and so on a crash.
- **Cause.** A build or a replay reads the present mapping.
- **Fix.** A shard records and commits its buffered rows before it logs other date templates, which delays that change by a commit, for at most 2 s. Without that bound a tester got 503 while the data prefixes hung (`date_detection_change_waits_for_data_prefixes`). A crash before a commit that hangs still reads the rows with the new templates. A write that is concurrent with the change can get either kind.
- **Test.** `string_is_read_with_the_date_template_of_its_arrival`, `change_of_date_detection_proceeds_while_commits_hang`.
