# Some number formats differed from Java's

- **Found by** a comparison with OpenSearch 3.5, then of 60,000 random patterns with JDK 25's `DecimalFormat`.
- **Symptom.** `0.` and `.#` lost their point, -0.0 its sign, and an integer key over 2^53 its last digits. 0.1 got the digits of its binary value. Invalid patterns such as `0#` were accepted. A metric ignored a pattern without a digit. The date pattern `00:00 dd.MM` was refused.
- **Cause.** The parser did not check the order of digits, and every value was written as the exact expansion of an `f64`.
- **Fix.** Those follow Java. Its invalid patterns, `¤`, and separators in a suffix are refused.
- **Check.** The accepted patterns differ in two values: the JDK writes 1e23 as 9.999999999999999E22, and rounds 250.0 to `3E2` against its half-even rule.
- **Later fix** for [keys, and those two values](number-formats-and-template-overflow-differ.md).
- **Cost.** The refused patterns get a 400.
- **Test.** `formats_numbers` in `crates/dunlin/tests/api/conversions.rs`.
