"""The entry point of the package."""

from __future__ import annotations

import contextlib
import functools
import math
import os
import socket
from collections.abc import Iterable, Sequence

from . import _etcd_pb2 as pb
from ._connection import Connection
from ._context import Context, jitter, read_clock
from ._failover import Selector
from ._link import Link
from ._registry import Registry
from ._resolver import Resolver
from ._settings import FilePath, TLSFiles, parse_endpoints
from .cache import Cache
from .errors import ClosedError, ClusterChangedError, DeadlineExceededError, LeaseUnconfirmedError, LockHeldError, QuorateError
from .lock import Lock, TokenOvertakenError, find_holder, is_contender, normalize_name
from .session import Session
from .transactions import (
    Condition,
    Delete,
    Get,
    KeyValue,
    Operation,
    Put,
    TransactionResult,
    decode_key_value,
    decode_result,
    encode_condition,
    encode_key,
    encode_operation,
    encode_prefix,
    encode_value,
)

# It keeps a search for free locks within etcd's 128 operations per transaction.
_NAMES_PER_READ = 32
# How long the error of an acquisition waits for the deletion of its key, which continues afterwards.
_MAX_WITHDRAWAL_WAIT = 1.0


@functools.cache
def _get_first_process_id() -> int:
    """A fork inherits the cached result, as it inherits the state of grpcio."""
    return os.getpid()


