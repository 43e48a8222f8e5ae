"""Finds which tasks await each other. asyncio has no public interface for that, so private attributes are optional."""

from __future__ import annotations

import asyncio
import functools
import gc
import inspect
from collections.abc import Callable, Iterable
from concurrent import futures
from typing import Any

#: A task, or a step in an executor. A cancellation does not stop a step that has started.
Child = asyncio.Task[Any] | futures.Future[Any]

_release_waiter = getattr(asyncio.tasks, "_release_waiter", None)
_WAIT_FOR_CODE = getattr(asyncio.tasks.wait_for, "__code__", None)
# It lasts for one iteration of a loop, in which thousands of blocks can be canceled.
_indexes_by_loop: dict[asyncio.AbstractEventLoop, dict[object, list[asyncio.Task[Any]]]] = {}


def _get_notified_future(done_callback: Callable[..., object]) -> object:
    """Return the future on which a TaskGroup, or wait_for before Python 3.12, waits for its child, or None."""
    if isinstance(done_callback, functools.partial) and done_callback.func is _release_waiter:
        return done_callback.args[0]
    return getattr(getattr(done_callback, "__self__", None), "_on_completed_fut", None)


def _get_group_parent(done_callback: Callable[..., object]) -> object:
    """Return the task that has entered the TaskGroup of done_callback, or None."""
    return getattr(getattr(done_callback, "__self__", None), "_parent_task", None)


def _get_wrapped_future(done_callback: Callable[..., object]) -> object:
    """Return the future of an executor to which done_callback forwards a cancellation, or None."""
    if not inspect.isfunction(done_callback) or done_callback.__module__ != asyncio.futures.__name__:
        return None
    cells = zip(done_callback.__code__.co_freevars, done_callback.__closure__ or (), strict=True)
    sources = (cell.cell_contents for name, cell in cells if name == "source")
    return next((source for source in sources if isinstance(source, futures.Future)), None)


def _get_wait_for_future(task: object) -> object:
    """Return the future for which task waits in wait_for, or None. Before Python 3.12, only the frame refers to it."""
    awaited: object = task.get_coro() if isinstance(task, asyncio.Task) else None
    while awaited is not None:
        if inspect.iscoroutine(awaited):
            if awaited.cr_code is _WAIT_FOR_CODE and awaited.cr_frame:
                future = awaited.cr_frame.f_locals.get("fut")
                return future if isinstance(future, asyncio.Future) else None
            awaited = awaited.cr_await
        else:
            # The awaitable of __anext__ has no attribute for its generator.
            awaited = next((other.ag_await for other in gc.get_referents(awaited) if inspect.isasyncgen(other)), None)
    return None


def _list_awaited_futures(task: object) -> list[object]:
    return [getattr(task, "_fut_waiter", None), _get_wait_for_future(task)]


def _index_children() -> dict[object, list[asyncio.Task[Any]]]:
    """Return the tasks of the running loop by the futures that their end notifies, and by their TaskGroup's parent."""
    loop = asyncio.get_running_loop()
    if loop not in _indexes_by_loop:
        index = _indexes_by_loop[loop] = {}
        loop.call_soon(_indexes_by_loop.pop, loop)
        for task in asyncio.all_tasks():
            for callback, _ in getattr(task, "_callbacks", None) or ():
                index.setdefault(_get_notified_future(callback), []).append(task)
                index.setdefault(_get_group_parent(callback), []).append(task)
    return _indexes_by_loop[loop]


def find_awaited_tasks(parents: Iterable[Child]) -> set[Child]:
    """Return the children that parents await at any depth: directly, or through gather, wait_for or a TaskGroup's exit.

    asyncio forwards at least one cancellation to each of them. That excludes the tasks of shield and wait.
    """
    return _find_tasks([future for parent in parents for future in _list_awaited_futures(parent)])


def _find_tasks(pending: list[object]) -> set[Child]:
    """Return the children among the futures of pending, and those that they await or have in a TaskGroup."""
    children_by_future = _index_children()
    visited: set[object] = {None}
    while pending:
        if (future := pending.pop()) not in visited:
            visited.add(future)
            pending += _list_awaited_futures(future)
            pending += getattr(future, "_children", ())
            pending += children_by_future.get(future, ())
            pending += [_get_wrapped_future(callback) for callback, _ in getattr(future, "_callbacks", None) or ()]
    return {future for future in visited if isinstance(future, asyncio.Task | futures.Future)}


def find_group_tasks(parent: asyncio.Task[Any]) -> dict[object, set[Child]]:
    """Return the tasks of each TaskGroup that parent has entered, with those that they await."""
    tasks_by_group: dict[object, set[Child]] = {}
    for child in _index_children().get(parent, ()):
        for callback, _ in getattr(child, "_callbacks", None) or ():
            if _get_group_parent(callback) is parent:
                tasks_by_group.setdefault(callback.__self__, set()).add(child)
    for tasks in tasks_by_group.values():
        tasks |= _find_tasks(list(tasks))
    return tasks_by_group


def has_canceled_tasks(group: object) -> bool:
    """Report whether an exception, or a cancellation of its parent, has reached a TaskGroup."""
    return getattr(group, "_aborting", False)


def _list_woken_futures(done_callback: Callable[..., object]) -> list[object]:
    """Return the task that done_callback resumes, or the future of gather, shield, wait or wait_for that it sets."""
    if inspect.isfunction(done_callback) and done_callback.__module__ == asyncio.tasks.__name__:
        cells = zip(done_callback.__code__.co_freevars, done_callback.__closure__ or (), strict=True)
        return [cell.cell_contents for name, cell in cells if name in ("outer", "waiter")]
    return [getattr(done_callback, "__self__", None), _get_notified_future(done_callback)]


def find_waiters(task: asyncio.Task[Any], *, includes_group_parents: bool = False) -> set[asyncio.Future[Any]]:
    """Return task, and the tasks and futures that wait for its end at any depth.

    The task that has entered a TaskGroup waits only from the end of that block, unless includes_group_parents is set.
    """
    waiters: set[asyncio.Future[Any]] = set()
    pending: list[object] = [task]
    while pending:
        if isinstance(future := pending.pop(), asyncio.Future) and future not in waiters:
            waiters.add(future)
            for callback, _ in getattr(future, "_callbacks", None) or ():
                pending += _list_woken_futures(callback)
                if includes_group_parents:
                    pending.append(_get_group_parent(callback))
    return waiters


def find_timeouts(task: asyncio.Task[Any]) -> list[asyncio.TimerHandle]:
    """Return the timers that end task or a waiter of it: those of timeout, wait_for, wait and call_later(t.cancel)."""
    waiters = find_waiters(task, includes_group_parents=True)

    def get_target(timer: asyncio.TimerHandle) -> object:
        callback = getattr(timer, "_callback", None)
        if callback and callback is _release_waiter:
            return getattr(timer, "_args", (None,))[0]
        if getattr(callback, "__name__", "") == "cancel":
            owner = getattr(callback, "__self__", None)
            return owner if isinstance(owner, asyncio.Future) else None
        is_timeout = getattr(callback, "__qualname__", "") == "Timeout._on_timeout"
        return getattr(getattr(callback, "__self__", None), "_task", None) if is_timeout else None

    return [timer for timer in getattr(task.get_loop(), "_scheduled", ()) if get_target(timer) in waiters]
