"""The entry point of the package."""

from __future__ import annotations

import contextlib
import math
import os
import socket
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from . import _etcd_pb2 as pb
from ._cluster import Cluster
from ._connection import Connection
from ._context import Context, jitter
from ._failover import Selector
from ._lease import Lease
from ._link import Link, Metadata
from ._lock_queries import find_leader, list_free_locks
from ._registry import Registry
from ._resolver import Resolver
from ._runtime import get_runtime
from ._settings import FilePath, TLSFiles, parse_endpoints
from .cache import Cache
from .errors import ClosedError, DeadlineExceededError, LockHeldError
from .lock import Lock
from .session import Session
from .transactions import (
    Condition,
    Delete,
    KeyValue,
    Operation,
    Put,
    TransactionResult,
    decode_key,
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

_Result = TypeVar("_Result")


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
        """Start the package's threads, connect and log in, or raise an error within request_timeout.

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
        self._runtime = get_runtime()
        self._request_timeout = request_timeout
        self._owner = owner or f"{socket.gethostname()} pid {os.getpid()}"
        self._context = Context()
        resolver = Resolver(self._runtime.lookup_worker.submit_function)

        def open_link(address: str, cluster: Cluster) -> Link:
            return Link(address, resolver, tls_files and tls_files.load_credentials(), cluster, self._context)

        async def send_nothing(_link: Link, _metadata: Metadata) -> None:
            pass

        async def connect_client(context: Context) -> None:
            self._context.add_parent(self._runtime.context)
            self._connection = Connection(Selector(self._context, addresses, open_link), login)
            self._registry = Registry(self._connection, self._context, math.ceil(ttl))
            await self._connection.retry_attempts(context, send_nothing)

        try:
            self._run_request(connect_client)
        except BaseException:
            self._runtime.call_soon(lambda: self._context.cancel(ClosedError("the client did not connect")))
            raise

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Release all locks, close all sessions and stop all caches. In a forked child, do nothing."""

        async def close_client(_: Context) -> None:
            cause = ClosedError("the client is closed")
            await self._registry.close(cause)
            self._context.cancel(cause)

        if not self._runtime.is_inherited() and not self._context.has_ended():
            self._runtime.run_call(self._context, close_client)

    def get_key(self, key: str) -> KeyValue | None:
        """Read a key linearizably."""
        request = pb.RangeRequest(key=encode_key(key))
        response = self._run_request(lambda context: self._connection.read_range(context, request))
        return next(map(decode_key_value, response.key_values), None)

    def list_keys(self, prefix: str) -> list[KeyValue]:
        """Read the keys that start with prefix, in order and at one revision."""
        key, range_end = encode_prefix(prefix)
        key_values, _ = self._run_request(lambda context: self._bind_connection().read_pages(context, key, range_end))
        return [decode_key_value(stored) for stored in key_values]

    def put_key(self, key: str, value: bytes | str, lease_id: int = 0) -> int:
        """Write a key and return the revision. The errors are those of run_transaction."""
        return self.run_transaction(Put(key, value, lease_id)).revision

    def delete_key(self, key: str) -> None:
        """Delete a key if it exists. The errors are those of run_transaction."""
        self.run_transaction(Delete(key))

    def run_transaction(self, *operations: Operation, conditions: Iterable[Condition] = ()) -> TransactionResult:
        """Apply operations atomically if all conditions hold. Only OutcomeUnknownError leaves the effect open."""
        comparisons = list(map(encode_condition, conditions))
        encoded = list(map(encode_operation, operations))
        return decode_result(
            self._run_request(lambda context: self._connection.send_transaction(context, comparisons, encoded))
        )

    def open_session(self) -> Session:
        """Grant a lease that is renewed until the session is closed, for keys that must end with this process."""

        async def grant_session(context: Context) -> Session:
            lease = await self._registry.grant_lease(context, Lease)
            return Session(self._runtime, lease, self._request_timeout, lease.id)

        return self._runtime.run_call(self._context, grant_session, Session._release_ownership, self._request_timeout)

    def open_cache(self, prefix: str) -> Cache:
        """Read the keys that start with prefix, and follow their changes until the cache is closed."""
        cache = Cache(self._runtime, self._connection, prefix)
        return self._runtime.run_call(
            self._context,
            lambda context: cache._start_updates(context, self._context),
            Cache._stop_updates,
            self._request_timeout,
        )

    def acquire_lock(self, name: str, timeout: float | None = None) -> Lock:
        """Wait for the lock in order of arrival, or raise DeadlineExceededError. After any error, it is not held."""
        return self.acquire_leadership(name, self._owner, timeout)

    def try_lock(self, *names: str) -> Lock:
        """Take a random one of the free locks among names, or raise LockHeldError. A held lock costs no write."""
        if not names:
            raise ValueError("names is empty, expected at least one lock name")
        shuffled = jitter.sample(list(map(encode_key, names)), len(names))
        value = encode_value(self._owner)

        async def take_free_lock(context: Context) -> Lock:
            for start in range(0, len(shuffled), _NAMES_PER_READ):
                with Context(context, timeout=self._request_timeout) as read_context:
                    free_names = await list_free_locks(
                        self._connection, read_context, shuffled[start : start + _NAMES_PER_READ]
                    )
                for name in free_names:
                    with (
                        contextlib.suppress(LockHeldError),
                        Context(context, timeout=self._request_timeout) as lock_context,
                    ):
                        return await self._acquire_lock(lock_context, name, value, only_if_free=True)
            raise LockHeldError(
                f"the lock {names[0]!r} is held" if len(names) == 1 else f"all {len(names)} locks are held"
            )

        return self._runtime.run_call(self._context, take_free_lock, Lock._release_ownership)

    def acquire_leadership(self, name: str, value: bytes | str, timeout: float | None = None) -> Lock:
        """Wait until this candidate leads. An election is a lock whose key holds value, so closing the lock resigns."""
        encoded_name = encode_key(name)
        encoded_value = encode_value(value)
        if timeout is not None and not timeout > 0:
            raise ValueError(
                f"timeout is {timeout!r}, expected None or a positive number of seconds; try_lock does not wait"
            )

        async def wait_for_lock(context: Context) -> Lock:
            try:
                return await self._acquire_lock(context, encoded_name, encoded_value, only_if_free=False)
            except DeadlineExceededError as error:
                raise DeadlineExceededError(
                    f"{decode_key(encoded_name)!r} was not acquired within {timeout} s: {error}"
                ) from None

        return self._runtime.run_call(self._context, wait_for_lock, Lock._release_ownership, timeout)

    def get_leader(self, name: str) -> KeyValue | None:
        """Return the key of the candidate that leads the election. Its create_revision is the fencing token."""
        encoded_name = encode_key(name)
        leader = self._run_request(lambda context: find_leader(self._connection, context, encoded_name))
        return decode_key_value(leader) if leader else None

    def _run_request(self, send_request: Callable[[Context], Awaitable[_Result]]) -> _Result:
        return self._runtime.run_call(self._context, send_request, timeout=self._request_timeout)

    def _bind_connection(self) -> Connection:
        return self._connection.bind_cluster(self._connection.selector.current.cluster)

    async def _acquire_lock(self, context: Context, name: bytes, value: bytes, only_if_free: bool) -> Lock:
        contender = await self._registry.acquire_lock(context, name, value, only_if_free)
        return Lock(self._runtime, contender, self._request_timeout)
