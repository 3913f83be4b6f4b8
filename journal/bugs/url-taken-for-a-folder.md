# `backup s3://...` wrote a local folder

**Found by** a model-run trial of the product as a payments team would use it.

**How it showed.** The command exited 0, and said that `s3://backups/verdict` was complete. It had made a folder named `s3:` on the machine whose loss the backup was to survive.

**Cause.** To the operating system a URL is a relative path.

**Fix.** One check runs before every command. It finds the flags and arguments that the help calls `FILE`, `DIR` or the like, so a new command is covered without a list to keep.
It refuses a URL, `remote:path` as scp and rclone write it, and a `~` that the shell left alone. A name with a time of day passes, and `./` before any other name with a colon lets it pass.

Its test found the weakness of going by the help at once: `chaos --out` had no placeholder.

The first pattern took any digit after the colon for a time of day, and so let `nas:2027/v` pass, as it did `nas:` and `[::1]:/v`.

**Tests.** `TestNoCommandTakesAnAddressForAPath`, `TestANameOrAValueMayBeAURL`.

**Cost.** None.