class Client:
    """A connection to a cluster. Threads may share it, but processes may not. All times are in seconds."""

    def __init__(
        self,
        endpoints: str | Iterable[str] = "127.0.0.1:2379",
        *,
        ca_file: FilePath | None = None,
        cert_file: FilePath | None = None,
        key_file: FilePath | None = None,
        username: str = "",
        password: str = "",
        ttl: float = 10,
        request_timeout: float = 10,
        owner: str = "",
    ) -> None:
        """Connect and log in, or raise an error within request_timeout.

        Args:
            endpoints: Replicas or proxies, as HOST, HOST:PORT, a URL or unix:PATH. A string may list several.
            ca_file, cert_file, key_file: PEM files, which are read for each connection. Any of them enables TLS.
            username, password: They are empty if auth is disabled, or if a certificate or a proxy names the user.
            ttl: The time until the locks of a dead process are released. It is rounded up to whole seconds.
            request_timeout: The limit of each call that does not wait for a lock, including its retries.
            owner: It identifies this process in `quorate locks`. The default is the host name and the process ID.
        """
        for name, seconds in (("ttl", ttl), ("request_timeout", request_timeout)):
            if not 0 < seconds < math.inf:
                raise ValueError(f"{name} is {seconds!r}, expected a positive number of seconds")
        if password and not username:
            raise ValueError("password is set without a username")
        addresses, is_https = parse_endpoints(endpoints)
        tls_files = TLSFiles(ca_file, cert_file, key_file) if is_https or ca_file or cert_file or key_file else None
        login = pb.LoginRequest(name=username, password=password)
        if _get_first_process_id() != os.getpid():
            raise QuorateError(
                "this process was forked after its parent had created a Client, and grpcio would hang: use the start method spawn"
            )
        self._request_timeout = request_timeout
        self._owner = owner or f"{socket.gethostname()} pid {os.getpid()}"
        self._context, resolver = Context(), Resolver()
        selector = Selector(
            self._context, addresses, lambda address: Link(address, resolver, tls_files and tls_files.load_credentials(), self._context)
        )
        self._connection = Connection(selector, login)
        self._registry = Registry(self._connection, math.ceil(ttl), request_timeout)
        try:
            with self._open_request_context() as context:
                self._connection.retry_attempts(context, lambda *_: None)
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Release all locks, close all sessions and stop all caches. In a forked child, do nothing."""
        if self._connection.is_inherited():
            return
        cause = ClosedError("the client is closed")
        self._registry.close(cause)
        self._context.cancel(cause)

    def get_key(self, key: str) -> KeyValue | None:
        """Read a key linearizably."""
        with self._open_request_context() as context:
            response = self._connection.read_range(context, pb.RangeRequest(key=encode_key(key)))
        return next(map(decode_key_value, response.key_values), None)

    def list_keys(self, prefix: str) -> list[KeyValue]:
        """Read the keys that start with prefix, in order and at one revision."""
        connection = self._connection.bind_cluster(self._connection.selector.current.cluster)
        with self._open_request_context() as context:
            key_values, _ = connection.read_pages(context, *encode_prefix(prefix))
        return [decode_key_value(stored) for stored in key_values]

    def put_key(self, key: str, value: bytes | str, lease_id: int = 0) -> int:
        """Write a key and return the revision. The errors are those of run_transaction."""
        return self.run_transaction(Put(key, value, lease_id)).revision

    def delete_key(self, key: str) -> None:
        """Delete a key if it exists. The errors are those of run_transaction."""
        self.run_transaction(Delete(key))

    def run_transaction(self, *operations: Operation, conditions: Iterable[Condition] = ()) -> TransactionResult:
        """Apply operations atomically if all conditions hold. Only after OutcomeUnknownError may a failed call have had an effect."""
        comparisons, encoded = list(map(encode_condition, conditions)), list(map(encode_operation, operations))
        with self._open_request_context() as context:
            return decode_result(self._connection.send_transaction(context, comparisons, encoded))

    def open_session(self) -> Session:
        """Grant a lease that is renewed until the session is closed, for keys that must end with this process."""
        with self._open_request_context() as context:
            return Session(self._registry, context)

    def open_cache(self, prefix: str) -> Cache:
        """Read the keys that start with prefix, and follow their changes until the cache is closed."""
        return Cache(self._connection, self._context, prefix, self._request_timeout)

    def acquire_lock(self, name: str, timeout: float | None = None) -> Lock:
        """Wait for the lock, in order of arrival, or raise DeadlineExceededError after timeout. After an error, it is not held."""
        return self.acquire_leadership(name, self._owner, timeout)

    def try_lock(self, *names: str) -> Lock:
        """Take a random one of the free locks among names, or raise LockHeldError. A held lock costs no write."""
        if not names:
            raise ValueError("names is empty, expected at least one lock name")
        shuffled = jitter.sample(list(map(normalize_name, names)), len(names))
        for start in range(0, len(shuffled), _NAMES_PER_READ):
            for name in self._list_free_locks(shuffled[start : start + _NAMES_PER_READ]):
                with contextlib.suppress(LockHeldError):
                    return self._queue_for_lock(name, encode_value(self._owner), self._request_timeout, should_wait=False)
        raise LockHeldError(f"the lock {names[0]!r} is held" if len(names) == 1 else f"all {len(names)} locks are held")

    def acquire_leadership(self, name: str, value: bytes | str, timeout: float | None = None) -> Lock:
        """Wait until this candidate leads the election. An election is a lock whose key holds value, so closing the lock resigns."""
        name = normalize_name(name)
        if timeout is not None and not timeout > 0:
            raise ValueError(f"timeout is {timeout!r}, expected None or a positive number of seconds; try_lock does not wait")
        try:
            return self._queue_for_lock(name, encode_value(value), timeout, should_wait=True)
        except DeadlineExceededError as error:
            raise DeadlineExceededError(f"{name!r} was not acquired within {timeout} s: {error}") from None

    def get_leader(self, name: str) -> KeyValue | None:
        """Return the key of the election's first candidate, unless that still waits. Its create_revision is the fencing token."""
        name = normalize_name(name)
        with self._open_request_context() as context:
            leader = find_holder(self._connection, context, name)
        return decode_key_value(leader) if leader else None

    def _open_request_context(self) -> Context:
        return Context(self._context, timeout=self._request_timeout)

    def _list_free_locks(self, names: Sequence[str]) -> list[str]:
        reads = []
        for name in names:
            reads.append(encode_operation(Get(name)))
            key, range_end = encode_prefix(name + "/")
            reads.append(pb.Operation(range=pb.RangeRequest(key=key, range_end=range_end, limit=1)))
        with self._open_request_context() as context:
            ranges = [result.range.key_values for result in self._connection.send_transaction(context, [], reads).results]
        return [
            name
            for name, guards, contenders in zip(names, ranges[::2], ranges[1::2], strict=True)
            if not any(guard.lease_id for guard in guards) and not any(is_contender(name, stored) for stored in contenders)
        ]

    def _queue_for_lock(self, name: str, value: bytes, timeout: float | None, should_wait: bool) -> Lock:
        """Queue again with a new lease if an attempt outlasts its lease, its token or the cluster."""
        with Context(self._context, timeout=timeout) as context:
            while True:
                lock = Lock(self._registry, context, name)
                try:
                    lock._acquire_key(context, value, should_wait)
                    return lock
                except BaseException as error:
                    is_outdated = isinstance(lock._context.get_cause(), LeaseUnconfirmedError | ClusterChangedError)
                    # The caller has started no work, so the lock is released at once.
                    lock._grant.release_lease(ClosedError("the lock was not acquired"))
                    lock._grant.wait_for_revocation(read_clock(), _MAX_WITHDRAWAL_WAIT)
                    if not isinstance(error, QuorateError if is_outdated else TokenOvertakenError):
                        raise
