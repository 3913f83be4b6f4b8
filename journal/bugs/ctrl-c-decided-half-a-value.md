# Ctrl-C on a pipeline could decide half a value

**Found by** a model-run test of the clients.

**How it showed.** In 19 of 1,500 tries, Ctrl-C on `producer | verdict propose SLOT -` decided what the producer had written so far.

**Cause.** The signal ended the producer, and the end of the input came before the signal had cancelled the command.

**Fix.** After the end of its input the command waits 50 ms for a signal. That only narrows it: a pipe does not say why it ended, and a producer that dies alone
looks like one that has finished.

**Tests.** `TestAValueThatASignalCutShortIsNotProposed`.

**Cost.** 50 ms for a value from standard input.
