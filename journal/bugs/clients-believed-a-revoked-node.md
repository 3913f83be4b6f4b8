# Clients believed a node whose certificate was revoked

**Found by** the review of 0.1.0.

**How it showed.** A thief with a node's key, who could divert connections, took each client's token and told it that it had won a slot that was decided.

**Cause.** Only nodes read `revoked`. The one cure was to replace the authority.

**Fix.** Every client reads that list from an `access.yaml` beside its authority's file, and checks a server's certificate before it sends a request. The list cannot come
from the cluster, since the thief may be all that a client reaches. The packages have no parser of YAML, so all clients read just that list, in brackets or with dashes.

**Test.** `TestClientsSendNothingToANodeWhoseCertificateIsRevoked`.

**Cost.** A revoked node's serial number must be copied to the clients too, and they restarted. Go reads one more file for each connection. `curl` and balancers do not read the list.
