"""Exits with 1 if a hanging job uses no attempt when a watchdog task cancels its worker."""

import asyncio
import sys

from quorate import aio


async def check_attempts(endpoint: str) -> None:
    attempts: asyncio.Queue[int] = asyncio.Queue()

    async def run_worker(client: aio.Client) -> None:
        async with client.get_queue("q").iterate_jobs() as jobs:
            async for job in jobs:
                async with job:
                    attempts.put_nowait(job.attempt)
                    await asyncio.Event().wait()

    async with aio.Client(endpoint) as client:
        for expected_attempt in (1, 2):
            worker = asyncio.create_task(run_worker(client))
            attempt = await attempts.get()
            await asyncio.sleep(0.1)
            worker.cancel()
            await asyncio.gather(worker, return_exceptions=True)
            if attempt != expected_attempt:
                sys.exit(f"the attempt is {attempt}, expected {expected_attempt}")


asyncio.run(check_attempts(sys.argv[1]))
