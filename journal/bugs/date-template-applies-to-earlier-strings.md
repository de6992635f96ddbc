# A new date template applied to earlier strings

- **Found by** the project's own review of 0.5.0.
- **Symptom.** A string's kind depended on the templates at its build, and so on a crash.
- **Cause.** A build or a replay reads the present mapping.
- **First fix.** A shard recorded and committed its buffered rows before it logged other date templates. Without a bound on that wait a tester got 503 while the data prefixes hung, and with
  one of 2 s, a crash before a slow commit retyped the field (`crash_after_date_detection_change_retypes_field`). A write that brought the new mapping first skipped all of it.
- **Fix.** The buffer keeps the mapping under which its rows were logged, and a replay finds the same one. The rows are still recorded before the change, for a head that has the new mapping but not those rows. The change no longer waits for a commit.
- **Cost.** 24 bytes for each index of a shard, and the earlier mapping until its rows are built.
- **Open,** from the code: a row that is logged after that recording and before the change gets the new templates in a replay, if the last head was taken after the change and before the row's build.
- **Test.** `string_is_read_with_the_date_template_of_its_arrival`, `change_of_date_detection_proceeds_while_commits_hang`.
