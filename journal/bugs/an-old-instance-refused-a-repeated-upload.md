# During a service's upgrade, an old instance refused a repeated upload

**Found by** a model-run test of the fix for [repeated uploads](middleware-replayed-what-was-not-answered.md), which brought it.

**How it showed.** A new instance of a service took an upload. Its retry, the same byte for byte, reached an instance with the middleware of 0.4.0, and got `422`. A caller that then draws a new key pays twice.

**Cause.** The new middleware claimed the key for the upload's parts, and the old one compares bytes. A claim has room for only one digest.

**Fix.** A key is claimed for the bytes again. The slot `NAME/once/boundary` decides the first boundary, and a later try is compared as if it had been built with that, and failing that as it is. All four middlewares do so.
The boundary could have gone into the stored response, but a retry needs it while the first request is still in progress.

**Test.** `TestTheMiddlewareStoresOnlyWhatTheHandlerHasAnswered`.

**Cost.** One more proposal and one more slot for each upload with a key. An old instance still refuses a retry that has a new boundary, as it always did, and so does a new one for a key that an old one has claimed.
