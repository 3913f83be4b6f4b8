# Text was taken for base64 in the older batch

**Found by** the review of 0.1.0.

**How it showed.** At `/v1/batch`, `VOID`, `Paid` and `2027` each decided three bytes that nobody meant.

**Cause.** They are valid base64, and only words in lower case were refused.

**Fix.** Words with capitals, and numbers, are refused too, unless they decode to text. The rest cannot be mended: a caller who means
the text `worker/1`, and one who means the six bytes that it encodes, send the same request, and programs written for 0.1.0
rely on the second meaning. `/v2/batch` has no such doubt. The same holds for a proxy that merges slashes: what reaches the node
is an honest request for the other name, unless it has the `Verdict-Slot` header that our clients send.

**Test.** `TestTheBatchInBase64RefusesText`. What remains is in `TestKnownIssueTheOldBatchTakesSomeTextForBase64` and `TestKnownIssueAProxyThatMergesSlashesGivesANameTwoWinners`.

**Cost.** More true base64 is refused: about one random value of three bytes in eight, and one of six bytes in 300. Send it as
`value_base64`, which both paths take.

**Since then.** Release 0.2.0 [dropped `/v1/batch`, and wants `Verdict-Slot` for a name that a proxy might clean](../../CHANGELOG.md#change-your-callers). A proxy that merges slashes for a caller without that header [still misleads it](../../docs/deploy.md#behind-a-load-balancer).
