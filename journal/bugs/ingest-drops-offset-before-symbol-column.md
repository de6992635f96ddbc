# `dunlin ingest` confused offsets with quantities

- **Found by** an independent model's test of the clients.
- **Symptom.** `+09` before a TSV column `¥` lost its offset, as did `+01 € 25,00`. `-12 °C;55%` was read as an offset.
- **Cause.** A tab counted as the space before a unit, and a digit anywhere in the next word made that word an amount.
- **Fix.** A tab separates columns. Only a currency symbol starts an amount: before a digit, or after a number with a leading zero.
- **Limit.** `+10 € 25,00` is ambiguous, and is read as a quantity.
- **Failed attempt,** found by an independent model's test of the first fix: it read `+1000 °C=21.5` as a quantity, and `-12` before a column `°C` as an offset, which `--time-zone` now decides
  (`ingest_drops_offset_before_unit_key.py`, `ingest_reads_quantity_before_tab_as_zone.py`). The second fix took a column `$25.00` for a unit (`ingest_drops_large_offset_before_symbol_column.py`),
  and the third skipped an empty column (`ingest_drops_offset_before_empty_column.py`).
- **Tests.** `ingest_drops_offset_before_symbol_column.py`, `ingest_reads_quantity_before_digit_as_zone.py`.
