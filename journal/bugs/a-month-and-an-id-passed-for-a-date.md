# A retention rule took a month and an id for a date

**Found by** a model-run test of sealing and retention.

**How it showed.** `verdict retention set pay/ 2d` deleted all of 500 slots named `pay/2027/01/ULID`, a second after they were decided. So it did with a UUIDv7, and with about one UUIDv4 in 22.

**Cause.** `seal.readDate` refused only a digit after the day. Every ULID and UUIDv7 of these years begins with `01` and a letter, which was read as the first of the month.

**Fix.** A stored marker must keep its meaning, or the slots that it has deleted could be won again. So there are two new kinds of span, in which only a time of day may run on from a date.
"A T and a digit" was not enough, since ULIDs of 2033 begin with `01T0`. A rule stores no kind, so stored rules step with the new kinds too, and so does a new order by date.

An older node cannot read those kinds. They wait for level 4 of the map, which the stewards decide once every member that is not lost has said that it understands it. Until then
upgraded nodes take no step, and give no offer to a steward of the old release. Old stewards that are still a majority of the control group go on as before.

Exports and backups write `"dates": "strict"`, which an older program refuses. Listings and ordinary feeds leave it out: they only say which names may be missing, and older clients go on reading them.

**Tests.** `TestAStrictSpanSparesAMonthAndAnID`, `TestAStoredRuleWaitsForEveryMemberAndThenSparesAMonthAndAnID`.

**Cost.** Rules wait while an upgrade is unfinished, also for a member that is down. A prefix that had a rule keeps two markers.
