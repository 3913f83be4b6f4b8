# Small mismatches with specifications

**The problem.** A reading of 0.3.0 against the specifications of HTTP/2, gRPC, bearer tokens and systemd found ten small mismatches, and a review of its design found four bugs.
None gave a wrong answer. We mended each one unless that would break a program which works with 0.3.0. The requests were sent to real processes before and after, with curl or as raw frames.

## Mended

| rule | before | now | test |
|---|---|---|---|
| RFC 9113, 6.8: a graceful stop sends GOAWAY twice | Once, so a request on its way was refused. | A first GOAWAY and a ping. The second follows the ping's echo, or 250 ms of silence. An idle connection ends in the same way. | `TestAStoppingServerAnswersWhatItHasBegunAndBeginsNoMore` |
| RFC 9113, 8.3.1: `Host` must agree with `:authority` | Served. | The stream is reset. Case and a default port do not count. | `TestAHostMustAgreeWithTheAuthority` |
| gRPC: no message, or two | `INVALID_ARGUMENT` | `UNIMPLEMENTED` | `TestACallInGRPCMeansTheSameByCallbackAsInALibrary` |
| gRPC: a cut message, or a stray flag of compression | `INVALID_ARGUMENT` | `INTERNAL` | the same |
| gRPC: a refused compression lists those that are accepted | An empty list. | `identity` | the same |
| gRPC: another content type | `404` | `415`, of type `wrong-content-type` | the same |
| gRPC: 20 KB of metadata | A `400` in JSON, which callers saw as `INTERNAL`. | `INVALID_ARGUMENT`. Go's library still says `INTERNAL` by itself, once it knows the node's limit. | `TestTooMuchMetadataIsRefusedInGRPC` |
| `verdict.proto` lists a call's codes | It lacked two. | It has `DEADLINE_EXCEEDED` and `DATA_LOSS`. | none: it is a comment |
| RFC 6750: several spaces may follow `Bearer` | `401` | Accepted. | `TestCredentialsWorkFromTheirIssueUntilTheyExpire` |

The wait for the second GOAWAY is short because a stopping node gives its requests 2.5 s, and one that begins late may need two.

A comment in `evidence/rollback.go` named a file that does not exist, and now names `judge.go`.

## Mended earlier

| fault | how we checked |
|---|---|
| No bucket of durations ended at 20 ms. | A real node's metrics have it. A test now demands that. |
| A long `once` could not be replayed under a rate limit. | After a run of 40 s, its log has 2 slots, where it had 1,170. A replay at 50 calls a second took 0.2 s. |
| Go callers got no reason when the gate refused them. | Only by the new `TestAGoCallerIsToldWhyTheGateRefuses`, which uses no process. |
| A deadline left out a call's time in the socket of the Go client's stream. | The new `TestACallsTimeInTheSocketCountsTowardsItsDeadline` freezes a real node for longer than a call's timeout. The call is refused, and decides nothing. |
| The changelog repeated a line, and a known issue said "no test yet" above its test. | Neither line is there any more. |

## Left as they are

- **A header's value with outer spaces is served,** though RFC 9113 calls it malformed. HTTP/1.1 trims such a value, and so does `keyOf`. A caller whose key ends in a space wins today, and could not repeat its proposal if HTTP/2 refused it.
- **A request with neither `Host` nor `:authority` is served.** A load balancer that passes on HTTP/1.0, or checks a node's health in it, has no authority to send.
- **The systemd unit keeps `Type=exec`,** so `systemctl restart` returns before the node votes. With `Type=notify` a start would wait for readiness. But a new node is ready only after `verdict bootstrap`, which
  the manual of 0.3.0 runs after `systemctl enable --now`, and it starts a stopped cluster one node at a time. Both would hang until systemd gave up. The manual's rolling upgrade waits with `verdict node wait-to-stop` and `verdict status`.
