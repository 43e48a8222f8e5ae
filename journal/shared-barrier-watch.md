# A shared barrier watch hid an opening

**Found by** a tester (a model) that wrote none of the code, by reading. A relay that delays the watch reproduces it.

**How it showed.** A Go participant arrived after a reset, and joined the watch of an earlier participant of its client, which had not yet delivered that reset. The barrier opened and was reset again. The participant then arrived in the empty barrier and waited for ever.

**Cause.** A watch ends at its first event. An event before the arrival was answered with a new arrival, which skips all events since the last one.

**Fix.** If the shared watch ends at an event or a compaction before the arrival, the participant watches again from its arrival. Python shares no watches.

**Cost.** None without a reset.

**Test.** `TestSharedWatchOfEarlierResetHidesNoOpening`.
