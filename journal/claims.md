# Claims

## The problem

Two payouts of 40 invoices shared 20, and each proposed for all its invoices. Neither got all 40 in 171 races of 200, and their invoices stayed taken.
With intents written by hand, where whoever meets an open payout aborts it, both were aborted in 29 races of 200.

## The second design

The first design, which follows from "The first design" on, is what release 0.4.0 stored, and most of it stands. Model-run tests found three faults in it.

| fault | cause | change |
|---|---|---|
| Thirty rivals on disks of 240 ms had no winner after 20 s. | Each got some intents, and undoing that takes five flushes, after which the timer had them undo the next winner. | [the usher](#the-usher) |
| After a race over links of 100 ms, no claim could take its names. | Each call passed a name's failed intents one by one. | [rows](#rows) |
| A retirement stranded free names, `seal --all` cut claims short, and an intent showed another name. | The fate was under the last name, which can be sealed or retired alone. | [shared fates](#shared-fates) |

### The usher

A call has 1.85 s. On the slowest disks that are allowed a step takes two flushes, since one is under way: 480 ms. So a claim has time for its three steps and not for a fourth, and rivals must be ordered without a flush.

After it has read the holders, a claim sends the hashes of its names to the first sound node of the control group. That node notes them in memory, all at once, or names the claim to wait for.
The winner leaves as soon as its fate is decided. The waiters read that fate, and store their refusals while the winner writes its holders. A claim that never leaves is forgotten after 1.1 s.
The usher is only advice: the search has one that lets everybody in, and one that holds everybody up. So it needs no level, and an older node's refusal of the question counts as "go on".

| 30 rivals for 1,000 names, flushes of 240 ms, three races on four busy cores | slowest answer | refusals |
|---|--:|--:|
| 0.4.0 | 14.5, 21.7 and 21.9 s, the last two without a winner | 322 to 502 |
| waiters go on when the winner has answered | 2.3 to 2.9 s | 26 to 40 |
| waiters go on when its fate is decided | 1.3 to 1.6 s | 0 |

It costs each claim that may win one round trip, and 250 ms if the usher has only just failed. A dead claimant can delay a rival by 1.1 s more. One node hears of every claim, at eight bytes a name.

Argued, and not built: an intent on the first name before the others is a fourth step for every claim, and orders only claims with the same first name. A queue in each node leaves five rivals, which need five steps.

### Rows

A name's intents, and a claim's attempts that have yielded, are rows in which only the last slot matters. A call probes sixteen places of each in one round, and reads only the last intent's fate.
A claim takes at most 8 rounds after seven dead rivals, and 10 after 500, where it took 39. That is still a logarithm, but with the usher a row seldom has a second slot.

### Shared fates

Two names can be retired at any two moments, so whatever decides for both must outlast each. The fate is therefore under the prefix that the names share, then U+10FFFF, `verdict-claims` and four digits of the id.

- **A span that holds this name holds all the claim's names.** A prefix must be part of the common one. A bound must lie after them all. A date is read alike, since the common part is shortened if it ends in one. (At first it ended at a delimiter, which kept the fates of serial numbers from `retire --before`.)
  The only exceptions spell the reserved suffix, and are refused. So no intent outlives its fate, and nothing needs a release or a proof.
- **A seal decides the fate one way for all names.** If it has won, every name has an intent that points to it. If it is void, none is held. The claim then waits for the seal to reach its last name, so that every copy gives the same reason.
- **A refusal stays under the last name.** Its cause is another's holder, or a seal after which all open intents were made to yield. So no attempt can win beside it, and it need not share the fate's slot.
  It takes the slot that 0.4.0 had for the fate, which is read first. So what that release has decided stands, and its open attempts are rivals like any other.
- **A claim of one name** has its fate under that name, as before.

The records have the old forms. But a node of 0.4.0 would refuse the retry of a shared win whose last name is sealed, so fates are shared only once the map has format 6.

The cost is that a fate is retired only with the common prefix. If there is none, or a rule goes by ULIDs that differ, one slot of about 110 bytes stays for each attempt. It has no owner and no name.
A fate under one fixed name would be simpler, but would stay for every claim, and exports and digests of a prefix would lack it.

### Holders that a seal voids

A seal can still come between a name's intent and its holder, and the claim then wins without that slot. With 32 callers, the listing of a sealed prefix lacked 7 and 2 holders in two runs of 0.4.0.

Such a holder follows from the last intent and its fate, and that is final once somebody has made an open fate yield. So the seal's count, listings and exports all do that, and add the holder. In the same trial none was missing, and `list --digest` agreed with the seal.
A replica that counts a page says if some name there has an intent and no holder, and only such a page is listed. So a seal of plain slots costs what it did. The free names of losers that got as far as an intent make it slower.
A seal of 0.4.0 has counted no such holder, and its digest must still match. So a win now records how many names it has, and only such wins are added. The scenarios are `listing` and `listing-one`.

The other way is to close, settle and then seal, so that the holders are really stored. It would have cured [the feed](bugs/feed-lacked-a-voided-holder.md) too, but changes the markers, on which promise 1 rests, so it was not built in the time at hand.
Closing would be a new stage before *closed* that refuses only the slots of intents. Once a majority of each group has it and has finished its votes for those, the order lists the span, makes open fates yield, and writes the holders of those that have won. Only then does it seal.

### What remains

- Attempts of 0.4.0 keep their fates under the last name, so the releases, the proofs and their limits remain for those.
  A retirement cannot settle them first: a fate names none of its claim's other names, and an open attempt has left nothing at all under the last name that would lead to them.
- A loss of older data can leave [a part of a claim](bugs/restore-had-a-part-of-a-claim.md#what-remains).

## The first design

A claim is three kinds of ordinary slots. Paxos does not know of them, and no request can name them. All slots of a name are in that name's group.

| slot | value |
|---|---|
| NAME U+001F `c` INDEX | an *intent*: the name of the slot that has the fate of one attempt, and the claim's owner. Indexes run from 0. A *release* is an intent of no attempt. |
| LAST U+001F `c` ID ATTEMPT | the attempt's *fate*: won, lost, sealed, retired or yielded. LAST is the claim's last name in byte order. |
| NAME U+001F `c` | the name's *holder*: a copy of the fate that has won it |

The id is a hash of the key, the owner and the set of names. So a key with other names is another claim, as a key with another value is another proposal.

An attempt reads the holders, puts an intent on every name, and proposes its fate. If it has won it writes the holders, and only then answers. Each step goes to all names at once, so that is one read and three flushes at any size.

- **Never both.** An intent is proposed only after all earlier ones of that name are known to have failed.
- **Never neither.** An attempt that meets an open rival proposes that the rival has *yielded*, which sends that one to its next attempt. A claim loses only to a holder.
- **The timer.** Before that, the attempt with the higher id waits for the rival's fate, for up to 1 s. So two live rivals do not undo each other, and a dead one costs that wait.
- **The same answer.** A retry finds the same fates, and a loss is stored with the name that caused it.
- **Long rows.** Any intent shows that those before it have failed. So from the fourth on, a call gallops to the last: after 500 dead claimants, a claim takes 39 rounds of reads and proposals.

## Where it meets the rest

| | |
|---|---|
| rights | A claim needs the right to propose for every name, and is refused whole without it. To ask for a holder needs the right to read. Only the winner's identity is told that it won. Whoever may list a name sees the owner and the last name of each claim on it. |
| rate limits | A claim counts as one proposal for each name. It is let in as one call, and the identity's next calls pay for the rest. |
| seals | A holder stays, and a winner's retry wins. A claim on a sealed name without a holder gets `410`, and holds none. A claim that is in flight during the seal can still win by an earlier intent, and a listing of the prefix then has no holder for it: [see below](#wins-that-a-seal-overtakes). Whoever finds an open intent on a sealed name makes it yield, so "never held" is final. |
| retirement and retention | A name goes whole, and every claim with it gets `410`. The claim's other names keep their holders. The fate is under the last name, which a rule by date retires last. An intent whose fate is retired means "unknown", and never "free". So a loser puts a release after each of its intents before it answers, as does any reader. Only a claim that died or was in flight when its last name was retired can leave such a name, which then gets `410` for ever. |
| the feed and listings | They show the slots as they are, and a seal's digest covers them. Keys are hashed. |
| export, import, backup | The slots are carried like those of a chain. A claim that was answered before the backup's time is whole in it. An export of one prefix has the holders of its names. An import overwrites no holder, and prints the conflict. |
| a restore or a recovery with gaps | Nobody is told of a holder before the holder's slot has it, and a winner's retry checks every name again. So a cluster never gives a name two holders, whatever it has lost. A win that was told survives the loss of any one slot, since the holder and the intent with its fate each prove it. A name that has lost both is free, as any lost slot is, and the winner's retry takes it back. If a rival was quicker, that retry gets `410`, and neither "all" nor "none". So can one of two claims that race over a gap. A loser whose rival is lost gets `410` too, until the name is held again. |
| trims | A trim takes only slots with the letter `b`. |
| plain proposals | They cannot name these slots. The slot, the chain, the election and the claim of one name have nothing to do with each other. |
| a half-done upgrade | As for chains: `503` until the map has format 5, and `404` from a node of 0.3.0. |
| TLS turned on or off | A win from before TLS belongs to whoever has its key. Without TLS, the retry of an identity's win gets `422`. |

## Figures

Five nodes with mutual TLS and the client shared twelve cores, one claim of new names at a time (`BenchmarkClaim` in `sdk/conformance`, one run of 30). These are medians in ms.

| names | Go | Python | asyncio | Node | Java | Node through the proxy |
|--:|--:|--:|--:|--:|--:|--:|
| 2 | 3.2 | 4.5 | 3.7 | 5.5 | 4.4 | 4.2 |
| 40 | 4.1 | 5.0 | 5.0 | 7.0 | 6.3 | 5.1 |
| 1,000 | 21 | 18 | 17 | 23 | 20 | 21 |

The two payouts now race 200 times in `test/claims_test.go`, with TLS. In 36 races the node of one payout is killed, and in four every node. Each race had exactly one winner.

Plain proposals pass no new code. In three runs each, in turn, `BenchmarkDecision` took 47, 41 and 39 µs before and 35, 37 and 36 after, with 23 allocations. That difference is noise.

## Checking it

`go test -tags heavy ./internal/core/claim` searches each scenario completely, with shared fates, without and with both, and requires that each planted bug is found. The search ends a claim after three attempts.
One seed in eight of the simulator makes claims. With claims drawn wherever they can be, 800 seeds passed.

A second reader ran kills, freezes, seals, retirements, an upgrade, and imports that lacked up to half their lines. No name was held twice, but there were these faults:

| fault | mended by |
|---|---|
| A claimant died after its intents, a name was sealed, and a retry a day later won it. | An attempt that finds a name sealed makes any open intent there yield, its own too. |
| The retry of a dead claimant lost, and released nothing. A later retirement left its free names at `410`. | A loser reads to the end of each free name's row. |
| After an import of one prefix, a claim was told that it held none while it held one. | Every refusal is checked against the holders. |
| A stored loss showed another name's owner to whoever could list the last name. | It has only the name's place in the claim. |
| With flushes of 250 ms, ten rivals for 1,000 names had no answer in 27 s. | An attempt that has yielded forces nobody, and a call that has no time to wait gets `503` and does not force. Thirty such rivals then took 19 s. These changes were not measured apart. |

Wrong guesses:

- **A short wait for a rival will do.** It began at 250 ms and was cut to the time that the call had left. On slow disks every loser then stopped the one claim that was about to win.
- **A name has few failed intents.** Each call began at the first, and kept no progress. So enough dead claimants would have blocked a name for ever.

## Wins that a seal overtakes

We took these for rare. But with 24 callers claiming one name under `b/` and one under `y/`, a seal of `b/` left 17 of 269 answered wins without a holder: most of the claims in flight.
After an export of `b/` and an import, those names were "sealed without a holder". After a retirement of `y/` they got `410`. So a win that had been told was lost.

No order of writes cures that. Two names can be sealed at any two moments, so what is stored under each cannot alone decide the claim. There are two changes instead:

- **A proof.** Whoever finds that a sealed name is won copies the fate to a name that is kept for proofs, before anybody is told. A reader looks there when a fate is retired. That is one small slot for each such claim, kept for ever. So it has no owner, and the intent has that instead.
- **An export of a prefix adds the holder,** if only a slot under another name shows the win.

In the same trial, none of 373 wins was then lost in either way. The scenario `seal-and-retire` checks the proof.

That first left a loss. The proofs were under `verdict-claims`, and a holder was told even if its proof could not be stored. So `seal --all`, or a seal or retirement of `v`, brought the loss back.
The rule is now in the model's judge: **once anybody is told a name's holder, every later answer about that name has that holder, until the name itself is retired.** It took four changes:

- **No proof, no holder.** If the proof's slot is sealed, the claim is *cut short*. The claimant and readers get `410` with those words, and rivals get *sealed*. That slot is decided or void for good, so all nodes agree. The scenarios `seal-all` and `seal-all-rival` check it.
- **The proofs' name begins with U+10FFFF.** No ordinary prefix, bound or date covers it, and a node refuses any retirement that does, unless it is of everything. It also refuses `retire --slot` for one slot of a claim, which took a holder or a proof alone. To refuse `retire v` would have broken an order of 0.3.0, and to refuse it only while proofs exist would race with the first proof.
- **A stored refusal hides no holder.** A rival that had once found a name "unknown" kept its `410` after a slow winner had written the holder. Its retry now loses to that holder. The scenario is `retire-rival`.
- **An export of a prefix with both names adds the holder too.** It has no proofs, so the new cluster lost the win if the last name was retired before anybody asked.

Three real nodes and 36 callers met a seal of `b/` and then one of everything. Of 1,124 wins none lost its holder, after the last names were retired or after a backup and a restore. Nineteen claims were cut short.

The price is that a claim which is cut short holds neither all nor none: its other names may show it as their holder, as after a restore with gaps.
A proof among the cluster's own slots would avoid that, since no seal reaches them. It was not built, because those slots are not clients' decisions, which are what exports and backups carry.

Two other cures were argued. To let holders pass a seal would change its digest afterwards. To close a prefix to new intents first, settle the open ones, and only then seal would also cure listings and `seal --all`, but needs a new stage of marker in the core.

## Options that lost

These were argued, and not built.

- **Taking the names one by one, in order, and finishing a dead rival's claim for it.** It needs no timer and no attempts. But 1,000 names take 1,000 flushes, and the list of names needs eight slots.
- **One chain for all claims.** One group would carry every claim, and no prefix could be sealed, retired or exported.
- **No holders, but only intents and a fate.** It saves a flush and half the slots. But the loss of the fate's group would free names in groups that had lost nothing, and its retirement would take them all along.
