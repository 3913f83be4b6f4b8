# A stopped group locked a client out of `once` for every name

**Found by** a model-run test of the fix for [withdrawals that were given up](withdrawals-were-given-up.md), which brought it.

**How it showed.** After two minutes of load beside a stopped group, a Go client refused `once` for names whose groups were sound.

**Cause.** Each call that ends in doubt owes a withdrawal, which cannot be paid while its group is stopped. At 64 MiB of debts the client claimed nothing more, for any name.
And debts were tried in order, 64 at a time, so a new one for a sound group would have waited behind all of them.

**Fix.** From 64 MiB on, the client first looks at the name. That needs sixteen of the seventeen slots that a claim reads, and leaves no debt. It claims only if the look is answered. New debts are tried first. The Python, Node and Java clients had the same fault, and have the same fix.
Accounts by group would not do: a name's slots lie in many groups, and a client behind the proxy has no map.

**Test.** `TestTheDebtsOfAStoppedGroupLockOutNoOtherName`, and `TestTheDebtsOfSomeNamesLockOutNoOther` in the conformance suite.

**Cost.** While the client owes that much, each call takes one more request.

## What remains

The seventeenth slot is that of the withdrawal, whose name only the node knows. So about one in seventeen of the calls that ran up debts still does, and at 256 MiB the client refuses every name as before.
By that count it takes fifty times as long.
