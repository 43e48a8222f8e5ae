# A large delete delayed a proxy's unrelated watches

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** 300 of 3 million deleted keys were watched through a proxy. An event of another key took 435 ms instead of 2.

**Cause.** More than 16 gaps became one gap of all keys, so every watcher had to fetch. The fetches that waited for the deletion kept all 256 loads of the feed.

**Fix.** The closest gaps are merged instead. A read that must be repeated goes to the end of its stream's queue, also on a direct stream.

**Limit.** An unrelated watch that needs a fetch of its own, as for a large value, can still wait behind 4,080 such fetches of its proxy, or 256 at a rack proxy.

**Tests.** `TestLargeDeleteDelaysNoUnrelatedWatchOfProxy` in `test/watchsim`; `TestMergedGapsContainEveryAddedKey` in `watch`.
