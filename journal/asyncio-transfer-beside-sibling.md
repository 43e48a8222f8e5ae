# The siblings of a transferring task worked on beside the successor

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** After a transfer in `gather` or a `TaskGroup`, the block's other tasks ran on for 14 s without an exception.

**Cause.** [Every block that waited for the transferring task](python-transfer-beside-blocks.md) was exempt from the stop, even if it waited for other work too.

**Fix.** A block is exempt only if it awaits nothing else. Its stop also cancels the transferring task, so a transfer that stops a block runs in a shielded task of its own. A transfer from a `TaskGroup` with a running body is therefore no longer turned into a release.

**Cost.** Such a block raises `ClosedError`, and does not see the transfer's own error. As everywhere, the tasks of `asyncio.wait` and `shield` need their own `guard_work`.

**Open.** A second tester found that a transfer which the body of a `TaskGroup` awaits leaves the group's tasks running: the block does not await them yet. Stop them first, or transfer in a task of the group. Counting every group of the task as work would also cancel a block inside an unrelated group, and asyncio does not record which was entered first. No fix was tried. `TestKnownIssuePythonTransferInTaskGroupBodyLeavesTasksRunning` shows it.

**Test.** `test_transfer_first_stops_sibling_of_its_task`.
