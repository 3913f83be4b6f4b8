# Finding bugs beyond what a complete search reaches

This entry is about the sampler, which tries random schedules where no complete search finishes.
[docs/checker.md](../docs/checker.md) explains the *ladder* and its *rungs*, and
[internal/lab/plant/bugs/README.md](../internal/lab/plant/bugs/README.md) the bugs that we put in on purpose to test it.

## The problem

We planted 56 bugs in the real source, and ran the first sampler on six large scenarios, 3 s each on one core. It found
26, and none of those in catching up. Both complete searches, given 12 s on two cores and just the right scenario,
found 1 of 21 hard bugs. A plain `verdict check` would have passed a replica that trusts a rolled-back disk.

These bugs need four or five rare things in a row: a vote on a bare majority, a loss of that very disk, a whole
catch-up that misses the proposer, a late message, and a read at the right nodes.

## Options

All times are from a shared, overloaded machine, so compare runs and processor time, not seconds.

| Sampler | Result |
|---|---|
| A mix of PCT (probabilistic concurrency testing), partial-order sampling, fixed random priorities and a uniform walk (81e3cb2) | 26 of 56. Priorities only delay: a run drains every message before the next fault is due, so no replica stays ignorant. An action that is always on offer (pull) spins while it has the top priority. |
| Phases, each with one fault or call and its own partition (969fbdd) | 29 of 56, 6 of them in catching up, but fewer of the duels. 1,300 runs a second on a core, much of it spent rebuilding nodes. |
| The same over remembered handler calls (587279a) | 1,600 to 53,000 runs a second on a core, rising as the cache warms. |
| The same, resuming nine runs in ten from a seldom-seen situation | For equal work on 15 hard bugs: 123 finds against 4 without. |

The last was kept. The sampler keeps an archive of *situations*, which are rough descriptions of states, with a path to
each; a run usually starts from a rare one. How to describe a state was the open question, and no answer won everywhere:

- the exact messages of the last step found ballot bugs soonest (a reused ballot in 13,000 runs, against 180,000 or
  more);
