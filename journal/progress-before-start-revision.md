# A progress request was dropped on a follower that was behind

**Found by** a tester (a model) that wrote none of the code. `0f4185e` has it too.

**Symptom.** A client wrote revision R, watched from R + 1 on a follower, and requested progress. 2 of 200 requests got no answer, and 131 of 200 if the follower was paused for 5 ms.

**Cause.** As in etcd, a request was dropped if a watch of its stream started in the future. Without auth, a watch with a start revision takes no read barrier, so the follower's own revision decided what was future.

**Fix.** The request stays pending until the process reaches the revision before that start, or the watch is canceled. An earlier answer would move the watch's resume point backwards. The same script then lost none of 200.

**Rejected.** A barrier for every creation: etcd's Go client resumes its watches one at a time, so each would add a round trip to the leader.

**Cost.** One pointer per stream, and one pass over a shard's streams when it reaches such a start revision. A request that etcd drops is answered late. An idle proxy can learn the revision 500 ms later.

**Test.** `TestProgressRequestWaitsForStartRevision`.
