# A routed write ignored `require_alias` and `require_data_stream`

- **Found by** an independent model's test of 0.5.0: `routed_write_ignores_require_alias`.
- **Symptom.** A plain index was created under the alias's name.
- **Cause.** A name from a pipeline always had `AutoCreate::Index`.
- **Fix.** It inherits the requirement.
- **Test.** `applies_requirements_to_a_routed_name` in `write_outcomes.rs`.
