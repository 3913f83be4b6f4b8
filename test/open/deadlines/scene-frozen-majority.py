# race: it shows only while a node's core is full, which depends on the machine.
"""After a freeze, handshakes fill the nodes' cores, and callers in HTTP/1.1 who must dial are late. See journal/late-after-a-freeze.md."""
import auditlib

auditlib.play("frozen-majority")
