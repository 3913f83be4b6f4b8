# With TLS a removed node passes nothing on

**Found by** the audit of the promises (P53). **It is open, by choice.**

**How it showed.** The manual of 0.1.0 promised that a removed node passes requests on. With TLS it answers each with `503`, and says that it was removed.

**Cause.** The members [refuse its certificate](removed-node-is-never-told.md).

**Why it is not mended.** A caller's TLS ends at the node that it calls, so the members have only that node's word for who asked, and the caller only its word for the answer.
If they took a removed node's requests, whoever has that machine could propose as any identity, for any slot. Its removal must end that.
A redirect would need no trust, but the contract has no such answer.

**Test.** `TestKnownIssueWithTLSARemovedNodePassesNoRequestOn`.

**Cost.** A caller that knows only the removed node is refused.
