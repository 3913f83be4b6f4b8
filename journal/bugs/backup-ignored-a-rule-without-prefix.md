# A backup did not wait for the seal of a rule without a prefix

**Found by** a model-run test of the operator's tools.

**How it showed.** A step of `retention set --no-prefix` was cut short, and became an order to seal. A backup that began just then exited 0 without it. After
the restore, 60 of 60 sealed names were won.

**Cause.** Any order with an empty prefix was taken for `seal --all`, which is never restored.

**Fix.** The whole span is compared.

**Tests.** `TestABackupIsNotCompleteWithoutTheSealOfARuleThatHasNoPrefix`.

**Cost.** None.
