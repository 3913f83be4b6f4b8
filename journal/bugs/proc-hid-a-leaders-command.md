# `/proc` hid a leader's command from its runner

**Found by** a model-run test of the fixes, which had brought it in.

**How it showed.** Under `hidepid=2`, a server with a file capability got no signal when its term was lost, and wrote beside the next leader's.

**Cause.** The runner signalled only what it found in `/proc`.

**Fix.** If it does not find the command, it signals the command's group, or the command.

**Test.** `TestACommandIsEndedThoughItIsNotFoundAmongTheDescendants`. **Cost.** A hidden process that has left the group is still missed.
