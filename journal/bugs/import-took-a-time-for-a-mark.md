# An import took a time for the mark of a plain key

**Found by** a tester of the operator's tools.

**How it showed.** A line with the key `billing:7` and a time in the year 6500 was imported as if it had `"plain_key": true`. So it was no longer the win of the identity `billing`, and its time became 2040.

**Cause.** A time in the years 6429 to 6708 is [that mark](plain-key-passed-for-an-identitys.md), and 0.1.0 exports a marked key so. The import guessed that this was meant.

**Fix.** It refuses such a line, unless that has `"plain_key": true`. **Test.** `TestAnImportTakesNoTimeForTheMarkOfAPlainKey`.

**Cost.** If 0.1.0 has exported a key that an upgraded node had marked, its line needs that member added, as the refusal says. Such a time that is stored already still counts as the mark.
