# The cheapest flush

## The problem

With all five disks held to 20 operations a second at the peak, an audit counted 50,156 requests that were not answered in time. A flush took
about 450 ms there. Rented disks ration operations far more tightly than bytes, so we counted operations.

On such a disk (ext4 on a loop device, in a virtual machine), twelve times each:

| | operations | ms |
|---|---|---|
| append 5 KB, `fdatasync` | 9.9 | 492 |
| overwrite 8 KiB, `fsync` | 9.1 | 447 |
| rename a file, sync its directory (six times) | 8.0 | 400 |
| **overwrite 8 KiB, `fdatasync`** | **3.1** | **158** |
| the same with 256 KiB; with 1 MiB | 5.9; 3.1 | 342; 158 |
| `O_DIRECT` and `O_DSYNC`, 8 KiB; 256 KiB; 1 MiB | 3.1; 3.1; 4.0 | 150; 150; 194 |

The least is three, whatever the size, and direct writes gain nothing that we could rely on. Whatever touches the file system's journal costs three times that.
