# The race detector crashed now and then in tests on a fake clock

**Found by** a run of CI.

**How it showed.** The job `race` ended with "ThreadSanitizer: CHECK failed" in `internal/node/books`, on a commit that had just passed.

**Cause.** A fault of Go 1.26, known as golang/go#78156. All timers of a `synctest` bubble share one context of the detector. A timer that is already due runs
on the thread that sets or reads it, so two threads can use that context at once. Any test in a bubble can meet it.

**Fix.** `.ci/race` builds with two lines of the runtime overlaid, so that such timers use their processor's context, like all others. The product is not built
that way. To avoid timers that are already due would have mended one package, and one processor would have slowed the tests on a real clock.

**Tests.** A scratch test had 50 goroutines in a bubble receive from `time.After(0)`. On three cores it crashed in 20 runs of 20 without the overlay, twice with
the very message, and in none of 20 with it. A planted race in a bubble is still reported.

**Cost.** None.
