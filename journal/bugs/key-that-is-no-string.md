# Node took anything for a key

**Found by** the review of 0.1.0.

**How it showed.** With a forgotten `await`, two rivals had the key `[object Promise]`, and both were told that they had
won.

**Cause.** A regular expression turns its argument into text. In Node and Python, `0` and `false` also passed for no
key, so a winner's retry lost.

**Fix.** A key must be a string. Node also refuses a key or a promise in place of the options, and Python a dict in
place of a proposal.

**Test.** `TestAnArgumentOfTheWrongTypeIsRefusedAndDecidesNothing`.

**Cost.** None.
