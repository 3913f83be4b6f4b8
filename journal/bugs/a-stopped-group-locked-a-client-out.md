# A stopped group locks a client out of `once`

**Found by** a model-run test of the fixes, which had brought it in. **It is open.**

**How it shows.** One group of 40 was stopped, and a service repeated five names that needed it, 650 times a second. After two minutes its Go client refused even to replay names in sound groups.

**Cause.** Each call that ends in doubt owes a withdrawal that cannot be paid, and a client that owes 64 MiB begins nothing. Before, it dropped them after 30 s and stranded their names, which was worse.

**Not tried.** Count the debts by name, refuse only names that owe already, and let a full client look.
