# A Go client's handshakes starved its own renewals

**Found by** a model-run test of the clients.

**How it showed.** A client that appended at twice its rate limit lost its term, and its live run was taken over, so that the action ran twice.

**Cause.** Each refused append cost a connection. Each handshake read the authority's files under one lock, for which every answer also waited.

**Fix.** While one caller reads a file, the others take what it last held.

**Test.** `TestNobodyWaitsBehindAnothersReadOfAFile`, and `TestATermAndARunOutlastTheirClientsAppendsUnderARateLimit` in the conformance suite.

**Cost.** A changed file may take effect one read later.
