# Where the time goes, at the target

## The questions

These were written before the machines were taken. One machine cannot give fifty nodes four cores each, nor make a packet dear.

1. At 100,000 decisions a second over 200,000 connections, how long does each step of a proposal take, for the typical call and for the slowest 1%?
2. What is the least that these machines could need, and how do they spend their time?
3. What gives way first under more load, more data, and callers that do not know the map?
4. Does the target hold for ten minutes, and what do a frozen majority, a lost zone, a loss of power and a rolling upgrade cost?
