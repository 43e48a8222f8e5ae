"""The cancellation of the asyncio blocks that work under a session."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import sys
from collections.abc import Callable
from concurrent import futures
from typing import Any

from ._child_tasks import Child, find_awaited_tasks, find_group_tasks, find_waiters, has_canceled_tasks
from ._context import read_clock
from ._ownership import Block, Ownership
from ._runtime import create_future
from .errors import ClosedError, QuorateError

# The bounds of the time between the first cancellation of a block and the second, in which its cleanup can run.
_MIN_CLEANUP_TIME = 0.25
_MAX_CLEANUP_TIME = 10.0
# A close waits for the cleanup, and then for the repeated cancellations.
_CLOSE_CLEANUP_TIME = 2.0
_CLOSE_REPETITION_TIME = 1.0
# A timer's cancellation can meet the same absorbing step each time, so several iterations of the loop in a row get one.
_BURST_CANCEL_COUNT = 8
_BURST_INTERVAL = 0.05

#: The scopes of all sessions and event loops.
active_scopes: set[CancelScope] = set()
# The scopes whose blocks have ended, but whose canceled tasks have not.
_exiting_scopes: set[CancelScope] = set()
# The active scopes of each task. A cancellation by one of them also ends the blocks of the others.
_scopes_by_task: dict[asyncio.Task[Any], list[CancelScope]] = {}
# The tasks that wait in exit_with_children. They run no work, and a cancellation would start the release.
_exiting_tasks: set[asyncio.Task[Any] | None] = set()


def list_unfinished_scopes() -> set[CancelScope]:
    """Return the scopes that may still have work."""
    # A scope enters the second set before it leaves the first.
    return active_scopes.copy() | _exiting_scopes.copy()


def list_waiting_task_ids() -> set[int]:
    """Return the IDs of the current task, and of those that wait for its end."""
    task = asyncio.current_task()
    return set(map(id, find_waiters(task))) if task else set()


def get_cancel_count(task: asyncio.Task[object]) -> int:
    """Return the number of cancellations that no scope has withdrawn. It is 0 before Python 3.11."""
    return task.cancelling() if sys.version_info >= (3, 11) else 0


class CancelScope(Block):
    """A block of the current task that a session can cancel, as a deadline cancels that of asyncio.timeout.

    Any code can absorb a cancellation, as asyncio.wait_for does before Python 3.12, so it is repeated until the exit.
    The tasks that the block awaits get the repetitions too, because gather, wait_for and TaskGroup forward only one.
    No cancellation stops a step in an executor, so the exit waits for it while no other process can own the session.
    """

    def __init__(self, ownership: Ownership, handles_suspension: bool) -> None:
        task = asyncio.current_task()
        assert task
        super().__init__(id(task))
        self.task = task
        self.ownership = ownership
        #: Whether the block is one of guard_work, after which the task can continue.
        self.handles_suspension = handles_suspension
        self.is_working = not handles_suspension
        #: The checks of the task's other scopes that have found it waiting at this guard.
        self.deferred_checks: list[Callable[[], object]] = []
        #: The read_clock time of the second cancellation, or 0 before the first.
        self.repetition_time = 0.0
        self._cause: QuorateError | None = None
        self._initial_cancel_count = get_cancel_count(task)
        self._cancel_count = 0
        self._round_count = 0
        self._children: set[asyncio.Task[Any]] = set()
        self._executor_steps: set[futures.Future[Any]] = set()
        #: The read_clock time after which the exit no longer waits for _executor_steps.
        self._executor_deadline = 0.0
        #: The TaskGroups of the task at the first cancellation. That reaches only those inside the block.
        self._tasks_by_group: dict[object, set[Child]] = {}
        self._children_ended: asyncio.Future[Any] | None = None
        self._exit_listeners: list[Callable[[None], object]] = []
        ownership.blocks.append(self)
        active_scopes.add(self)
        _scopes_by_task.setdefault(task, []).append(self)

    def call_soon(self, function: Callable[[], object]) -> None:
        """Run function on the task's event loop. A closed loop runs no work."""
        with contextlib.suppress(RuntimeError):
            self.task.get_loop().call_soon_threadsafe(function)

    def find_waiting_guard(self) -> CancelScope | None:
        """Return the guard, of any session, at which the task waits."""
        return next((other for other in active_scopes.copy() if other.task is self.task and not other.is_working), None)

    def has_other_work(self, waiting_ids: set[int]) -> bool:
        """Return whether the block awaits a task or an executor's step besides the tasks with waiting_ids."""
        return any(id(child) not in waiting_ids and not child.done() for child in find_awaited_tasks([self.task]))

    def start_deferred_checks(self) -> None:
        """Let them run at the task's next wait."""
        while self.deferred_checks:
            self.call_soon(self.deferred_checks.pop())

    def cancel_block(self, cause: QuorateError, cleanup_time: float | None = None) -> None:
        """By default, the cleanup gets most of the time until another holder can start."""
        if self.is_working and not self._cause and self in active_scopes:
            self._cause = cause
            if cleanup_time is None:
                exclusive_time = self.ownership.get_exclusive_time()
                cleanup_time = min(exclusive_time * 2 / 3, _MAX_CLEANUP_TIME)
            else:
                exclusive_time = cleanup_time + _CLOSE_REPETITION_TIME
            self._executor_deadline = read_clock() + exclusive_time
            self.repetition_time = read_clock() + cleanup_time
            self._tasks_by_group = find_group_tasks(self.task)
            self._cancel_task(max(cleanup_time, _MIN_CLEANUP_TIME))

    def get_cleanup_end_time(self) -> float:
        """Return the read_clock time until which the canceled block may have work without absorbing a cancellation."""
        has_step = not all(step.done() for step in self._executor_steps.copy())
        return max(self.repetition_time, self._executor_deadline if has_step else 0)

    def _adopt_children(self, children: set[Child]) -> None:
        """The task's other scopes get the steps too, because they cannot find them after the cancellation."""
        self._children |= {child for child in children if isinstance(child, asyncio.Task)}
        if steps := {child for child in children if isinstance(child, futures.Future)}:
            for scope in {self, *_scopes_by_task.get(self.task, ())}:
                scope._executor_steps = {step for step in scope._executor_steps if not step.done()} | steps
                if not scope._cause and not scope.ownership.get_stop_cause():
                    scope._executor_deadline = read_clock() + scope.ownership.get_time_until(1)

    def _adopt_group_tasks(self) -> None:
        for group in list(filter(has_canceled_tasks, self._tasks_by_group)):
            self._adopt_children(self._tasks_by_group.pop(group))

    def _cancel_task(self, delay: float) -> None:
        is_active = self in active_scopes and not self.task.done()
        self._adopt_group_tasks()
        self._children = {child for child in self._children if not child.done()}
        if not is_active and not self._children:
            return
        if self._round_count and self.task in _exiting_tasks:
            is_active = False
        self._adopt_children(find_awaited_tasks([self.task, *self._children] if is_active else self._children))
        # The first cancellation reaches the children through their parents.
        for child in self._children if self._round_count else ():
            child.cancel()
        if is_active and self.task.cancel():
            self._cancel_count += 1
        self._round_count += 1
        next_delay = 0 if self._round_count % _BURST_CANCEL_COUNT else _BURST_INTERVAL
        self.task.get_loop().call_later(delay, self._cancel_task, next_delay)

    async def exit_with_children(self, error_type: type[BaseException] | None) -> None:
        """Call _exit_block, and wait for the canceled tasks and executor steps that have outlasted the block."""
        try:
            self._exit_block(error_type)
        finally:
            if self._children_ended and error_type is not GeneratorExit:
                task = asyncio.current_task()
                _exiting_tasks.add(task)
                try:
                    await self._children_ended
                finally:
                    _exiting_tasks.discard(task)

    async def _wait_for_children(self) -> None:
        """A child's cleanup can await a further step, so the steps come last."""
        await asyncio.gather(*self._children, return_exceptions=True)
        for step in self._executor_steps.copy():
            ended, report_end = create_future()
            step.add_done_callback(report_end)
            await asyncio.wait([ended], timeout=max(self._executor_deadline - read_clock(), 0))

    def _report_exit(self, _: object = None) -> None:
        _exiting_scopes.discard(self)
        for report_exit in self._exit_listeners:
            report_exit(None)

    def _exit_block(self, error_type: type[BaseException] | None) -> None:
        """Replace the scope's cancellations by their cause. Another exception or cancellation takes precedence."""
        self.ownership.blocks.remove(self)
        _exiting_scopes.add(self)
        active_scopes.discard(self)
        self.start_deferred_checks()
        task_scopes = _scopes_by_task[self.task]
        for scope in task_scopes.copy():
            scope._adopt_group_tasks()
        task_scopes.remove(self)
        if not task_scopes:
            del _scopes_by_task[self.task]
        self._tasks_by_group.clear()
        self._children = {child for child in self._children if not child.done()}
        if self._children or not all(step.done() for step in self._executor_steps):
            self._children_ended = self.task.get_loop().create_task(self._wait_for_children())
            self._children_ended.add_done_callback(self._report_exit)
        else:
            self._report_exit()
        is_only_cancellation = self._cancel_count > 0
        if sys.version_info >= (3, 11):
            for _ in range(self._cancel_count):
                is_only_cancellation = self.task.uncancel() <= self._initial_cancel_count
        cause = self._cause or self.closure
        if cause and (not error_type or (is_only_cancellation and issubclass(error_type, asyncio.CancelledError))):
            raise cause

    def start_close(self, cause: ClosedError) -> asyncio.Future[None]:
        """Cancel the block from any event loop, and return a future of its exit."""
        exited, report_exit = create_future()
        self._exit_listeners.append(report_exit)
        self.closure = cause
        has_ended = self not in active_scopes or not self.is_working or self.task.done()
        if has_ended and self not in _exiting_scopes:
            report_exit(None)
        self.call_soon(functools.partial(self.cancel_block, cause, _CLOSE_CLEANUP_TIME))
        return exited


async def stop_blocks(scopes: list[CancelScope], caller_id: int, message: str) -> None:
    """Cancel those of scopes that have work and belong to other tasks than that of caller_id. Wait for their exit.

    A block that was canceled earlier keeps its longer time for the cleanup, unless it waits for the caller.
    """
    others = [scope for scope in scopes if scope.owner_id != caller_id and scope.has_work(scope.ownership)]
    exits = {scope: scope.start_close(ClosedError(message)) for scope in others}
    cleanup_end_time = read_clock() + _CLOSE_CLEANUP_TIME
    while exits and (timeout := cleanup_end_time + _CLOSE_REPETITION_TIME - read_clock()) > 0:
        await asyncio.wait(exits.values(), timeout=timeout)
        exits = {scope: exited for scope, exited in exits.items() if not exited.done()}
        waiting_ids = list_waiting_task_ids() if exits else set()
        for scope in exits:
            if scope.owner_id not in waiting_ids:
                cleanup_end_time = max(cleanup_end_time, scope.get_cleanup_end_time())
