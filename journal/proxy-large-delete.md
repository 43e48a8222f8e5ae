# A large delete delayed a proxy's unrelated watches

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** 300 of 3 million deleted keys were watched through a proxy. An event of another key took 435 ms instead of 2.

**Cause.** More than 16 gaps became one gap of all keys, so every watcher had to fetch. The fetches that waited for the deletion kept all 256 loads of the feed.

**Fix.** The closest gaps are merged instead. A read that must be repeated goes to the end of its stream's queue, also on a direct stream.

An unrelated watch that needed a fetch of its own, as for a large value, still waited behind 4,080 such fetches of its proxy, or 256 at a rack proxy. All of those start at the deletion's revision, so the loads of one start revision now take at most three quarters of what is left of each limit.
That left 9 of 20 watches waiting: 1,024 unanswered fetches also withheld the feed's flow-control credit, and so all its later requests. They no longer count towards that.

**Rejected.** Answering such a fetch with "repeat it" needs a pause between the attempts. At 50 ms, one round through a rack proxy would take longer than most deletions.

**Cost.** Watches that all resume at one revision load a quarter fewer pages at a time. A fetch of an unrelated watch that starts at exactly the deletion's revision still waits.

**Tests.** `TestLargeDeleteDelaysNoUnrelatedWatchOfProxy` in `test/watchsim`; `TestMergedGapsContainEveryAddedKey` in `watch`.

## Several deletions

Another tester (a model) that wrote none of the code read that three pending deletions take 24, 6 and 2 of a stream's 32 loads. Through a proxy, an unrelated value of 300 KiB then waited 63 ms for the first of three deletions of 614,400 keys.
A replica is not affected, because it releases a waiting load every 2 ms.

**Fix.** The first load of a start revision may exceed the limit, while fewer revisions than the limit have loads. The value then preceded all delete events, after 11 and 26 ms.

**Cost.** Up to twice the loads, if a few revisions each have many watches. A proxy sends 3,808 small fetches instead of 4,080 before that rule applies. 20,000 watches of one stream resumed in 0.7 to 1.2 s, against 0.8 s, on a busy machine.

**Test.** `TestSeveralLargeDeletesDelayNoUnrelatedWatch`.

**What remains.** A fetch still waits if its stream awaits 32 deletions at once, or if its proxy awaits full pages of 16 (`TestKnownIssueManyLargeDeletesDelayWatchOfProxy`).
A store allows 256, and a proxy cannot tell a fetch that waits from one that is slow. Admitting that many revisions was not tried: it would let 256 full pages, instead of 16, precede another client's fetch in every catch-up.
