# `retire --before` term 99000 retired term 100000

**Found by** a model-run trial with the names of `examples/shard-leader`.

**How it showed.** The latest term was deleted, and no later one could ever be won.

**Cause.** A bound compares bytes, and the example did not pad its numbers. The help gave a warning, which the example itself ignored.

**Options.**

| | |
|---|---|
| Compare numbers as numbers | Stored markers would change their meaning, and a span would no longer be one range of a table. |
| Refuse if a wider number exists | The harm is as great if the wider numbers are yet to come. At term 99,500 nothing shows it. |
| **Refuse by the bound's spelling** | It also refuses numbers of a fixed width that have grown past their last leading zero, and Unix times. Those need `--fixed-width`. |

**Fix.** The last. A number beyond the prefix must begin with a zero, or be a date, a UUIDv7 or a ULID. The node checks that too, for orders in plain HTTP.
An import passes its markers as they are, since they were retired already. The example pads its terms.

**What remains.** An unpadded counter that has reached 19,000,100 can spell a date, and passes.

**Tests.** `TestABoundThatByteOrderIsLikelyToBetrayIsRefused`, and the script `books`.

**Cost.** None.
