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

The price: a win from before TLS was turned on has no identity, and its retry is told that it lost.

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
