# Who may decide

A slot cannot be corrected, so a write from the wrong caller is permanent. The budget for locking the service was 15%
on the p99 at peak, and no change for a cluster without TLS.

The gate, the keys and the tokens are as told here. The server beneath them has [since been replaced](serving-http.md): it now prefers
HTTP/2, has no path that bypasses net/http, and was not timed again with and without TLS.

## One gate

There are six ways to propose: the plain HTTP path, net/http, gRPC, two batches and the Go client's stream. The first
bypasses net/http, so a middleware would have left the busiest path open. All six already met in `ask` and `submit`;
those now take the caller as an argument, so a seventh cannot be written without one. Other routes name their audience
in the route table, where the zero value is "administrators". The test walks that table and the gRPC descriptor.

Credentials are checked for every request and not once a connection, since a stream lives for days and a revocation must
reach it. A token costs a SHA-256 and a map look-up. A chain's verification is kept until the files change or it
expires.

## Whose key

The decided pair is key and value, and the value can be read. So whoever guessed a key such as `run-7` was told "you
won" too.

| option | |
|---|---|
| bind the key to the credential | a retry after a rotation is told that it lost, and nobody acts |
| a new field in the proposal | changes the disk and wire formats, and what the checker must cover |
| hash identity and key together | fits the old limit, but `inspect` and `export` could no longer say who won |
| **`IDENTITY:KEY`** | the core is untouched; import's limit on a key rose by 64 bytes |

The price: a win from before TLS was turned on has no identity, which its retry [needs a rule for](bugs/retry-across-tls.md).

## Smaller choices

- **Tokens are random, and nodes hold hashes.** Signed tokens would need no file on the nodes, until the first had to be
  revoked. With a file, rights are in one place for both kinds of credential.
- **The client port finishes the handshake with any certificate**, and judges it afterwards. A TLS alert says "bad
  certificate"; a 401 can say what is wrong, and what to do. The peer port refuses in the handshake.
- **The server prefers `http/1.1` to `h2`.** HTTP/2 on this port means gRPC, and curl and browsers offer both.
- **TLS sits on top of `socket.Outlet`**, the connection that links between nodes already used, whose `Write` never
  blocks. The goroutine that learns a decision writes the answer itself, and `tls.Conn` cannot resume a partial write;
  the alternative was a goroutine's wake-up for each answer.

## What went wrong

- The Go client judged a node by reading an unused slot under `probe/`. With rights, that is refused at once, so a node
  cut off from its peers would have looked quick and well. A probe is now a call of its own, which needs no right and
  tells nothing.
- The first listener answered a hello before it refused the certificate, as it does for other mismatches. The test of a
  node that speaks as another showed the impostor logging "peer is up". A removed node would have flapped in the same
  way.
- The fault proxies learn who dialled from the hello, which TLS hides. The dialler now puts its id where the server's
  name goes.

## Under attack

Someone who wrote none of the service read the code behind each claim of [the page](../docs/security.md), and tried what looked weak on
three real nodes with four threads each. Each figure is of one run.

| the attack | needs | before | the cause, and its cure | after |
|---|---|---|---|---|
| 2,000 requests on one connection, with twelve certificates that sign each other | nothing | `/livez` took 10.6 s; 23 s of processor | Only a good chain was remembered, and `crypto/x509` tries up to a hundred signatures with the stranger's keys. Chains are now trusted from the top down, and a refusal lasts a second. | 0.3 s of processor |
| 1,000 large hellos and certificates at the peer port | nothing | 846 MiB | The bound on a handshake was only on the other port. | 112 MiB |
| 1,020 hellos of 31 KB there, beside 48,000 answers not taken | nothing | **1,182 MiB**, with that bound | A list of one-letter protocols is twenty times its size once parsed, and the watch on memory sees only clients. A hello now has 4 KiB. | 821 MiB |
| 22,000 answers not taken, or 20,000 waits | nothing; waits need a right | `/livez` said `429` | Kubernetes would have restarted every node. Probes now reserve nothing. | `200` |
| 32,000 inspections, each with its own query | `admin`, or no TLS | every client was cut off | The audit log remembered each for a minute. It now sums up after 1 MiB. | 135 MiB |
| two lengths, through the proxy | its port | **decided `5\r\n`, and ran a body as a request** | The proxy had a `net/http` server of its own, without the node's cure. It now shares the node's connections. | `400` |
| 400,000 answers not taken, at the proxy | its port | 2,271 MiB | The same. | 798 MiB |
| HTTP/2 with `content-length: 5` and no data | a right | **decided the empty value** | `net/http` holds a request to its length only once data comes. | `400` |

Three of these were doors that had been closed in one place and left open in its twin: the other port, and the proxy. The first cure of the
peer port copied the client port's bound, and was not enough, since the limits of the two ports add up.

**What held.** A fuzzer mutated valid requests in HTTP/1.1, HTTP/2, gRPC and the Go client's stream, listings with forged cursors, peers' hellos,
and the TLS records beneath them. It sent some 780,000 before the cures, as a stranger, a tenant, an observer and without TLS, to both ports and the
proxy. Nothing panicked, no slot outside the tenant's prefix was read or decided, no line of the log was forged, and only the identities' own series were
added to the metrics. It was blind to coverage, ran for 25 s, and was not kept. Values of 64 KiB at all five nodes, with 300 batches of rivals at once,
took a node to 966 MiB, so the 1 GiB has little to spare.

**Not checked.** `govulncheck` could not reach its database, and `npm audit` was refused. Nothing was sent as a node with a valid certificate.

## What it costs

`taskset -c 0-11 verdict bench peak --duration 10s [--go-client] [--tls]`, five nodes on a quiet machine. Proposals'
p99 in ms, as the median and range of three alternating runs:

| | before (3adf980) | without TLS (1582818) | with TLS and a token | TLS adds |
|---|---|---|---|---|
| HTTP | 2.93 (2.88-3.14) | 2.79 (2.70-3.06) | 2.96 (2.86-3.06) | 6% |
| Go client | 2.57 (2.56-2.57) | 2.49 (2.47-2.50) | 2.72 (2.71-2.75) | 9% |

The median wait rises by about 0.1 ms. We expected the handshakes of the growing HTTP pool to fill the first second's
tail, but that second's p99 was 2.9-3.1 ms, much like the others. Connections are kept here; a caller that opens one for
each request pays for a handshake each time. That, client certificates, throughput and one-core machines were not
measured.

## Wrong guesses

- *Handshakes will fill the first second's tail.* That second was like the others.
