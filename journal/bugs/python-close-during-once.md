# A closing Python client said that nothing had run

**Found by** the review of 0.1.0.

**How it showed.** `once` raised `Unavailable`, which means that nothing was sent, after its action had paid.

**Cause.** The blocking client refused the step that records, as it does any call once it is closed.

**Fix.** That is `NotRecorded`, with the result. In all three packages, an owner that cannot follow its successor is
told `InProgress`, whatever the reason.

**Test.** `TestOnceRecordsAFailureOnlyIfTheActionFailed`.

**Cost.** None.
