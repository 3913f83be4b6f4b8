# An open feed went on with a node that was revoked

**Found by** a model-run test of the clients.

**How it showed.** `verdict watch` and the proxy still gave a node's decisions 10 s after its certificate was revoked.

**Cause.** The certificate was checked again only when a response began, and a feed is one long response.

**Fix.** It is checked while the body is read too, as on a stream of calls. The three packages replace their connections at a revocation.

**Tests.** `TestAnOpenFeedEndsOnceItsNodeIsRevoked`.

**Cost.** None.
