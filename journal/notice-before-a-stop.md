# Giving balancers notice before a stop

**The problem.** Behind Traefik, which checked `/readyz` every second, five planned restarts gave `502` to 237 of 8,590 proposals. The node closed its port at once, so no check could fail first.

**Options.**

| | |
|---|---|
| A fixed wait of some seconds | Every stop pays it, in `verdict dev` and in tests too, and it is too short for a slower balancer. |
| A flag, or a `preStop` hook in the chart | Calls would still fail under default settings, and on bare machines. |
| Wait only after a request with `X-Forwarded-For` | A balancer that passes TLS through adds no header. |
| **Learn the wait from the checks** | A script that happens to ask three times at even intervals delays a stop, by 6 s at most. |

Only the last was built. The node keeps the times of each address's latest checks that passed, and looks for three in a rhythm. At a stop it fails `/readyz`, `/votingz` and gRPC's health check, and
serves all else for three and a half of the slowest rhythm's periods. A node that has failed, or was not ready, gives no notice.

**Result.** In one run each of the same scene, with `SIGTERM` and with `SIGUSR1`, none of 17,135 and of 17,764 proposals failed. Each stop takes 3.5 s longer there.

**HAProxy.** The shipped configuration ends a node's sessions when its checks fail, so the notice cut calls that the closing port would have let finish. These are the failed calls of
12 callers in HTTP mode, in two runs of six restarts each on a very busy machine:

| | failed calls |
|---|---|
| release 0.3.0 | 7 and 6 |
| with the notice | 13 and 12 |
| with no notice for checks in HTTP/1.0, as HAProxy's are | 11 and 14 |
| **with the notice, which HAProxy takes for "stopping" and not for "down"** | 0 and 0 |

The third would have spared operators a new configuration, but gained nothing, probably since the port then closes under requests that HAProxy has just sent. In TCP mode a caller's connection still ends with its node.

**Limit.** The notice is at most 6 s. Before a drain it is 5 s: the last requests may take 2.5 s and the drain 5, which left the store half a second before the node exits with an error.
With a stalled request and two frozen peers, such a stop took 10.5 s before that change and 9.5 s after it. Only a slow disk could have used the rest. A balancer that needs longer to give a node up still loses some calls.
