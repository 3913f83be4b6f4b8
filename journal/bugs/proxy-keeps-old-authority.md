# The proxy kept the old authority

**Found by** the review of 0.1.0.

**How it showed.** After the documented change of authority, the proxy said `503` until it was restarted.

**Cause.** It read its credential for each connection, but `ca.pem` only once.

**Fix.** The Go client asks for the authorities at each connection too, listings included.

**Test.** `TestARunningClientFollowsAChangeOfAuthority`.

**Cost.** One more file is read for each connection.
