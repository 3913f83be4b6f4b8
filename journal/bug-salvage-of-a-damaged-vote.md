# A salvage loses a decision whose vote is damaged

This is open. Logging each decision whole mended it, but about doubled the log's bytes, and `TestAnOverloadOfLargeValuesDoesNotFeedItself` then failed, in one run on a busy machine.
Next to try: whole decisions up to about 1 KiB, and a plan that refuses nameless ones until the operator accepts them.
