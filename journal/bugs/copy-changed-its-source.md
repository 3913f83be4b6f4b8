# After each stall of its links a copy began again elsewhere

**Found by** a tester of the fixes.

**How it showed.** A node with an empty disk was 300 ms from the others, and its links stood still for 3 s in every 40. Under 300 new slots a second it had not copied a group of 80,000 after eight minutes. Without stalls it took 102 s.

**Cause.** Each source has its own cursor. After a stall the fetch went to whichever seat answered first, and scanned that from its first name. Meanwhile the source that was left [pruned its log](copy-never-ended.md).

**Fix.** A seat whose copy was cut short takes the fetch back as soon as it answers a probe, from any scan that is less far on. It may do so twice without sending a page, since one whose reads hang still answers probes.
A seat that has sent no page is not preferred, so a fetch that has only begun still moves to a quicker source.

**Tests.** `TestACopyThatWasCutShortGoesOnThoughAnotherSeatAnswersFirst`, `TestACopyDoesNotGoBackForEverToASeatThatAnswersOnlyProbes`.

On real nodes that case now keeps its source through every stall, and was ready after 212 s under the load, of which the machine stood still for some 30. With 200,000 slots, 150 ms and a stall each minute it took 185 s, and had not ended in 498.

**Cost.** A page from the other seat is wasted at each return. A source that fails during a copy and still answers probes costs two more timeouts, of a second each, and one that has become slow keeps the copy.
A stall of over 30 s can still lose a scan's place.
