# A timed-out `Proclaim` overwrote a later one

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** On a Unix socket, a `Coordination.Proclaim` without an epoch timed out behind a full socket. A later one on a second connection was acknowledged, and the first then overwrote it.

**Cause.** The proxy skipped the [confirmation](write-order.md) by method, for all nine commands that have the field `epoch`. With the value 0 nobody raises it, so nothing rejected the late copy.

**Fix.** It skips the confirmation only if the request's epoch is above 0. Both packages start at 1.

**Cost.** A command with an epoch pays one scan of its top-level fields, and one without pays the PINGs of a put. A client that sets an epoch and never raises it still has no order, which `docs/proxy.md` now says.

**Tests.** `TestChangeWhoseCancellationIsDelayedDoesNotFollowLaterWrite/no-epoch`. `TestCommandsAreConfirmedWithAndWithoutEpoch` expected the rule by method. It now tries each field of each command, and takes the epoch's number from the schema.
