# Python's `take_over=True` ran a finished action again

**Found by** the review of 0.1.0.

**How it showed.** It gave a second result for one name.

**Cause.** `True` passed for 1, and was written into the slot's name as `once/True`. So was `1.0`.

**Fix.** The fence must be an `int`. In every language an action that cannot be called claims nothing, and can
only replay.

**Test.** `TestAnArgumentOfTheWrongTypeIsRefusedAndDecidesNothing`.

**Cost.** None.
