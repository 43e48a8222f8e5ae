# A failed `upgrade finalize` had already ended the rollback

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With one follower's disk stalled, `finalize` failed with "does not answer", and `status` showed the old cluster version. The earlier release then refused the data directories.

**Cause.** The first round of the promise needed no disk. The second round failed with the same words, after the other members had saved the promise.

**Fix.** A round in between makes every member write its unchanged identity file, as the promise will. No promise is saved once the caller has given up.
A member can still fail between two rounds, which no protocol prevents. The error and `status` then say that no rollback is possible, and that `finalize` must be completed.

**Cost.** One more round and one more sync per member, once per upgrade. Only releases that support the new version receive the new request.

**Test.** peer: `TestNoMemberPromisesUnlessEveryDiskWorks`.
