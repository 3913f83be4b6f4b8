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

**Limit.** The notice is at most 6 s, so that a stop with a drain still ends within 15 s. A balancer that needs longer to give a node up still loses some calls.
