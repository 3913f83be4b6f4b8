# An identity's batches kept its renewals unread

**Found by** a model-run test of the clients.

**How it showed.** With a rate of 100, and 50 batches in HTTP/1.1 at each node, an idle owner in any of the three packages got no renewal through for 10 s. Its
action ran twice at once.

**Cause.** Waiting batches run up a debt in the identity's intake, and every connection of that identity in HTTP/2 was paused by it. A node knows a record only
by its value, which it had not read yet. Probes were held in the same way.

**Fix.** While a connection has carried next to nothing but records, a proposal on it is paced once its value is known, and a record against an intake of its
own. Probes do not wait, up to 20 a second on a connection.

**Tests.** `TestRecordsOfOnceAreReadThoughBatchesHaveSpentTheIntake`, and three more cases of `TestAFloodInHTTP2IsReadNoFasterThanItsRateAllows`.

**Cost.** A flooder that mixes records with other calls is read up to three times as fast. Its rate of decisions is the same.
