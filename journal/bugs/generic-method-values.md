# Two method values had one key

**Found by** the review of 0.1.0.

**How it showed.** A broken system was "safe, and complete".

**Cause.** A method value was known by its name and its receiver's address. All instances of a generic type have one
name, and fields without data one address.

**Fix.** The key of a generic method also holds where its code lies. A method value in a message, whose receiver would
stay with the sender, is an error.

**Test.** `TestTwoInstancesOfAGenericMethodAreTwoStates`, `TestAMethodInAMessageIsRefused`.

**Cost.** For a system that keeps such a value, certificates and the hashes in traces hold for one binary only.
