# A slow survivor, on separate machines

## The questions

These were written before the machines were taken. One machine cannot make a packet dear, nor give fifteen nodes four cores each.

1. At 120,000 decisions a second, with a zone dead, does a set keep promise 4 beside one slow survivor? With two, is it normal 5 s after the zone's return?
2. On fifty machines, once: what is the median sender's p99 against the bare program's, where does the time go, and what does a killed zone cost?

Fifteen nodes in three zones are the fewest with three sets of five.
