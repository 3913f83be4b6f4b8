# `Linearizable` gave a specification false copies

**Found by** the review of 0.1.0.

**How it showed.** A system that leased one address twice was "safe, and complete", and a correct one was violated.

**Cause.** The monitor copied all that a state or an input led to, so a sentinel error or a `netip.Addr` was no longer
equal to itself. It also took two orders for one if their sentinels had one text.

**Fix.** It copies maps and slices, and keeps every pointer. Nothing in an address says whether it is known elsewhere,
so a specification that changes what lies behind a pointer gets an error that names the field. So does a state whose
copy would share memory differently. Orders are one only if their pointers are the same.

**Test.** `TestASpecificationIsGivenFaithfulValuesOrRefused`, `TestASpecificationOfGeneratedValuesIsObeyedOrRefused`.

**Cost.** A specification whose state is a pointer must return a changed copy. Each of its steps is encoded several
times more.
