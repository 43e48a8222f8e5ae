# A large serializable read missed its own write on an earlier release

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Before replicas of 5c152d4, a proxy answered 2 to 10% of the serializable reads of 140 KiB with the value before the acknowledged write.

**Cause.** Only a batched response is compared with the writes of the proxy. For other reads the proxy relied on a barrier that 5c152d4 does not take.

**Fix.** For such an upstream the proxy clears `serializable` in a Range, a RangeStream or a read-only Txn that leaves the batch.

**Cost.** One decoding of each such request, only before that release.

**Tests.** `TestLargeSerializableReadOfEarlierReplicaSeesOwnWrite`. Without the fix, a version of it with a third of the reads failed in one of three runs.
