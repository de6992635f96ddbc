# One long array stopped its shard's commits

- **Found by** an independent model's test of 0.5.0 (`first_value_of_long_array_stops_commits`).
- **Symptom.** With 2,000 date templates, one document with a long array of quoted integers blocked commits for minutes.
- **Cause.** Each string was compared with every template, although only a path's first value needs its format.
- **Fix.** The format is looked up once per path.
- **Test.** `long_array_is_compared_with_the_date_templates_once`.
