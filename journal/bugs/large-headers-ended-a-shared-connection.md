# Large headers ended other callers' calls behind HAProxy

**Found by** a model-run test of the front door.

**How it showed.** A request with 70 KB of headers and no credential reset other tenants' waits, and their proposals got `502`.

**Cause.** A node ended an HTTP/2 connection at 64 KiB of headers. HAProxy passes on up to 96 KiB, over connections that all callers share.

**Fix.** A node decodes and refuses up to 128 KiB, which costs only that request. The shipped file also refuses over 20 KiB itself.

**Tests.** `TestHugeHeadersThroughHAProxyEndNobodyElsesCall`.

**Cost.** A connection can hold 64 KiB more while such headers arrive.
