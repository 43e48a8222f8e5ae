# Leader, Observe and lock --break took a waiter for the holder

**Found by** a tester (a model) that wrote none of the code. The journal had noted it before.

**How it showed.** A try-lock held `scheduler`, and `quorate elect scheduler candidate` waited for it. `Leader` and `Observe` named that candidate, and `lock --break` with its token deleted it.

**Cause.** They took the oldest contender for the holder. Only the listing of locks read wait markers.

**Fix.** If the oldest contender has a marker, nobody leads. `Leader`, `lock --break` and the Go package's `GetLeader` read the marker at the revision at which they found the key.
An observer reads the markers of its queue at the queue's revision, follows them by their events, and reports a leader when its marker is deleted.
A marker counts only if it was created with its contender, so other data of that name hides no leader.

**Cost.** One more read in `Leader`, and one per 128 contenders at the start of `Observe`.

**Test.** `TestWaitingContenderDoesNotLead`, on a replica and through a proxy.
