# An import replaced half a UTF-16 character

**Found by:** a model-run test of the operator's tools.

**How it showed.** A UTF-16 file with a lone surrogate was imported with U+FFFD in its place, and exit 0. The slot kept a value that nobody proposed.

**Cause.** The library's decoder replaces what it cannot read, and has no strict mode.

**Fix.** A line of a UTF-16 file that decodes to U+FFFD is refused, with its number. A decoder of our own was not worth its code.

**Test.** `TestHalfACharacterInUTF16IsNotReplaced`.

**Cost.** A real U+FFFD in a UTF-16 file must be written as `\ufffd`, as the error says.
