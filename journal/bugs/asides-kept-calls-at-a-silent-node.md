# Nodes that had stepped aside kept calls waiting for a silent one

**Found by** a model-run test of faults in a row.

**How it showed.** Five one-core nodes decided 15,000 slots a second for callers with 250 ms of patience. One node was muted and another restarted. Four seconds later two others were cut off, and the median call of that second took 266 to 387 ms, against 5 to 41 in 0.3.0. The callers' repeats then kept the three sound nodes overloaded, and thousands of proposals broke promise 4.

**Cause.** The guesses were the detector's patience, a link's mark as lossy, and stand-ins. A dump of each node's beliefs, ten times a second, showed none of them. Both returned nodes were still *aside*, since they were copying what they had missed. `call.avoids` left a suspected node only if a majority was neither suspected nor aside, so every call for the two silent homes waited out its 500 ms. 0.3.0 had no stepping aside.

**Fix.** A node is avoided if a majority is *better off than it*, and one that is aside is better off than one that is suspected (`canDoWithout`). A node also stops being aside once its majority has been silent for 250 ms, and not only when those links are down, so that Go clients come back to it. In two runs of the same scene, with the cheap HTTP/2 client on eight cores, that second's median was 4 and 10 ms, and no proposal was late. In six runs with the stock client on twelve cores it was 8 to 71 ms, and none was late. But in one of those the next seconds' medians were 295 to 602 ms, so three nodes near their capacity can still keep a queue that callers will not wait for.

In three later runs in turn with 0.4.0, on twelve quiet cores, that median was 44, 31 and 94 ms, against 356, 401 and 393. No proposal was late, against 158, 0 and 11.

**Test.** `TestCallsLeaveNodesThatAreCutOffWhileAnotherIsAside` and `TestANodeIsNotSparedByOthersThatHaveFallenSilent`. **Cost.** A node that is still cold becomes a home sooner when others fall silent. Its calls then take two phases.
