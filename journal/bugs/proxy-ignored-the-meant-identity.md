# The proxy ignored `Verdict-Identity`

**Found by** a model-run test that followed leads.

**How it showed.** A winner's retry through a proxy with another identity's credential was told that it lost. A node says `401`.

**Cause.** Only nodes checked the header.

**Fix.** The proxy and the nodes share `server.CheckBinding`. The proxy goes by the identity that the nodes have named to its client, and waits for one if none has yet.

**Test.** `TestTheProxyRefusesARequestThatMeansAnotherIdentity`.

**Cost.** None measured.
