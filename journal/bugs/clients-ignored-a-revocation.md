# Clients ignored a revocation that was indented

**Found by** a model-run test of incidents.

**How it showed.** With `revoked` indented, without brackets, or with a no-break space, all four clients went on sending their token to a revoked node.

**Cause.** Each looked for the list with one expression, and took no match for an empty list.

**Fix.** They find the key first, and then require a list after it. A client does not start on one that it cannot read. A running client warns, and keeps the revocations that it has.

**Tests.** `TestARevocationHoldsInEveryFormOfTheFileAndOfTheCertificate`, `TestRevocationsThatCannotBeReadStopANewClientAndWarnARunningOne`.

**Cost.** None.
