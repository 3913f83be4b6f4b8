# `verdict node map` gave an old map with exit 0

**Found by** the review of 0.1.0, as a suspicion.

**How it showed.** By reading, and then in a test: with no majority in reach, the command printed whatever map its node had, and exited 0.
A new node could be given a file that did not name it.

**Cause.** `GET /v1/cluster` drops the error of its look for a newer map.

**Fix.** `GET /v1/cluster?current=true` refuses instead. `verdict node map` and `verdict home list` ask for that, at every endpoint. If none
can give it, they still print the last known map, which is of use in an outage, but say so and exit 4.

**Tests.** `TestAMapThatMayBeStaleIsNotGivenAsCurrent`, and the end of the script `members`.

**Cost.** In an outage the command takes its whole `--timeout`. A node of 0.1.0 ignores the parameter.
