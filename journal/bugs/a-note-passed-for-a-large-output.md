# A note passed for a large output

**Found by** a model-run test of the clients.

**How it showed.** `once run` recorded 100,000 bytes. Python and Node were told that the name had succeeded, with 121 other bytes.

**Cause.** The note that names the parts was recorded as an ordinary result.

**Fix.** It is the message of a run whose result is lost. `once run` reads both forms.

**Test.** The script `once-run`. **Cost.** None.
