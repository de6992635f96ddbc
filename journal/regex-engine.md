# The regular expression engine of grok

Eight standard grok patterns, among them `IPV4` and `NUMBER`, use lookaround or atomic groups. Tenants supply the text, and in queries also the pattern.
So the engine needs those features, speed on lines that match and that do not, and a bound on the work for one line.

Microseconds per line on one core of a busy 32-core Xeon. The first two columns are the best of three passes over 20,000 and 2,000 access lines of about 230 bytes with
`%{COMBINEDAPACHELOG}`. The others are one run on 50,000 letters. An earlier run of the libraries was up to 1.6 times as slow in the first two columns.

| Engine | Match | Mismatch | `%{NOTSPACE} %{NUMBER};` | `(?>[a-z]+)[0-9]` | `[a-z](?=[a-z]*[0-9])` |
|---|--:|--:|--:|--:|--:|
| `regex` 1.13, with the lookaround and atomicity removed | 36.9 | 0.8 | 141 | 109 | Refused |
| `fancy-regex` 0.22 | 3.98 | 327 | 29,000, at its limit | 2,560,000 | 117 |
| Oniguruma (`onig` 6.5) | 2.00 | 71 | 6,790,000 | 7,870,000 | 7,230,000 |
| PCRE2, with a match limit of a million | 2.53 | 139 | 1,790,000 | 2,310,000 | 1,480,000 |
| PCRE2 with its JIT, and that limit | 0.63 | 14.6 | 116 | 750,000 | 426,000 |
| `dunlin-pattern` | 1.05 | 15.5 | 787 | 17,500, at its limit | 10,100, at its limit |

The expectation was PCRE2's JIT with a match limit. But no library's limit stopped `(?>[a-z]+)[0-9]`: a scan that never backtracks is not counted, and is repeated from
every start. That is quadratic, so a 16 MiB line would take about a day (extrapolated). A timer cannot interrupt these libraries. PCRE2's callouts could count, but
its Rust bindings lack them, and they were not measured. `regex` is linear and lacks the features. It was also the slowest on matching lines, which was a surprise.

So `regex-syntax` resolves classes, and about 1,000 lines of safe Rust match while counting every instruction and byte. Three things keep that fast:

- Each instruction has the set of bytes at which it can match. An alternative that cannot match is never pushed, and a repetition gives nothing back if the next set is disjoint.
- A repetition of one class is one instruction with one stack frame.
- Such a repetition remembers the positions that have failed after it. Otherwise the usual redaction `\S+@\S+` is quadratic in a long token, and ordinary lines would reach the limit.

They were written together, and not measured singly. The last does not make every pattern linear: `(\w+ ?)+!` on many short words was expected to be, and still reaches the limit.

The cost is 0.4 µs per line against the JIT, and an engine to maintain. A test compares 90,000 random matches, with all groups, against `fancy-regex`,
and a fuzz target compares matches with and without the memoization.

A step limit, unlike a timeout, gives a line the same outcome on every node and under any load. That matters because an item's error must be permanent.

## The parser

0.5.0 parsed both dialects with `fancy-regex`, whose syntax is a third one, and patched the differences that were known. The others skipped redactions:
`\h` was a hexadecimal digit, `(?U)` swapped greediness, `$` ignored a carriage return and `\z` accepted a newline.

| Option | Result |
|---|---|
| Rewrite more escapes before `fancy-regex` parses | Not built. The meaning of `\w`, `.` and `$` depends on the flags in force, so the rewriter would be a parser. |
| Refuse everything outside a common subset | Not built. `$` and `(?i)` differ, and nearly every redaction has one. |
| **One parser for both dialects, which resolves flags as it reads** | Chosen: about 900 lines. |

`tests/compat/pipelines/test_patterns.py` compares generated patterns with OpenSearch 3.5, on 12 texts each. The Java dialect differed in 1 of its first 7,000. The grok dialect, written from Oniguruma's manual,
needed corrections: OpenSearch's Joni refuses `[\w-a]`, does not read `\u0061` as a character, and ignores case in `\P{...}` before the negation, but within brackets after it. Folding case in
`(?i)[^\W_]` first excluded `k` and `s`, since `\W` has the Kelvin sign and `ſ`. Joni also misses `a?\Z` after a multibyte character and
misreads `[[^\D]]` beyond ASCII, which was not copied: such patterns are compared on ASCII texts. The JDK keeps the group of `(a)*+` after that alternative has failed, which was not copied either: the generator
captures nothing inside a lookaround or a repetition. Its texts have no character beyond U+FFFF, since Java's `replaceAll` splits those at an empty match.

A literal `{` and an underscore in a group's name are errors in Java. They stay accepted, since they have one reading, and refusing them would stop stored pipelines that work.
An independent model's test then showed that other refused forms did stop them: after the upgrade, a stored `[[:digit:]]` or `[\w-.]` gave every line a 400.
So a stored pipeline is compiled with `Strictness::Stored`. It needs no record of its release, since every pattern that is accepted now means the same there.
`(?i)пароль` ignored case in 0.5.0 and does not in Java, so it is refused now and keeps its meaning when stored. `\h` has two valid meanings, and changes to Java's.
