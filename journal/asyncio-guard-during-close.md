# `guard_work` started new blocks while a close was stopping the others

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A leader handled each request in a task with `guard_work`, and then closed or transferred its lock. Blocks that started meanwhile ran beside the successor, for 1.14 s if the transfer's response was late.

**Cause.** A close lists the blocks once, and the lock stays valid while it waits for them.

**Fix.** The close of a lock, session, job iterator or client, and a transfer, first record themselves. A block that starts later raises `ClosedError`. A rejected transfer removes its record.

**Test.** `test_no_guard_starts_while_others_are_stopped`.
