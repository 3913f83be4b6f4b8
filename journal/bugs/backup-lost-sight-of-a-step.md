# A backup lost sight of a step that a later one replaced

**Found by** a model-run test of the backup.

**How it showed.** A steward was killed as a retention step sealed. `backup --until-complete` exited 0, and after a restore the names that had got `410` were
won.

**Cause.** The next steward's step has a later watermark, and replaces the first in the books. The backup took it for a new order, and the first for finished.

**Fix.** An order counts as under way since the earliest one that it includes.

**Tests.** `TestAStepThatReplacesAnotherIsAsOldAsThat`.

**Cost.** None.
