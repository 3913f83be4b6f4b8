# Nodes of 0.2.0 answered the new import with a bare `400`

**Found by** a model-run test of the operator's tools.

**How it showed.** The changelog has the command line upgraded first. Its restore or import of a watermark then failed half way, with no word of the cause.

**Cause.** It sends strict spans, and retirements that spare decisions. Nodes of 0.2.0 know neither, and the older orders can delete what should stay.

**Fix.** Both commands check every note against the format of the cluster's map before they change anything, and say to upgrade the nodes. An import from a pipe
stops at the note's line. The changelog says so.

**Test.** `TestNothingIsLoadedIntoNodesThatAreTooOldForAWatermark`.

**Cost.** None.
