# An export replaced a link, a pipe or a device

**Found by:** model-run tests of the operator's tools, and of common incidents.

**How it showed.** With `--output` naming a link to a backup volume, the export exited 0, and the volume kept the export of the day before. A named
pipe's reader got nothing, and a device became a file with every winner's key.

**Cause.** The finished export was renamed over the path, whatever was there.

**Fix.** A link to a regular file is resolved first, so the partial file and its lock lie beside the target. A pipe or a device is written to
directly. A link that leads nowhere is refused, since its volume may not be mounted.

**Test.** `TestScripts/export_link`.

**Cost.** None.
