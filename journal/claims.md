# Claims

## The problem

Two payouts of 40 invoices shared 20, and each proposed for all its invoices. Neither got all 40 in 171 races of 200, and their invoices stayed taken.
With intents written by hand, where whoever meets an open payout aborts it, both were aborted in 29 races of 200.

## The design

A claim is three kinds of ordinary slots. Paxos does not know of them, and no request can name them. All slots of a name are in that name's group.

| slot | value |
|---|---|
| NAME U+001F `c` INDEX | an *intent*: the name of the slot that has the fate of one attempt. Indexes run from 0. |
| LAST U+001F `c` ID ATTEMPT | the attempt's *fate*: won, lost, sealed, retired or yielded. LAST is the claim's last name in byte order. |
| NAME U+001F `c` | the name's *holder*: a copy of the fate that has won it |

The id is a hash of the key, the owner and the set of names. So a key with other names is another claim, as a key with another value is another proposal.

An attempt reads the holders, puts an intent on every name, and proposes its fate. If it has won it writes the holders, and only then answers. Each step goes to all names at once, so that is one read and three flushes at any size.

- **Never both.** An intent is proposed only after all earlier ones of that name are known to have failed.
- **Never neither.** An attempt that meets an open rival proposes that the rival has *yielded*, which sends that one to its next attempt. A claim loses only to a holder.
- **The timer.** Before that, the attempt with the higher id waits for the rival's fate, for 250 ms to 1 s. So two live rivals do not undo each other, and a dead one costs that wait at most.
- **The same answer.** A retry finds the same fates, and a loss is stored with its name and holder.

## Where it meets the rest

| | |
|---|---|
| rights | A claim needs the right to propose for every name, and is refused whole without it. To ask for a holder needs the right to read. Only the winner's identity is told that it won. Whoever may list a name sees the last name of each claim on it. |
| rate limits | A claim counts as one proposal for each name. It is let in as one call, and the identity's next calls pay for the rest. |
| seals | A holder stays, and a winner's retry wins. A claim on a sealed name without a holder gets `410`, and holds none. A seal between the fate and the holders leaves the intent as the proof. Whoever finds an open intent on a sealed name makes it yield, so "never held" is final. |
| retirement and retention | A name goes whole, and every claim with it gets `410`. The claim's other names keep their holders. The fate is under the last name, which a rule by date retires last. An intent whose fate is retired means "unknown", and never "free". So a loser puts a *release* after each of its intents. Only a claimant that died half way can leave such a name, which then gets `410`. |
| the feed and listings | They show the slots as they are. Holders and fates are JSON. |
| export, import, backup | The slots are carried like those of a chain. A claim that was answered before the backup's time is whole in it. An export of one prefix has the holders of its names. An import overwrites no holder, and prints the conflict. |
| a restore or a recovery with gaps | Nobody is told of a holder before the holder's slot has it, and a winner's retry checks every name again. So a cluster never gives a name two holders, whatever it has lost. A win that was told survives the loss of any one slot, since the holder and the intent with its fate each prove it. A name that has lost both is free, as any lost slot is, and the winner's retry takes it back. If a rival was quicker, that retry gets `410`, and neither "all" nor "none". |
| trims | A trim takes only slots with the letter `b`. |
| plain proposals | They cannot name these slots. The slot, the chain, the election and the claim of one name have nothing to do with each other. |
| a half-done upgrade | As for chains: `503` until the map has format 5, and `404` from a node of 0.3.0. |
| TLS turned on or off | A win from before TLS belongs to whoever has its key. Without TLS, the retry of an identity's win gets `422`. |

## Options that lost

These were argued, and not built.

- **Taking the names one by one, in order, and finishing a dead rival's claim for it.** It needs no timer and no attempts. But 1,000 names take 1,000 flushes, and the list of names needs eight slots.
- **One chain for all claims.** One group would carry every claim, and no prefix could be sealed, retired or exported.
- **No holders, but only intents and a fate.** It saves a flush and half the slots. But the loss of the fate's group would free names in groups that had lost nothing, and its retirement would take them all along.
