# A backup took another public key in silence

**Found by:** a model-run test of encrypted backups.

**How it showed.** After a restart with a new key, neither private key alone opened the backup. Also, a key file with a space beside the key was refused, with no word of the space.

**Cause.** Only the presence of a key was compared. Lines of key files were not trimmed.

**Fix.** Segments have the fingerprint of the keys, and another set is refused. Lines are trimmed.

**Test.** `TestABackupKeepsItsPublicKey`, `TestBackupsOfRelease040GoOnAndAreRestored`, `TestOnlyARecipientReadsAnEncryptedFile`.

**Cost.** To add a key takes a new backup.
