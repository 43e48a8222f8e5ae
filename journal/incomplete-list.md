# `get --prefix` did not say that its list was incomplete

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A list that outlasted the history printed its first pages and exited with 1, but advised to "read the current revision instead", which it had done.

**Cause.** A later page's error was reported like that of a single read.

**Fix.** Any error after the first key says that the list is incomplete, and after how many keys. A compaction names what helps.

**Test.** `TestGetReportsIncompleteListAfterCompaction`.
