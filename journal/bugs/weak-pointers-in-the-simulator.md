# A simulated run depended on the garbage collector

**Found by** the simulator, which repeats every fiftieth seed.

**How it showed.** Seed 1600 gave two histories.

**Cause.** The pool of shared markers holds weak pointers, so what it finds depends on when garbage was collected.

**Fix.** The simulator's build makes the product's weak pointers strong.

**Tests.** `go run ./cmd/simulate --seed 1600 --seeds 1`, and the job `simulation`.

**Cost.** The simulator does not reach the pool's dead entries.
