# A Python transfer canceled its own caller

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A helper under `asyncio.gather` transferred its block's lock, and was canceled inside that call. A blocking `with` raised `ClosedError` after a transfer in a thread pool.

**Cause.** The [fix for a close beside a holder](python-close-beside-holder.md) exempted only completions.

**Fix.** A transfer by a task that was created in the block is the block's own, and so is one by any thread of the blocking interface. One by an unrelated task still stops the block. For asyncio, that rule was [too wide](python-transfer-beside-blocks.md).

**Test.** `test_transfer_stops_only_unrelated_block`, `test_block_can_transfer_in_other_thread`.
