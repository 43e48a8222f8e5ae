# An applied write was reported as rejected

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A transaction put a key and read 32 MiB. Its client stalled for 2 s, while others compacted and overwrote the keys.
The put was applied, but the call failed with `ResourceExhausted`, which promises that a write changed nothing.

**Cause.** A response in parts that loses its view is padded to its announced length, and the last part carries the status.
The replica converted the cause to "the request was applied" only after the padding had returned, which is after that part.
A proxy passed on an error in the middle of a fetched response without the conversion that it applies to the other errors of a fetch.

**Fix.** The replica converts before it pads. The proxy converts there too, which also covers a replica of an earlier release.

**Cost.** None.

**Test.** `TestRevokedViewReportsWriteAsApplied` in `test/proxy`: gRPC and JSON, directly and through both proxy tiers.

Reading the code showed one more path: a promotion is followed by a second entry, whose refusal was reported for the whole call. That is now an unknown outcome: `TestAppliedPromotionIsNotReportedAsRefused`.
