# A listing lacked a voided holder at the end of a page

**Found by:** the simulator, in about one seed of 150, once it sealed the names of claims.

**How it showed.** A claim held three sealed names, and a listing had the holders of two. An export or a seal's count could lack one in the same way.

**Cause.** A holder that a seal has voided is added before the name's first intent, unless the slot before is the holder's. A page can end at a record without a decision, such as the holder's own. The next page then took the holder for listed.

**Fix.** A page that ends there adds the holder itself, from the intent that follows.

**Test.** `TestAVoidedHolderIsListedOnceWhereverAPageEnds`.

**Cost.** One more short listing for such a page.
