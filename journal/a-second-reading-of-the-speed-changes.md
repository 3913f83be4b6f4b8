# A second reading of the speed changes

A model that had not written them read the changes since `de800c3a`: connections that rest, gathered TLS records, the checkpoint's sort, reused buffers,
the ration of copying, and the scrub. It looked for memory that is reused too early, lost wake-ups, timeouts that no longer hold, and starvation.
It found no wrong answer and no lost record, and three faults. Each has a test that failed before its fix.

## A closed connection kept its memory for a second

A read deadline cannot end a connection that rests, so a timer took its place. That timer was set even for a socket that was closed already, and so kept the
connection's buffers. A node that is short of memory closes the heavier half of its connections, and measures again 20 ms later. It now saw nothing come back.

We opened plain HTTP/2 connections to a real node, and read three values of 64 KiB on each, until memory was short.

| build | connections | closed |
|---|--:|--:|
| before connections rested | 2,878 | 1,432 |
| with the timer | 3,002 | **all**, and then six more as they came |
| with a timer that ends with the socket | 3,125 | 1,555 |

## Two faults in the ration's line

- Whenever the line was served during a rest, its first group went to the back. So the group that had waited longest was passed over. It now keeps its place.
- A group in line did not probe the seats that differ, even one whose last page said that it did not vote. Calls are refused while too few seats are
  known to vote. If the news of that seat's return was lost, it went uncounted until the group's turn, and not for one second. Such a seat is probed again.

Both were found by reading, and neither was shown on real processes.

## What held

- **Buffers.** A group's older entries are read only under its lock, or by the checkpoint that ends before they are reused. The bytes of records are never reused.
  Sums go back to their pool after the manifest is written, and a second after its only list has dropped it. A peer's gathered frames stay in place until the next read.
- **Wake-ups.** Some 106,000 proposals on 2,570 connections, with and without TLS, were cut at random bytes. Each got its own value, and no socket was left after resets in mid-request.
  Unfinished headers ended a connection after 10 s, and silence or half a frame after 75 s. A node with 200 resting connections stopped in 1.3 s.
- **h2spec** in strict mode passed 146 of 146 cases with TLS, and 145 without, [as before](http2-by-callback.md#evidence). A further run without TLS, at idle priority on
  a machine with a load of 250, failed three more: two by timeouts, and one since the node answered streams before enough were open to exceed its limit.
- **Fuzzing** for 25 s on each of the server's and the transport's seven targets found nothing. On that machine the two for HTTP/2 tried only some 1,500 inputs each.

## Not settled

With 500 slow handshakes a second through HAProxy, one run took nodes for dead 15 times, and cut all nine open connections. Five nodes, the flood and three
fuzzers shared four cores, at a load of 300. A second run at a somewhat lower load cut none, and neither did one run of the older build. Starved health checks are
the likely cause, but three runs do not show it.
