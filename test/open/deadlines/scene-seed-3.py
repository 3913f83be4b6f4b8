# race: it shows only while a node's core is full, which depends on the machine.
"""Lossy links and a flurry of restarts bring crowds of dials to nodes whose cores are full. See journal/late-after-a-freeze.md."""
import auditlib

auditlib.play("seed-3")
