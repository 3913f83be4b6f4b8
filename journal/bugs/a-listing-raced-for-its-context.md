# A listing changed its context under its own questions

**Found by** the race detector, on a starved machine.

**How it showed.** Two tests of listings reported a data race.

**Cause.** A listing goes on once a majority has answered. It then assigned a new context to the variable that a question to another replica had yet to read.

**Fix.** The new context has a variable of its own.

**Tests.** None of its own. The job `race` shows it only when that question's goroutine starts late.

**Cost.** None.
