# Fifteen machines, with runs and windows

## The questions

These were written before the machines were taken. Release 0.3.0 recovered from a frozen majority on one machine, and did not on fifteen,
where packets are dear and cores are stolen. So one machine cannot show that the new flow control works.

1. Does a set of five now recover after three of its nodes were frozen for 4 s, and for 20 s, under its share of the target from 4,000 Go clients?
2. Are the other sets spared meanwhile?
3. Do runs and stand-in homes lower the healthy p99, where a slow machine used to set it?
4. What does a dead zone cost, and its return?

Fifteen nodes of four cores in three zones are the fewest with three sets of five. Ten more machines send 30,000 decisions a second, with mutual TLS.
