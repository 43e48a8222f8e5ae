"""Fenced locks, elections, semaphores, work queues, barriers, watches and caches on Quorate 0.5 or later.

A lock ends before another holder can start, a call that fails leaves no lock behind,
and a write is never executed twice.
"""

from . import aio
from .cache import Cache, CacheStatus, Snapshot
from .client import Client
from .errors import (
    ClosedError,
    ClusterChangedError,
    CompactedError,
    DeadlineExceededError,
    HistoryRolledBackError,
    LeaseEndedError,
    LeaseUnconfirmedError,
    LockHeldError,
    LockLostError,
    OutcomeUnknownError,
    QuorateError,
    RequestError,
    SessionEndedError,
    SuspendedError,
    UnsupportedServerError,
)
from .lock import Lock, Share
from .session import Session
from .transactions import Condition, Delete, Get, HasRevision, HasValue, KeyValue, Operation, Put, TransactionResult
from .watch import Change, Watch
from .work_queue import Item, Job, JobIterator, Submission, WorkQueue

__all__ = [
    "Cache",
    "CacheStatus",
    "Change",
    "Client",
    "ClosedError",
    "ClusterChangedError",
    "CompactedError",
    "Condition",
    "DeadlineExceededError",
    "Delete",
    "Get",
    "HasRevision",
    "HasValue",
    "HistoryRolledBackError",
    "Item",
    "Job",
    "JobIterator",
    "KeyValue",
    "LeaseEndedError",
    "LeaseUnconfirmedError",
    "Lock",
    "LockHeldError",
    "LockLostError",
    "Operation",
    "OutcomeUnknownError",
    "Put",
    "QuorateError",
    "RequestError",
    "Session",
    "SessionEndedError",
    "Share",
    "Snapshot",
    "Submission",
    "SuspendedError",
    "TransactionResult",
    "UnsupportedServerError",
    "Watch",
    "WorkQueue",
    "aio",
]
