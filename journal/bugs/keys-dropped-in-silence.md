# gRPC dropped a key in its metadata

**Found by** a model-run trial of stock gRPC retries while nodes were killed.

**How it showed.** 21 of 10,533 lone proposers were told that they had lost. They had sent `idempotency-key` as metadata, as one does in HTTP.

**Cause.** Only the field `key` was read. The manual said so, under batches.

**Fix.** `Propose` and `Batch` take the metadata as HTTP takes the header. A lone proposal whose field and metadata differ is refused, since either may be the one that its retry repeats.

A walk through each way in found more that was accepted and then ignored:

| what | now |
|---|---|
| a key only in `X-Idempotency-Key`, in `idempotency-key-bin` or in an announced trailer | refused, if a proposal would be left without a key |
| `If-None-Match` or `If-Match` on a batch or in gRPC, where a loser gets a success | refused |
| `Verdict-Timeout` in gRPC | kept |
| a protobuf field of an unknown number, or of the wrong type, such as a key sent as a number | refused, as JSON's unknown members were |
| `verdict propose --key ""`, as from a variable that is not set | refused |

Taking `X-Idempotency-Key` as the key was rejected. Gateways add that header for their own ends, and two callers who share its value would both be told that they won.
An empty `Idempotency-Key` still means no key, and so does an empty key in the clients, whose documents say so.

**Tests.** `TestAKeyInGRPCMetadataNamesTheProposal`, `TestNoWayInDropsAKeyOrAConditionInSilence`. The trial now gives 44,059 wins of 44,059.

**Cost.** Five look-ups in the headers for a proposal without a key. It was not timed by itself.
