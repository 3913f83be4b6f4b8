# An import without a header sealed and retired too much

**Found by:** a model-run test of the operator's tools.

**How it showed.** An operator set lines of an export aside, and took out its header and trailer. The import applied the seals, so those lines' winners
got `410` for ever. In another such file it applied a whole watermark in spite of `--wider-retirements=skip`, and deleted 500 other slots.

**Cause.** Only the header and trailer say that a file is whole, and of which prefix. Without them it passed for a whole export of all slots.

**Fix.** A seal outside them fails the import after its decisions, and nothing is sealed. A watermark outside them counts as wider.

**Test.** `TestLinesWithoutAHeaderSealNothingAndApplyNoWatermarkUnasked`.

**Cost.** Such a file needs `verdict seal`, or `--wider-retirements`.
