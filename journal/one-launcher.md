# One way to start a test's nodes

**The problem.** Five pieces of code started node processes: `internal/lab/local`, `test/claims`, `test/upgrade`, `audit/cluster.py` and a library in `test/open`. A review guessed that one launcher and one format of scenes would save 2,900 lines.

**It saved about 300.** A search for copied code in the harnesses' Go (`dupl`, from 70 tokens) found none.

| what | now | lines |
|---|---|--:|
| `test/open` had a runner, two libraries and eight scripts. Nothing used one library, and each script only named a scene of the audit. | Deleted. The job `known-scenes` gives the eight names to `audit/run`, three at a time as before. A wrong answer in one now fails the job, where it had counted as inconclusive. | 313 to 24 |
| `test/claims` and `test/upgrade` started, signalled and awaited their own processes, and `test/claims` found its own ports. | They use `local.Node` and `local.Reserve`, so their nodes cannot outlive a killed test. They still write their own command lines, which are what they test. | 8 fewer |

## What stays

- **`audit/cluster.py` starts its own nodes,** in some 35 lines. It runs each in a Unix group of its own, so that the firewall can cut real links, and it makes every credential with the documented commands. To drive `lab/local` from Python would
  take a channel between the two that is longer than those lines. It would also make the audit trust the product's code for its set-up.
- **Scenes have three forms.** A timed list of faults is a workload in JSON, which `verdict chaos`, `verdict bench` and the audit all play. The audit's other scenes are Python functions, since they wait for conditions and edit files.
  `audit/schedule` and its four shorter kin are for separate machines, and have steps that a person performs. They could be workloads too, but we could not play them to show that their timing had stayed the same.
