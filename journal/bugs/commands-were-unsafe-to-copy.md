# An example paid twice, and other commands misled a script

**Found by** a model-run test of the commands and the clients.

**How it showed.** Two workers that ran the example of `claim --help` both paid. `claim OWNER -` claimed a dash, and `claim OWNER NAME -h` exited 0. The advice `--key inv$17` named another key in a shell. A stored failure's control characters reached the terminal.

**Cause.** The example used the payout's id as its key. The list of commands whose help must not pass for an answer was older than `claim`.

**Fix.** The example draws its key, and a dash is refused. Help exits 0 for a command with arguments only if it is all that was asked. Keys and stored messages are quoted.

**Test.** The scripts `claim-example` and `exit-zero`, and `TestAStoredMessageCannotDriveATerminal`. **Cost.** `verdict seal payment/ --help` shows the help, and exits 2.