- the kind of the last step found a forgetful source soonest (13,000 runs against 153,000 and 222,000);
- only each node's printed description, with the kinds of message that it had sent, regularly found bugs in the fence
  (which stops a forgetful replica's old votes from counting).

Those are single runs with one seed, and the spread between seeds is about tenfold. All three ways are kept.

## What failed

- **Noise in every run.** With a little loss, stalling and duplication in each, a catch-up of 40 steps seldom ended.
  Now each kind of trouble is absent from two runs in three.
- **One chance for each situation.** Most situations come late in a run, with no budget left, and starve the early
  ones. They are now grouped by the budget that they have used.
- **Keeping the shortest way to a situation for ever** (f9d41ee). We guessed that this explained a drop in finds, and
  went back to replacing it now and then. The finds did not clearly return, so that guess is unproven.
- **Tuning.** Twelve settings moved the score by less than its noise, except for turning the archive off.
- **Bugs in the fence stayed out of reliable reach**: found in 2 of 12 tries of 2.3 million runs. With three replicas
  they cannot be seen at all in our scenarios, since a replica that catches up copies from the proposer too.

## What worked for those: a smaller model

`--prompt` flushes each write in the step that makes it. That would hide every bug in which a reply leaves before its
flush, but the small rungs of the ladder cover those. With it, and `--wipes`, 5 replicas with a read and a lost disk
have 2,343 local states, and the merging search *completed* in 170 s of processor time. A complete rung does not depend
on luck, so the ladder uses one wherever it costs under a minute or so, and samples only the rest.

## Found on the way

The first run with a disk loss and a crash together reported a stale read in the *real* code. The model was wrong: it
forgot the evidence against a disk if the process crashed before its first flush, and the store does not. The test that
replays every planted trace on the real code is what caught it.

Two planted bugs were dropped because nothing found them: comparing lives by count before term (which on paper is still
a safe order), and a home that looks only at its vote before it skips phase one (which on paper is unsafe, but deep).

## Blind tests

With the ladder finished, we wrote 14 more bugs and ran a plain `verdict check` on each. It found 10 at once.

- One hung it. A claim that does not raise its count can make each flush call for another, and with `--prompt` that went
  on for ever inside one step. The model now reports that as a violation, which makes 11.
- Two are harmless, as far as we can argue: keeping the "no vote" of a life that has since been fenced (it was true
  after the read began), and letting a replica that does not vote run a round (its own acceptor still takes no part).
- One is a blind spot: taking a page that was asked for in an earlier boot. It matters only through the digest of a
  disk, which the model leaves empty.

Two proposers that outbid each other without backing off (a duel) taught the same lesson as the hang. It gives a node
endless ballots, so the first complete rung with two proposers never ended, and the rung that shows it was never
reached. Progress is now sampled before that rung, and no rung but the last may take more than a quarter of the budget.

The hardest test was a real bug, found by review: a life claimed after a plain restart could outrank the claim that
followed the loss of that disk. It needs 5 replicas, a crash, a renewal and a lost disk, and 3 million samples of that
scenario missed it. That ladder did not find it. Two stories in `internal/core/replica/testdata` guard the fix.

## Lemmas, and changing the past

Four bugs were now known that no search found: that real one, a founder that trusts a life which an earlier process
claimed, and the two that had been dropped. Two ideas were tried, neither of which knows of any bug.

**Lemmas.** The paper proof was written down as eight claims about disks and messages (`internal/model/lemmas.go`). A
situation in which one is broken is preferred to all others, the more so the nearer the lemma is to agreement. The real
bug breaks the second within the first thousand runs.

**Revising.** Some steps show no effect until much later: a backup is restored twenty steps after it was taken, or a
message was *not* delivered. They lead to no new situation, so the archive does not favour them. A run now often takes a
known path, changes one thing in its past, and repeats the rest.

Ten hard bugs, each in the scenario that suits it, with four seeds of 100,000 runs (and the first six of the lemmas):

| | a promise broken | only a lemma | neither |
|---|--:|--:|--:|
| as before | 12 | | 28 |
| lemmas | 21 | 13 | 6 |
| lemmas, and a quarter of runs revised | 33 | 3 | 4 |
| lemmas, and 60% revised | 32 | 4 | 4 |

The four are one bug, which needs a crash before a stalled flush. A complete rung finds it.

With six seeds of 50,000 runs, these found from 42 to 48 of 60 against 44 without, which is noise (cc81f6e): replaying
by the kind of message when the exact one is gone, crossing two runs, delaying a step, dropping a node's steps,
preferring situations that have spent little, and one way fewer of describing a situation. Inserting a whole phase into
the past scored the 48, and only that was kept.

One scenario with every fault at once cost 1 ms a run, against about 0.1 ms for narrow ones, because it seldom repeats a
state. So the ladder has 27 narrow ones: each of nine kinds of trouble, added to each of three base scenarios. That
replaced the hand-picked deep scenarios. All four bugs are found and planted. Three break agreement, and the one that
was "safe on paper" breaks [progress](checking-progress.md).

Of the 21 planted bugs that sampling finds first, another seed found 21, and a third only 20. So the ladder ends by
sampling its cheapest setting again, five times as long, which a bug that was found earlier does not pay for.

Two wrong guesses. The first form of "no ballot overrules one that could still choose" counted a *copied* vote as one
that was cast, and accused the real code within 50,000 runs. The other concerns the longer samples that the ladder takes
when a lemma breaks, to turn that into a broken promise. We spent them on the first three broken lemmas, and those all
arose in broad scenarios, where sampling is slow. The real bug then showed only as a lemma, after 739 s of processor
time. With them kept for narrow scenarios, it shows as two winners after 109 to 136 s, with three seeds.

## Blind tests, again

We wrote 30 mutants before the work above, and ran none until it was done. That is not wholly blind: we knew that the
model lacked exports and empty values, and added those meanwhile. Three are harmless, as far as we can argue: taking a
page out of turn within one boot, a renewal that keeps its copies, and a truthful vouch that outlasts being called
behind.

| of the other 27, a plain check found | a promise broken | only a lemma | missed |
|---|--:|--:|--:|
| the old ladder | 7 | | 20 |
| the new one, at first sight | 19 | 1 | 7 |
| after mending those misses | 24 | 3 | 0 |

- Three of the seven had one cause. **The fixed series of boot ids** gave a wiped replica a lower id than before, unless
  it had shown the last one, so "same count, higher boot" was hardly ever tried. `--any-boot` tries both.
- Two needed a scenario that the ladder lacked: a second read during a reader's round, and a reboot before a wipe, with
  summaries.
- Two needed a new lemma, that a disk is behind until it has caught up. It was written for them, so they prove little.

Then 100 of the 501 mechanical mutants of the core (a statement removed, a condition fixed or weakened, a bound moved)
were drawn at random. 30 break nothing that the model states: four passed the whole ladder, one made it vacuous (exit
1), and the rest were judged by reading once the small rungs had passed them. Three of those are in code that the model
does not reach: salvage, a malformed message, and the report of a read error. Of the other 70, 57 were found with
nothing aimed at them. The 13:

- Five stopped the checker itself, by a message to nobody or by a merging search whose result its verifier rejected. The
  first is now a violation. The second is not understood; the ladder goes on past it, and finds that mutant later. Which mutant it was
  is not on record. [A slip of that kind](choosing-the-search.md#guess-then-check) was mended later. To learn whether it was the same, we put it back
  and searched 565 mechanical mutants of today's core, in the sixteen quickest of the first rungs. None was rejected, so we cannot say.
- Six made a vouch, an accepted loss or an export never take effect. The [check of progress](checking-progress.md) now
  requires that they do.
- One put two writes for a slot in a batch, and one left a replica behind for ever when a forgotten claim turned up
  late.

All 70 are found now. The mended figures are not blind; those at first sight are the ones to expect of the next bug.

## Found in the real code

With a seat changing hands and all the other disks emptied without trace, the newcomer and the empty disks form the
group anew, although the old holder still has its data
(`--proposers 1 --crashes 0 --reads 1 --disk-losses 2 --move --prompt --samples 600000`). It looked like the known case
of all disks being emptied, reached with one disk fewer. We first listed it as undetectable. That was wrong, and it has
[since been fixed](fences-instead-of-sealed-epochs.md#a-group-that-formed-twice).

## Claims that said less than they seemed to

A review from outside found three gaps. Times here are processor time on a crowded machine, from single runs.

**Every replica but the home was restarted before a search began,** so that its crashes led back to known states. But
only a first process may skip phase one, so a build in which *every* seat skipped it was "safe, and complete" at 5 x 3
with two crashes. It now falls to `replicas=3 proposers=2` in 14 steps. **A second proposal never joined an open round**
without `--twins`, though that is how rivals meet at a home. Now one may join wherever a proposal waits. It spends no
budget, and its request id is derived from the last one, so that a node that has answered both is in a state that it
could have reached without the rival. That is why joins add local states and no boxes:

| 5 x 2 with two crashes | boxes | local states | time |
|---|--:|--:|--:|
| as before: `--restarted --no-joins` | 10,976 | 12,434 | 7 s |
| `--restarted` | 10,976 | 22,631 | 8 s |
| neither | 19,443 | 43,988 | 16 s |

At 5 x 3 with one crash, the unrestricted proof already has the 5 million boxes that two crashes had before. So the
proof with two crashes keeps both restrictions, prints them, and first searches 3 x 2 and 5 x 2 without them.

We took the restart for a pure loss, and were wrong. With it gone, the rung that had found `restart-outranks-fence`, the
one real bug, found nothing, not even a broken lemma: that rung has no crash, and had its restarted replicas for free. It
asks for `--restarted` now.

**The ladder had no rung with three proposers, a retry and a read,** and so passed a read that trusts equal votes from
different ballots. Its rungs had each been picked for a bug. The rule now is that every two of 18 features meet
([pairs.go](../internal/model/ladder/pairs.go)), and a test fails if the model gains a setting that meets no others.

| way to fill the ladder | result |
|---|---|
| A sampled rung for each of the 153 pairs (f9c1d3e) | 1 to 7 s each for 10,000 runs, most of it spent on warming the cache of handler calls. |
| Three features to a rung | The same pairs in 59 rungs, and 600 s. Kept. Broader rungs seldom repeat a state. |
| For pairs without faults, a complete search that gives up at 1.5 million boxes (f9c1d3e) | Had not found the read bug after 120 s and 546,000 boxes. |
| For those, 400,000 samples | Finds it at run 303,745, in 18 s: without faults the cache soon holds everything. Kept. |

That run is late, so a ninth lemma, that a decision has a majority of votes in one ballot, shows the bug within 60,000
runs, and a broken lemma earns five times as many. The whole ladder grew from an estimated 1,300 s to 2,600 s. The rungs
that no planted bug needs come last, so a bug that is found earlier does not pay for them.

Then a change to the hash that orders a node's outputs gave the sampler other schedules, and four planted bugs slipped
through the rungs that had always found them. Luck had carried them. Complete searches do now, mostly the proof by cases,
which we had kept for large claims: 5 x 1 with a read and a lost disk takes it 4 s, and shows three weak fences.

The published proofs were run again without restrictions. Five were too long to repeat, and are no longer claimed: 5 x 2
with a lost disk and a crash (two rows) or `--any-boot`, and 3 x 2 with a crash and a lost disk or a second slot.

## A change of home

The argument in `replica/home.go` was attacked on paper by someone who did not write it: a promise to the new home that
is lost with a disk, at three seats and at five; an heir and an old holder under different maps; a catch-up that counts
disks of unknown standing; a late founder; two maps of one version. Nothing gave. In each case either the fence carries
the promise to the later life, or the new home hears of that life and copies again.

`--rehome` starts with the second seat as the home, and lets each process learn of the new map at any time, and forget
it in a restart. The old home is the *higher* seat, so that only the maps' ids can order the two ballots. The searches
found no flaw either, and seven planted ones. We expected merging or sampling to do that job:

| 3 x 2, `--rehome --prompt`, and | merging | by cases |
|---|--:|--:|
| a retry | 89 s | 3 s, without joins |
| a crash | unfinished at 120 s | 30 s |
| a group that forms | unfinished at 120 s | 21 s |
| a seat that changes hands | unfinished at 120 s | 19 s |
| a lost disk | unfinished at 150 s, with wipes only | 60 s |

Ten sampled rungs (84 s) missed two of the planted bugs, a stale page and a late founder. Six proofs by cases (80 s) find
each of five within 8 s, so those are on the ladder. Five replicas with a lost disk did not finish in 200 s, and are
only sampled. A second change of home is not modelled.

One wrong guess, for the second time: the lemma about superseded ballots counted a *copied* vote as one that was cast,
and accused the real code within 40,000 runs.

## etcd's Raft

The same sampler, with nothing fitted to it, finds the stale read of etcd's Raft v3.6.0 from two elections and two
reads: after 103,000, 296,000 and 320,000 runs with three seeds, and not within 500,000 with two others; one later run
took 1.7 million. The merging search did not get there: it had expanded under 400 states after seven minutes. With all
five kinds of event at once the sampler did not find it in 205,000 runs, which is why the example tries few kinds first.
With revising, five seeds of five find it, after 130,000 to 1.5 million runs and 10 to 35 s of processor time.
