# A value in small pieces was still cut behind HAProxy

**Found by** a model-run test of the clients.

**How it showed.** A caller streamed a `PUT` in pieces of 8 bytes, and left at the piece that filled HAProxy's buffer. The slot decided the 48,520 bytes so far.

**Cause.** HAProxy keeps 8 bytes beside each piece, and `wait-for-body` also ends on a full buffer. [The earlier fix](cut-value-behind-haproxy.md) then
stated the length so far as the whole.

**Fix.** A streamed value whose end HAProxy has not seen gets `400`. Only `internal.htx.has_eom` tells that; an HAProxy that drops it will refuse the file. A
buffer for 65,536 pieces would take 576 KiB for each request.

**Tests.** `TestHAProxyRefusesAStreamedValueThatFillsItsBufferBeforeItEnds`.

**Cost.** A sound value in thousands of pieces is refused with its cause. Before, its stream was reset.
