# Python's `once` had two spellings for one name

**Found by** a tester of the clients.

**How it showed.** One caller gave a member of a `(str, Enum)` as the name, and another the equal string. The action ran twice.

**Cause.** The slot's name was built by formatting, which since Python 3.11 gives `Job.CLOSE` and not the value.

**Fix.** Such a name is refused. To take its value would have run again every action that was claimed under the other spelling.

**Test.** `TestPythonsOnceRefusesANameThatHasTwoSpellings`.

**Cost.** A program that gave such names must now choose a spelling. The error shows both.
