# A plain check missed three kinds of bug

**Found by** a model-run test that planted eight bugs in the core before it had read ours.

**How it showed.** A plain check passed with each of these, which are now among the planted bugs:

| bug | cause | fix |
|---|---|---|
| `run-read-of-another-epoch` | Runs met each fault only beside rivals, and without a read. | Every fault of the grid meets a read in a run, at both sizes. |
| `turn-keeps-two-bits-of-its-seat`, which gives two winners | The first slot's home was always seat 0, whose number survives any mask. | `--last-home`, in a proof of three turns at five replicas, and beside every fault. |
| `run-vote-stored-as-decision` | The model's disk made its own record of a vote in a run, where the store takes the run's bytes. | The disk decodes those bytes, and checks all that the store relies on. |

**What else never ran.** We counted the statements of `internal/core` that 300 samples of each rung of the plain ladder reach, which is a lower bound. That was 1,559 of 1,757 in `replica`, and 212 of 256 in `paxos`.
Three gaps were steps of the protocol, and now have rungs: a floor that is copied, replicas that first meet in a run, and the decoding of an attestation.
The rest are accessors, errors of decoding, the dates and ranges of spans, short forms of epochs, long tables of slots, keys across a change of TLS, disk format 4, and the plan of a recovery.
[What is trusted](../../docs/architecture.md#what-is-trusted) now lists those that can change an answer.

**Test.** The three planted bugs, and `TestEveryFaultMeetsRunsAtBothSizesAndAHomeInTheLastSeat`.

**Cost.** 48 more rungs, which take 19 s of processor, of about 1,400. The model's disk now allocates less, which saves about as much.
