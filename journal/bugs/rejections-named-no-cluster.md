# Some rejections named no cluster

**Found by** a model-run test of the promises.

**How it showed.** The `400` for a bare `%`, and the proxy's `403` and `421`, lacked `Verdict-Cluster`. In HTTP/2 the proxy reset the stream.

**Cause.** They were written before the handler that sets the header.

**Fix.** Each of the port's own refusals has the header, and a target that is no URL gets `400` in HTTP/2 too.

**Tests.** `TestEvenARequestThatReachesNoRouteIsToldTheCluster`.

**Cost.** None.
