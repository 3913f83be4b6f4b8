# An import advised a `--skip` that lost decisions

**Found by:** a model-run test of the operator's tools.

**How it showed.** The import of an export with gaps printed both "export again" and "run it again with --skip 2594". An operator who did both got
exit 0, with 2,417 of 5,000 decisions missing, and a rival won them.

**Cause.** `--skip` was a count of lines. Nothing tied it to the file, or to the cluster that had taken them.

**Fix.** Every run proposes every line. For a slot that is decided, that is the comparison with the cluster which exit 0 needs. `--skip` is still
accepted, says that it has no effect, and is no longer advised. A hash in the advice was rejected: it leaves a typed count unguarded. So was reading
the skipped slots back: it asks as many questions as proposing them, and a closed cluster refuses reads.

The advice for an export with fewer lines than its trailer counts lost data too. Without header and trailer the file still had its seals, which then
kept the missing decisions out for ever. It now says to export again, or to take out the seals as well.

**Test.** `TestScripts/import_resumed`.

**Cost.** A second run goes through the lines of the first again.
