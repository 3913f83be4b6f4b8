# A renewal dropped the certificates' shared names

**Found by** a model-run test of the deployment.

**How it showed.** The alert's cure, `verdict certs --renew`, exited 0, and every caller that came through a balancer was cut off.

**Cause.** Hosts were taken from the command line alone.

**Fix.** A certificate keeps the names of the one that it replaces, also with `--like`. A new node gets those that all others share.

**Tests.** `TestLaterCertificatesKeepTheNamesThatCallersUse`.

**Cost.** To drop a name, the nodes' files must be deleted first.
