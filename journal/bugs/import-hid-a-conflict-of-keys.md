# An import hid a conflict between a plain key and an identity's

**Found by:** not recorded.

**How it showed.** With TLS, a line with the key `billing:7` and `"plain_key": true` met a slot that had decided the same value for another caller: for
the identity `billing` with the key `7`, or for the key `7` without TLS. The import reported no conflict, though two callers had been told that they won.

**Cause.** The line's key was read as `IDENTITY:KEY`, in spite of [its mark](plain-key-passed-for-an-identitys.md).

**Fix.** With TLS a marked key matches only the same key with a mark (`node/identity.go`).

**Test.** `TestAnImportDoesNotTakeAPlainKeyForAnIdentitys`.

**Cost.** Such a line is also reported if it was imported before without its mark.
