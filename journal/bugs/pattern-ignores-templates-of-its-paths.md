# A field pattern read its paths otherwise than their names

- **Found by** an independent model's test of the fixes.
- **Symptom.** After `status`: `long` to `long`, and `*` to `keyword`, a deletion by `stat*:<400` or `[100 TO 399]` also removed 1000. `statu*:5*` missed the plain numbers of a mixed field.
- **Cause.** Templates for numbers were tested against the pattern's text. Patterns had their own copies of two of the five readings of a mixed field.
- **Fix.** A pattern compiles a node for each set of options that its paths can have, and chooses by path. `MixedReading` serves names and patterns, and rounds numbers as their template says.
- **Cost.** A pattern with a numeric term, and `5*` without a field, read every footer in the time range, and run twice if a path is mixed. That was not timed. A search of all fields for one value is not adapted, so `5` without a field still finds `"-5"`.
- **Test.** `reads_patterns_as_named_fields` in `crates/dunlin/tests/api/field_types.rs` compares a name with a pattern under 24 seeded lists of templates.
