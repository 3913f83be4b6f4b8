# In gRPC a cursor that was too long passed for an overload

**Found by** a model-run test of the promises.

**How it showed.** `Watch` answered `RESOURCE_EXHAUSTED`, which tells a caller to ask again.

**Cause.** Only unary methods had the check that turns the library's refusal into `INVALID_ARGUMENT`.

**Fix.** Methods that stream their answer have it too.

**Tests.** `TestACursorThatIsTooLongForGRPCIsNoOverload`.

**Cost.** None.
