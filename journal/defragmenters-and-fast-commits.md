# Defragmenters and fast commits do not fool the evidence

A model-run test of the store left two leads about the space that a store reserves to tell its files from copies. Neither was a bug. Each was tried once, with five nodes on images of 700 MiB.

| trial | result |
|---|---|
| `xfs_fsr` on stopped nodes | It says "could not pre-allocate tmp space" for a log and leaves it alone, probably because of the block that is reserved 64 GiB out. All five were current. |
| `xfs_fsr` on running nodes, then `chown -R` and a kill | It rewrote `SEAL-*` and kept their reserves. The cluster went on. |
| `xfs_fsr`, then a loss of power and `cp` of older logs | The restore was detected, and a rival got `503`. |
| ext4 with `fast_commit`: seven losses of power, five under load | No disk counted as a copy or as damaged. |
