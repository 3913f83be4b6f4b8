# A `403` for an absent file blocked a sound backup

**Found by:** a model-run test of backups.

**How it showed.** With keys that get `AccessDenied` for a file that does not exist, a bucket's backup of release 0.4.0 could not be verified or restored.

**Cause.** Such a backup has no marker at the end of its listing, and only `NoSuchKey` counted as the marker's absence. The same held for any other absent file.

**Fix.** After `AccessDenied`, a further listing decides. A file that is listed and denied is still a failure of the keys.

**Test.** `TestBucket/keys_may_be_denied_a_file_that_is_absent`.

**Cost.** One more listing in that case.
