# A read that offered an upgrade got `502` behind HAProxy

**Found by** a model-run test of the balancers.

**How it showed.** A `GET` with `Upgrade: h2c`, as some libraries send by themselves, got `502`.

**Cause.** HAProxy passes such a request on in HTTP/2 as a `CONNECT`.

**Fix.** The shipped file drops the offer, except for the stream of the Go client.
An empty `PUT` with the offer still got `400`, since HAProxy waited for an end that an upgrade never has. Only HTTP/2 needs that wait.

**Tests.** `TestHAProxyIgnoresAnOfferToUpgrade`.

**Cost.** None.
