# Links between nodes

A decision is a handful of small messages, so its cost is system calls and wake-ups, not bytes. And the promise of an
answer within seconds of a healed cut cannot be left to TCP, whose back-off grows with the length of the cut.

## Who makes the write

The usual shape in Go is a writing goroutine for each connection (799f6fc). The other is for whoever flushes to call
`write` on the non-blocking socket, and to start a goroutine only for what the kernel has no room for (fd73492).

`go test ./internal/transport/peer -run - -bench Quorum -benchtime 4000x` sends 120 bytes to four other processes, waits
for two answers, and rests. All five processes were pinned to the cores shown, on a quiet 32-core virtual machine, and
the two builds ran alternately. Times are in µs, for each of three runs; CPU is that of the asking process.

| cores | | p50 | p99 | CPU a round |
|---|---|---|---|---|
| 1 | goroutine | 77, 76, 76 | 247, 235, 225 | 64, 67, 59 |
| 1 | direct | 72, 71, 74 | 219, 230, 236 | 57, 58, 64 |
| 4 | goroutine | 165, 141, 160 | 340, 292, 321 | 339, 290, 352 |
| 4 | direct | 135, 116, 123 | 289, 248, 259 | 302, 236, 267 |
| 8 | goroutine | 169, 154, 166 | 330, 386, 335 | 372, 341, 354 |
| 8 | direct | 149, 132, 136 | 393, 345, 320 | 375, 295, 300 |

The direct write has the better median in all nine pairs: by 12 to 23% on several cores, and by 3 to 7% on one. Its p99
is better on four cores, and lost in the noise otherwise. We kept it.

**Wrong guess:** we expected one core to gain most. It gains least, and is twice as fast as four. The likely reason is
that on one core a wake-up is a switch inside Go's scheduler, while on several it has to rouse an idle processor.

The non-blocking write is a `net.Conn` (`socket/socket.go`) beneath the framing, so TLS can go on top and inherit it.

## Telling that a node is down

Hearing a node proves one direction. So every frame carries a stamp and echoes the last one received, and only an echo
that advances is a sign of life. A one-way cut is then down at both ends, and traffic is its own heartbeat.

- **Silence is counted in our own heartbeats, not in time.** A paused process sends none, so on waking it does not take
  the others for dead.
- **A closed connection is not a dead node**, since others hang up on a node that is paused. It dials again at once,
  and a killed process is found out within a round trip all the same, because its port refuses.
- **The listener waits for a first frame** before it uses a connection. After a pause its queue is full of abandoned
  dials, any of which could otherwise displace the live one.
- **Links to strangers send heartbeats only while something is unanswered.** A *neighbour* shares a group with this
  node, and any other node is a *stranger*. On paper, 1,000 nodes that forward three requests a second each keep about
  90,000 links open, and steady heartbeats on those would be 720,000 frames a second.

At four beats a second, eight idle neighbours cost 0.5% of a core (`-bench Idle`), which rules out a faster beat. It
takes 1 to 1.25 s to call a frozen node down; callers do not wait for that, as they ask another replica much sooner.

## Lost packets: measured, and left

The Go client and a forwarding node ask another replica within milliseconds, and a link between nodes is dialled anew
after a second. Only the reply to a plain HTTP request must wait for TCP, whose retransmissions come after 0.2, 0.4,
0.8, 1.7 and 3.3 s. We tried `TCP_THIN_LINEAR_TIMEOUTS` on a socket whose peer dropped everything for a while:

| all is lost for, s | 0.5 | 0.9 | 1.3 | 1.7 |
|---|---|---|---|---|
| the reply takes | 0.84 | 1.67 | 1.67 | 3.33 |
| with the option, under CUBIC | 0.62 | 1.05 | 1.47 | 2.11 |

Under BBR, which our machines use, it changed nothing. In none of these cases does it bring a reply within the promised
2 s that was not already, so we left it out.

## What went wrong

A dead stranger is forgotten after 30 s and is then presumed up again. The node greeted everyone who came up, which
dialled the stranger, found it down, and began the 30 s anew, for ever. A stray line in a log showed it. Now only
neighbours are greeted.
