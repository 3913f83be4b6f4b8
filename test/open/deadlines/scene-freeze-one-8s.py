# race: it shows only while a node's core is full, which depends on the machine.
"""A woken node's core is full of handshakes, and the first calls to it are late. See journal/late-after-a-freeze.md."""
import auditlib

auditlib.play("freeze-one-8s.all")
