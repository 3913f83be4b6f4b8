# `Idempotency-Key` middleware

## The problem

A middleware that was written by hand on `once` gave `409` only after its whole timeout. With a takeover and a response of 70 kB, it charged on every retry.

## The design

Each request with a key is one call of `once` that does not wait, and never takes over. Its action always gives a result, so nothing can make the handler run again.
The function that names the customer is a required argument, and must give a string, since in JavaScript all objects print alike.
Names, fingerprints and stored responses are the same in all languages, unless Express has parsed the body first.

| question | chosen | argued, and not built |
|---|---|---|
| a `5xx`, or a handler that raises | It is stored. | To release the key runs a handler again that may have paid. To store nothing leaves `409` for ever. |
| a response that is too large | Its caller gets it, and retries get `500`. | A `4xx` invites a new key, and so a second payment. Parts in further slots would keep downloads for ever. |
| a stream | It is held back until it is stored. | If it passed at once, a caller with the whole response could still get `409` for its retry. |
| a caller that hangs up | The handler goes on. | A cancelled handler would store a failure, for the very request that is about to be retried. |
| a process that dies | The key stays at `409`. | A takeover runs the handler again, and ordinary handlers ignore a fence. |

In Go and ASGI the call of `once` runs beside the handler, and not around it. So a panic keeps its stack, and a background task does not delay its response.
In Express, reading the body would end its stream before a later parser had seen it. So the middleware takes the chunks as they are pushed, and puts them back before the end.

## Figures

One request at a time, with five nodes, TLS, the service and its caller on two cores of a busy machine (`BenchmarkMiddleware` in `sdk/conformance`, one run of 300).
These are medians in ms. The handler makes one HTTP call, which a replay saves.

| | net/http | Express 4 | Express 5 | Flask | Django | FastAPI |
|---|--:|--:|--:|--:|--:|--:|
| without a key | 0.4 | 1.8 | 1.7 | 1.8 | 1.7 | 1.9 |
| first request | 3.3 | 6.8 | 6.5 | 6.9 | 6.9 | 6.6 |
| replay | 1.1 | 2.5 | 2.2 | 2.6 | 2.7 | 2.3 |

The tests use Debian's Flask 2.2, Django 3.2 and FastAPI 0.92. They also passed once with Flask 3.1, Django 6.0 and FastAPI 0.135 on Python 3.13.
