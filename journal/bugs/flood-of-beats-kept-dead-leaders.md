# One caller's beats kept dead leaders in office

**Found by** a model-run review of the design.

**How it showed.** An identity that could only read sent large beats for new heartbeats. A dead leader's lease of 5 s was still held after 25 s.

**Cause.** All beats shared one memory, and each overflow made every forgotten silence begin again.

**Fix.** A number that has been asked about is [watched](../silence.md), in room that no beat can take. Terms have a memory of their own, and a beat needs some right to propose.

**Tests.** The search `delay`, and `TestOnceKeepsToRightsAndIdentities`.

**Cost.** Up to 96 MiB at a node, where it was 64.
