# A map is parsed once for each process

**The problem.** Every reply names the map's version, so all clients learn of a new one within milliseconds. Each of 400 Go clients in one process
then parsed the same 8 kB of YAML. That second's p99 was 124 and 134 ms, against 4 in the others. With one parse for the process it was 8.7 and 9.2 ms, in a trial
that kept one map. Separate programs would each parse once anyway, so this mends a program that has many clients, as the benchmark does.

| option | |
|---|---|
| find a map by its cluster and version | rejected: one client's node could then choose another client's addresses, and addresses may be edited within a version |
| keep the last text, and parse under its lock | the trial. Clients of two clusters would push each other's map out, and a large map would hold up a small one |
| **keep four maps, by the SHA-256 of their text** | chosen (`client/maps.go`). A client gets what parsing its own node's text would give, and waits only for that parse |

A client's table of links, by group and seat, is now one allocation. It was 800.
