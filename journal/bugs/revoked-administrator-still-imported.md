# A revoked administrator's import was carried out

**Found by** a model-run test of the front door.

**How it showed.** An import whose headers came before a revocation, and whose body came after it, decided a slot.

**Cause.** An administrator's right was checked when the headers arrived, and then only the credential, every 5 s.

**Fix.** `server/command.go` reads each command's whole body, and checks the right again before the handler runs. An import checks it before each proposal, and
a command that lasts ends within 5 s of losing it.

**Test.** `TestARightThatEndsWhileTheBodyIsComingCarriesNoCommandOut`, for every administrator's route.

**Cost.** None for clients' calls.
