# A starved survivor made its set late

**Found by:** a run on fifty machines, and then a model-run test of the limits.

**How it showed.** With two of five nodes dead and a third short of processor time, proposals timed out, and still did long after the dead had returned. With 1,500 new clients only a fifth were in time. That broke promise 4.

**Cause.** A node stepped aside only if a majority could do without it. So the one that every majority needed stayed a home, served copies, and shook hands with every client.

**Fix.** [It only votes](../a-slow-node-only-votes.md).

**Test.** `starved_test.go` in `client`, `internal/node/host`, `internal/node/copying` and `internal/server/edge`. The scene is `verdict bench switch-starved --deployed --go-client`.

**Cost.** A node's word on its condition has three more fields from the map's level 6 on. A new connection to a starved node takes longer.
