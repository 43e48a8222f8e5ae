# An asyncio transfer left other blocks working beside the successor

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** After a transfer, another task's `guard_work` ran on for 14.5 s without an exception. So did a block that had started the transfer in a task which it did not await.

**Cause.** [A transfer by any task that was created in a block](python-transfer-in-task.md) exempted all blocks of the lock from the stop. A completion did so even if its outcome was unknown, and its item could return to the queue.

**Fix.** Only the blocks that wait for the calling task are exempt. A transfer first stops the others, as a close does, and the release at the end of a stopped block waits for the transfer. A completion with an unknown outcome stops them afterwards.

**Cost.** A block that waits for the transferring task in a way that asyncio does not show, such as an `Event`, now raises `ClosedError`. If the stop of a block also cancels that task, as the body of a `TaskGroup` does, the lock is released instead of transferred.
The blocking interface is unchanged, because a thread does not know its waiters.

**Tests.** `test_transfer_first_stops_block_that_does_not_wait_for_it`, `test_completion_with_unknown_outcome_stops_other_block`.
