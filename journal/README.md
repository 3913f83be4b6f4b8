# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses. Figures are those of
their day; the current ones are in [docs/](../docs). Paths are today's: before `bddecb3`, the packages of `internal/core` and `internal/service` were directly in `internal/`.

**The protocol**
- [The baseline](baseline.md)
- [Fences instead of sealed epochs](fences-instead-of-sealed-epochs.md), and the one wrong answer that reached the code
- [One flush instead of two](one-flush.md): the home ballot against the fast round
- [Changing the members](changing-members.md)
- [Evidence that a disk is current](evidence-of-a-current-disk.md)
- [Copying what was missed](store-change-log.md), and [finding it by sketches](sketches.md)
- [A cold start on a slow disk](a-cold-start.md)
- [When the disk fails, rots or fills](store-failures.md)

**Speed**
- [The main job, step by step](the-main-job-step-by-step.md)
- [How we measure](measuring.md)
- [Hiding a failing node](hiding-a-failing-node.md)
- [How the Go client's calls travel](client-stream.md)
- [Serving plain HTTP](serving-http.md)
- [Links between nodes](links-between-nodes.md)
- [Packets on small machines](packets-on-small-machines.md)
- [Making the store cheap](store-speed.md)
- [Go's runtime](runtime-settings.md)
- [Shedding load](shedding-load.md)
- [The crowd after an outage](after-an-outage.md)

**Size**
- [Placing groups on nodes](placement.md)
- [Fifty machines, and a thousand processes](fifty-machines.md)

**The checker, and other ways to break it**
- [Choosing the search](choosing-the-search.md)
- [Merging states](merging-states.md)
- [A lost disk at five replicas: proving by cases](proof-by-cases.md)
- [Proving retries: one node at a time](proving-retries.md)
- [The stateless search](stateless-search.md)
- [Finding bugs beyond a complete search](finding-deep-bugs.md)
- [Checking progress](checking-progress.md)
- [Testing the running system with faults](fault-testing.md)
- [Auditing the promises](auditing.md)

**Operating it**
- [Who may decide](who-may-decide.md)
- [Seeing a thousand nodes without a master](seeing-the-cluster.md)
- [An export that leaves nothing out](a-complete-export.md)
- [Reading it as a newcomer](reading-it-as-a-newcomer.md): half-closed waits, a crowd of waiting reads, and groups of three
- [Making the folders show the architecture](making-it-readable.md)
