# race: it shows only while a node's core is full, which depends on the machine.
"""When two nodes lose power, one of the other three has its core full, and misses answers that it owes. See journal/late-after-a-freeze.md."""
import auditlib

auditlib.play("regions-power-loss")
