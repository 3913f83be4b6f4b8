# A Python client's debts ended with their event loop

**Found by** a model-run test of the clients.

**How it showed.** One `AsyncClient` served one `asyncio.run` after another. A call paid and got *not recorded* in an outage. The client lived on, and the name stayed in progress for ever.

**Cause.** Results and withdrawals that are owed belong to a loop's connections, which were thrown away with the loop.

**Fix.** When a loop is closed, its debts go to a thread that the client has only while it owes something, and for which `close` waits like for any debt. To hand them to the next loop would not do: there may be none, or each may end before a request does.
The other three clients have one set of connections for their whole life.

**Test.** `TestAPythonClientsDebtsOutliveTheirEventLoop`.

**Cost.** One thread, in an outage. A loop that is stopped and never closed keeps its debts until it runs again. The run's heartbeat still ends with its loop.
