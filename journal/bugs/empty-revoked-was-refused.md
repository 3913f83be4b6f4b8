# Clients refused some valid forms of an empty `revoked`

**Found by** a model-run test of the access file.

**How it showed.** With `{"revoked": null}` or `revoked: NULL` beside the authority, no client started, though the nodes did.

**Cause.** The clients knew an empty value only in block style, and only as `~` or `null`.

**Fix.** All four take each of YAML's forms of null, in either style.

**Tests.** `TestEveryFormOfAnEmptyListOfRevocationsIsAccepted`.

**Cost.** None.
