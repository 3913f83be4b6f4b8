# A long rule beneath a short one protected nothing

**Found by** a model-run reading of the manual's warnings.

**How it showed.** With a rule of 30 days for `batch/`, `retention set batch/2027-01-08/ 3650d` said that those slots are kept for ten years. They were retired after 30 days.

**Cause.** Each rule acts alone, and nothing compared them.

**Fix.** Of two such rules the second is refused, whichever comes first. To let the longer one win would need spans with holes, in every replica and backup. Pairs that are already set stay as they are.

**Test.** `TestALongRuleAndAShortOneThatWouldOverrideItAreRefusedTogether`.

**Cost.** A script that set such a pair now fails.
