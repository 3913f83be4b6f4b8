# One frozen node or hung disk made a restore crawl

**Found by:** a model-run test of backups.

**How it showed.** With a frozen endpoint 600 MB took 125 s. With a hung disk of five, 120 MB did not load in 90 s.

**Cause.** Each load chose its node anew, and waited the whole timeout. And each waited two seconds for a hung replica, which also kept the window at one.

**Fix.** While a call is slow, the command asks its node and the others whether they are ready. It leaves a node that stays silent while another answers, and asks it no more until it is ready. A node waits for a late replica only if that took its last load. To go by the failure detector instead was tried and changed nothing: a node with a hung disk answers promptly.

**Test.** `TestAFrozenNodeIsLeftBeforeTheTimeoutAndNotAskedAgain`, `TestALoadHardlyWaitsForAHolderThatMissedTheLast`.

**Cost.** In one run each on three shared cores: 600 MB took 7.3 s with the frozen node among the endpoints, and 5.0 s with it left out. 120 MB took 3.6 s beside a hung disk, and 1.7 s with that node dead. A slow replica misses more loads, and copies them later.
