# Unread JSON streams made several times their size in garbage

**Found by** CI. `TestUnreadJSONStreamsHoldNoCopyOfLargeRevision` saw a replica's peak grow by 428 MiB, where it allows 384. On four cores the growth was 216 to 257 MiB, which hid how close it was on 32.

**Cause.** The live heap stayed near 110 MiB. The rest was garbage, for three reasons. The last column is the range of 14 runs on 32 cores, with that change and those above it.

| Cause | Fix | Growth in MiB |
|---|---|---|
| Before | | 203 to 376 |
| The bridge copied each part three times | One copy | 217 to 385: no gain in the peak |
| A document that had been split for lack of memory still collected segments, and concatenated them again and again | Its rest is written segment by segment | 223 to 293 |
| The collector's percentage was tuned every 100 ms. The 800% of an empty heap applied to a live heap that had grown meanwhile | It is also tuned after each cycle | 194 to 247 |

The first guess, the copies, was wrong. That change stays because it only removes work.

**Cost.** A split document takes one write per 16 KiB.

**Tests.** That test, unchanged, and `TestRestOfSplitDocumentUsesNoMemory`. `TestEachCycleIsNotified` covers only the notification.
