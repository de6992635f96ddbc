# `FROM` refused the index of a Loki tenant with a capital

- **Found by** an independent test, as a lead.
- **Symptom.** `FROM logs-=41cme-*` was a syntax error unless the name was quoted.
- **Cause.** `=` ended an unquoted name, although nothing that follows a name starts with it.
- **Fix.** It is part of the name.
- **Test.** `test_unquoted_index_of_an_escaped_tenant`.
