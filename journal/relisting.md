# Caches that listed again together never finished

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** 50 caches of 10 MB shared a link of 40 MiB/s, and the history lasted under 8 s. After an outage of 12 s none became current again, and they kept the link full.

**Cause.** All pages were read at the revision of the first. That revision was compacted before the last page, and the cache dropped its pages and started again after a fixed 500 ms. `NewCache`, and Python's `list_keys`, `open_watch` and `open_cache`, returned the compaction error.

**Fix.** After such a compaction, a listing starts a watch, and reads each page at the current revision. It ends when the watch has reached the revision of the last page. A key without an event had one value all the time, and any other gets its last event, so the result is the exact state at the watch's revision. No compaction costs it a page while the watch keeps up. Listings that start again wait for a random delay that doubles from 0.5 s to 4 s.

A cache of several pages whose watch was compacted starts that way at once. With a first attempt at one revision, the 50 caches needed 24 s and 893 MiB, and without it 18 s and 643 MiB (one run each).

**Rejected.** Backoff alone cannot finish one list that outlasts the history. A watch for every listing would cost each up to a second for the progress notice, and the events of a busy prefix. To repair the old pages with `min_mod_revision` misses deletions.

**Cost.** Other listings read the pages of their first attempt twice. `quorate get --prefix` prints pages as they arrive, so it still fails with the compaction error.

**Tests.** `TestCacheFinishesListThatOutlastsHistory`, `TestCacheIsExactAfterCompactionsBetweenItsPages`, `python/tests/test_listing.py`.
