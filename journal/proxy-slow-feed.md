# A small rack proxy never delivered a large value on a narrow link

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A rack proxy of 256 MiB ended its feed again and again during one event of 1.4 MB at 5 Mbit/s, until the watcher was canceled after 30 s.

**Cause.** That one event exceeded what its shard may hold, which lowers the stall timeout of a feed to 1 s. Each new feed started the event again.

**Fix.** The timeout grows by 1 s for each 256 KiB by which the message exceeds a page. Restarting it at every accepted byte was rejected, because a feed that accepts a byte per second could then hold the memory of the shard forever.

**Cost.** A stalled feed can hold a large event for up to 6 s. A link below about 2 Mbit/s still fails in the same way.

**Tests.** `TestFullShardGivesFeedTimeForOneLargeEvent`. A process test behind a slow relay on loopback passed without the fix, and was dropped.
