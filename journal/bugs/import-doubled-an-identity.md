# An import doubled an identity, and a winner's retry lost

**Found by** a tester of the operator's tools.

**How it showed.** The export of a cluster that had TLS turned on later has keys with and without an identity. The import refused it and advised `--identity`. That stored `app:app:k2`, and the winner's retry was told that it lost.

**Cause.** `--identity` was put before every key.

**Fix.** With `--identity`, a key that begins with an existing identity is refused unless its line has `plain_key`. Both refusals, and [the manual](../../docs/backup.md), name `--verbatim-keys` for such an export.

**Tests.** `TestAnImportPutsNoIdentityBeforeAKeyThatMayHaveOne`.

**Cost.** Lines from 0.1.0 or another system whose keys only look so need `"plain_key": true`.
