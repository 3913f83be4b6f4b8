# A deleted identity's certificate came back with its name

**Found by** a model-run test of the tools.

**How it showed.** A leaked certificate was revoked by deleting its identity. After `verdict certs --client` with that name, it decided slots again.

**Cause.** A certificate only names its identity.

**Fix.** The authority records each client's serial numbers in `issued.txt`, and revokes them when it makes the identity anew. A date of birth in `access.yaml`
would also cover certificates that 0.2.0 overwrote, but nodes of 0.2.0 would refuse that file during an upgrade.

**Tests.** `TestADeletedIdentitysCertificatesStayRevokedWhenItsNameComesBack`.

**Cost.** One more file beside the authority.
