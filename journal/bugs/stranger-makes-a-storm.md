# A caller without a valid credential set off the storm rule

**Found by** the review of 0.1.0.

**How it showed.** With a revoked token, or from behind the same HAProxy as a tenant, slow handshakes kept new clients out of an idle node.

**Cause.** A handshake counted if any connection from its address had ever shown a credential, and any request counted as overtaking it.

**Fix.** A handshake counts once its own connection has shown a valid credential, and only requests with one overtake it. A tenant can
still set the rule off, which [now holds back only a full node](one-hosts-handshakes.md).

**Test.** `TestOnlyConnectionsThatHaveShownACredentialCanMakeAStorm`, in place of the test that trusted an address.

**Cost.** Of a pool that uses tokens, a connection counts only if it is used within 3 s. With certificates nothing changes.
