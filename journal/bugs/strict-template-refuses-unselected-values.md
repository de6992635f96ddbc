# A strict dynamic template refused values that it does not select

- **Found by** an independent model's test of `ignore_malformed: false` in dynamic templates.
- **Symptom.** A template from `double` to `half_float` for `data.*` gave 400 for `data.unit: "ms"`. So did a value that an earlier template selects.
- **Cause.** `find_template_check` decided by the path alone.
- **Fix.** The check skips numbers and dates that an earlier template selects. A template that selects only some JSON types checks only strings that are not dates, if it selects them.
- **Cost.** A rule does not store its JSON types. So a template that selects no strings checks nothing (searches of its paths are refused), and one that follows a template for booleans also checks only strings.
- **Test.** `strict_template_checks_only_selected_values` in `crates/dunlin-dsl/tests/dsl/mapping.rs`, and `tests/reproductions/strict_template_refuses_unselected_values.py`.
