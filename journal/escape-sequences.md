# Words inside terminal colour codes

## The problem

By Unicode's word rules, `ESC[32mDEBUG` is the token `32mdebug`, so a search for `DEBUG` missed the line. Segments store token
boundaries in their templates and identifier filters, so changing the analyzer alone would leave stored lines unfindable. Worse,
an exact keyword match narrows by tokens, and would have started to miss them.

## Options

| Option | Verdict |
|---|---|
| Remove the codes at ingest | Changes `_source`, and does nothing for stored lines. |
| Also search for each word behind the pattern `[0-9;]*m` | Makes every word query read the variables, and breaks phrases, since a reset code is a token. |
| **The analyzer skips the sequences, and format version 2 says so** | Chosen. It adds one `memchr` to each tokenized string, which was not timed. |

An escape character is always in a separator, so one search of a version 1 column's piece table shows whether its tokens are stale.
Only such a column is searched by tokenizing its entries.

A version 1 filter has `36mrequest17` where it needs `request17`, and nothing in the footer says which groups have colours. Probing
for every possible prefix would take hundreds of hashes. So that filter is ignored for tokens, and an identifier look-up scans old
segments until they merge or expire. That is slower, and right.

`segment-v1-escapes.bin` was written by the released code. With that code, a search of its rows found 0 of 100.
