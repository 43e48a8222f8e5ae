# Closing an asyncio job iterator released a job under its block

**Found by** a tester (a model) that wrote none of the code, by reading.

**How it showed.** Another task closed the iterator. The item returned to the queue while the cleanup of the job's block still ran.

**Cause.** The [fix for a close beside a holder](python-close-beside-holder.md) covered sessions and clients, but not iterators.

**Fix.** The iterator's `close` first stops the blocks of its job that belong to other tasks.

**Cost.** That close waits up to 3 s.

**Test.** `test_close_of_iterator_stops_block_before_release`.
