# The decisions of a conflict were printed cut short

**Found by** a model-run test of the operator's tools.

**How it showed.** A restore listed the two values of a slot, and said to import the one to keep. It had cut both at 80 characters, without a mark, so
`amount=12500000` was imported as `amount=125000`. The winner's retry then lost.

**Cause.** The text was written for `verdict conflicts`, where an id names the decision. It also joined the owner to the key.

**Fix.** Each decision is printed whole, as the line that an import takes.

**Tests.** `TestTheDecisionToKeepCanBeImportedAsARestorePrintsIt`.

**Cost.** The text of `verdict conflicts` has changed, and can be long. Its JSON is the same.
