# race: it shows only while a node's core is full, which depends on the machine.
"""A woken majority's cores are full for 12 s, and it misses answers that it owes. See journal/late-after-a-freeze.md."""
import auditlib

auditlib.play("freeze-three-20s.all")
