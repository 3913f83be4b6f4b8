# One rule for silence, and elections in the core

## The problem

`once` and elections each judged a silence in an HTTP handler, over a memory that no checker had seen. Tests found six faults there:
[clocks](bugs/skewed-clocks-took-over-live-owners.md), [a dropped beat](bugs/dropped-beat-hastened-a-takeover.md), [a flood](bugs/flood-of-beats-kept-dead-leaders.md),
[a divided majority](bugs/healthy-majority-deposed-a-leader.md), [a term that came back](bugs/ended-term-was-held-again.md), and [two leaders](bugs/repeated-campaign-won-beside-a-rival.md).
Packages `silence` and `election` now have the rules. Of each table below, only the row in bold was built, unless it says otherwise.

## How old is a claim?

| option | verdict |
|---|---|
| the time that it states | It compares two clocks. |
| a beat before the claim, as a campaign has | It costs each claim a round trip, and does nothing for a claim without a lease, or one that an older node made. |
| from the first rival's question | Safe, but a caller that does not wait could never take over at its first call. |
| a reading of the claiming node's monotonic clock, in the record | That node is the likeliest to have died with the owner, and the record has no room that older readers would pass over. |
| **how long any node has known of it** | The claim is announced to its group, and nobody waits for that. A node that was not told counts from the first question. Each answer is a lower bound, so one is enough, even from the asking node itself beside older ones. |

## How may a keeper forget?

What is forgotten must count as just heard, or forgetting hastens a takeover. But then a flood delays one for ever.

| option | verdict |
|---|---|
| a share of the memory for each identity | It does nothing without TLS, or for an identity's own flood, and the beat's message has no identity. |
| **watch what has been asked about** | A question pins the number's time in other room, where beats update it. Only some 30,000 questions about other real claims can push it out. So a flood costs one limit from the first question. |

## Why is the end of a term stored, and a run's silence not?

"Overdue" promises nothing, but "over" does. The entry is that of a resignation, so the format is the same.
A sealed election can store nothing, and after restarts no keeper can tell a live term from a dead one.

| option | verdict |
|---|---|
| held only while some keeper remembers a real beat | Built first. It [called live terms over, and brought them back](bugs/sealed-term-came-back.md). The model had been taught to excuse that. |
| held for ever | It names a dead leader. |
| the end in a slot outside the seal | `seal --all` covers that too, and no retirement of the prefix removes it. |
| **never say "over"** | A look at a silent term gets `410`. A renewal always succeeds, since no rival can come. |

## The repeated campaign

A renewal needs no fence: it counts only if it is answered within the earlier lease, and until then no poll can find the term silent. A repeat has no earlier lease.

| option | verdict |
|---|---|
| beat first, and then judge | The rival may have judged before both, and append at any later time. |
| keepers refuse beats once they have reported a silence | A keeper that merely missed the beats would depose a live leader, and one that restarts forgets its word. |
| **append a confirmation** | The repeat and the rival compete for one number. |

That brought two more rules, each with a planted bug. A late confirmation moves the head under a holder that is renewing, so a renewal beats the next number too.
And a copy of a campaign must not take an older copy's entry for its own, whose beat may be a lease old.

## Checking it

`go test -tags heavy ./internal/core/silence ./internal/core/election` has two models. The first has three keepers whose clocks differ and jump, with restarts and floods.
The second runs elections on keepers that do only what the first proves. Thirteen searches of up to 99,000 states are complete, and find eighteen planted bugs.

A wrong guess: the second model first dated each beat from when its request was sent, and so failed a sound design. A beat is never older than the read before it, and the confirmation depends on that.

Clocks must still run at about the same speed. A suspended client does not count the time that it slept, so it may believe in a lease that has run out. The term still fences.
