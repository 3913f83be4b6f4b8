# race: it shows only while a node's core is full, which depends on the machine.
"""Three nodes start under the peak, and one has its core full and is late. See journal/late-after-a-freeze.md."""
import auditlib

auditlib.play("three-return")
