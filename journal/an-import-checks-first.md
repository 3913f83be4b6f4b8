# An import checks all its input first

**Problem.** PostgreSQL's `COPY` doubles backslashes. A file of 3,000 rows was refused at line 2,500, after 499 wrong values had been decided for ever.
The import did read a file twice, but the first reading passed over the decisions, and a pipe had none.

## Reading twice

| option | |
|---|---|
| Read a file again, and copy only a pipe. | Not built. A file can change in between. Checksums would notice that only after some decisions. |
| **Always load a private copy.** | Chosen. It is one path, and the copy holds lines that are ready to send, so nothing is parsed twice. It costs room in `TMPDIR` beyond 8 MiB. |

Two lines that give one slot different decisions are found by an external sort of 32-byte digests, in runs of 32 MiB. A map would grow with the input.
Before, the first line won, which is a guess at who the winner was.

Only a node knows the identities. The first version asked for each name by an empty batch with `identity`. That is one request and one line of the audit log for each
distinct beginning of a key such as `order-7:1`, so a node now lists its identities in the answer to an empty batch. Nodes of 0.3.0 are still asked name by name.

## Text that is valid and wrong

Checking first is not enough: `void\n` doubled is valid JSON for another value. These were tried with PostgreSQL 15.

| output | what the import does |
|---|---|
| `psql -At` or `-t`, of `row_to_json` or `json_build_object`; wrapped base64; a time as text | It imports them. |
| `COPY` | It refuses any line in which halving the backslashes gives valid JSON, unless sound lines of the file show such names as its own. |
| `bytea`, as `\x766f6964` | It refuses a field that looks so in all lines. |
| `char(n)` | It refuses a field that has one length in all lines, and ends with a space in some. |
| CSV, an aligned table, `json_agg`, a `timestamp` without a zone | It refuses. |

The three guesses can refuse honest text, so `--verbatim-text` turns them off. At first they were wider, and a model-run test found that they refused `C:\\temp`, `CORP\\bob`,
and one `\\x41` among other values. Then no backslash before a word was a sign, and `one\\ntwo` and `bytea` through `COPY` passed. Now only one after a capital or a colon is none, so a file of `COPY` whose only escapes are like `OK\\nthen` passed.
That was the wrong side to err on: a refusal costs a flag, and a wrong value is for ever. Such a line now passes only beside a line that cannot be doubled and has the same word before its backslash, as `CORP\\tom` beside `CORP\\worker`. A drive's letter needs any such line.

They also refused real exports of 21d62ee and d01b7dfa, which have no header. Such a file is now known by a line that ends with a time in `Z`, which PostgreSQL does not print.
An export of those releases in which no decision has a time has the very bytes of `row_to_json`, and may still need the flag.
Output of `COPY` then passed if it printed its times as such an export does, so [that excuse is gone](bugs/doubled-text-passed-for-an-old-export.md).

## Pipes

A pipe whose writer died at the end of a line passed for whole. Input that is no regular file must now be all exports, or come with `--count`. A flag that only says "trust it" was not built, since it would be pasted into the very scripts that need the check.

## The other commands

`restore` verified the folder first, but met a missing identity only while loading. `recover apply` moved the first directory before it had looked at the second.
Both now check first. `node apply` already read its whole list, and makes one plan.

## What can still stop an import halfway

The cluster can become unavailable, or change: an identity is removed, or a client decides a slot under a retirement. There may be no room for another retention rule.
The decisions made until then are those of an input that passed, and running it again goes on.
