# A producer that failed decided half a value

**Found by** a model-run test of the command line.

**How it showed.** `producer | verdict propose SLOT -` decided whatever the producer had written when it died, and the empty value if that was nothing. `chain append` did the same.

**Cause.** A pipe does not say why it has ended.

| option | |
|---|---|
| Refuse every pipe, or demand a length or a flag | The only complete cure. But it stops each script that uses `echo`, a here-document or a library's `input=`, though a single short write cannot be cut. In `... && act` nobody would act after the upgrade. Not built. |
| Refuse lengths that are multiples of a buffer's | That is what a killed program leaves, but 64 KiB is also a sound value. Not built. |
| **Refuse an empty pipe** | Kept. A producer that buffers a short value, or fails as it starts, leaves nothing. |
| **Watch the producer** | Kept. The command finds the processes whose standard output is its pipe, and asks the kernel how the topmost have ended. |

**Fix.** Both commands exit 1 and propose nothing after an empty pipe, or a producer that was killed or has not exited with 0.

**Test.** `TestAValueWhoseProducerFailsIsNotProposed`.

**Cost.** The empty value must be given as `""` or by a file. A producer that exits with 1 after its whole output, as `diff` does, is refused whenever it is seen. Each such command reads one link for each process of the machine.

## What remains

A producer that has written and died before the command starts has left no trace. One of another user, or behind `ssh`, cannot be seen, and one before a filter is not followed. Before Linux 6.15 an exit status is gone once the shell has collected it.
