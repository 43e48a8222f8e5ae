# A small proxy fetched a large event many times

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A proxy of 256 MiB fetched a value of 1 MiB 4 times for etcd's Go client, and 65 times for a JSON watcher.

**Cause.** The event exceeded what a shard may hold, and the page cache. It was dropped after each window of the stream.

**Fix.** Such pages have a pool of their own. Counting them with the others was rejected, because one stalled watcher would then block the feeds of its shard.

**Cost.** Up to 3/16 of the output budget. While stalled watchers fill that, fetches repeat as before.

**Test.** `TestSmallProxyFetchesLargeEventOnce` in `test/proxy`.
