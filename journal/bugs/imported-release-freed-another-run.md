# An imported release freed another caller's run

**Found by:** a model-run test of imports.

**How it showed.** The file's claim lost to a caller's in the target, and its release went in behind that one. A second caller was then told to run.

**Cause.** Each slot of a log was proposed by itself.

**Fix.** Releases go last, and only into logs without a conflict. Results still go in, since they keep an action from running again. A file that has the release and none of the conflicting slots is not caught.

**Test.** `TestAReleaseIsNotImportedBehindAnotherCallersClaim`.

**Cost.** Input with releases is read once more.
