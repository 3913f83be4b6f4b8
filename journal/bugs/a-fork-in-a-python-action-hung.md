# A fork in a Python action hung

**Found by** a model-run test of the clients.

**How it showed.** An action of `once` forked, and the child ended with `sys.exit` or an exception. It waited for ever, and so did the action that waited for it.

**Cause.** On its way out of `once` the child gave a job to its parent's worker, whose thread a fork lacks. A child that returned from the action did so too.

**Fix.** A worker refuses jobs in any process but its own. The child's exception goes on, and a child that returns or declares a failure gets `NotRecorded`. Only the parent ends the run.

**Test.** `TestAForkThatLeavesAPythonActionEndsAndRecordsNothing`.

**Cost.** One more `getpid` for each blocking call.
