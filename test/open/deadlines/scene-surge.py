# race: it shows only while a node's core is full, which depends on the machine.
"""Four times the peak fills the nodes' cores, and some calls of its first second are late. See journal/late-after-a-freeze.md."""
import auditlib

auditlib.play("surge.all")
