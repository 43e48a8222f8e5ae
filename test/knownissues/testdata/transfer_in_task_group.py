"""Exits with 1 if a task of a TaskGroup still runs after the group's body has transferred the lock."""

import asyncio
import contextlib
import sys

import quorate
import quorate.aio


async def transfer_in_group_body(endpoint: str) -> None:
    async with quorate.aio.Client(endpoint) as client:
        successor = await client.open_session()
        lease_id = await successor.get_lease_id()
        is_running = False
        with contextlib.suppress(quorate.ClosedError):
            async with await client.acquire_lock("job") as lock, asyncio.TaskGroup() as group:
                work = group.create_task(asyncio.Event().wait())
                await lock.transfer_to_lease(lease_id)
                is_running = not work.done()
                work.cancel()
        assert not is_running, "the group's task still runs after the transfer"


asyncio.run(transfer_in_group_body(sys.argv[1]))
