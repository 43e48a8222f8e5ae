"""The entry point of the package."""

from __future__ import annotations

import contextlib
import functools
import math
import os
import socket
from collections.abc import Awaitable, Callable, Iterable, Iterator
from typing import Any, Generic, TypeVar

from . import _coordination_pb2 as coordination
from . import _etcd_pb2 as pb
from ._arguments import convert_integer, convert_seconds
from ._barrier import Arrival
from ._binding import describe_own_process
from ._cluster import Cluster
from ._connection import Connection
from ._contender import ContenderServices
from ._contender_forms import AdoptedContender, AnyContender, GroupContender, LockContender, NameSet
from ._context import Context, jitter
from ._failover import Selector
from ._holder import Holder
from ._interface import BlockingResource, Call, Resource, check_timeout, prepare_opening, prepare_wait, run_as_call
from ._link import COORDINATION_SERVICE, Link, Metadata
from ._listing import list_range
from ._lock_lease import ALL_NAMES, LockLease
from ._lock_queries import find_leader, list_free_locks
from ._registry import AdoptionFactory, Registry
from ._resolver import Resolver
from ._runtime import get_runtime
from ._settings import FilePath, TLSFiles, parse_endpoints
from .cache import BaseCache, Cache
from .errors import ClosedError, LockHeldError
from .lock import BaseLock, Lock, Share, encode_share
from .session import BaseSession, Session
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
from .watch import BaseWatch, Watch, open_change_buffer
from .work_queue import BaseWorkQueue, WorkQueue

# It keeps a search for free locks within etcd's 128 operations per transaction.
_NAMES_PER_READ = 32

_Result = TypeVar("_Result")
_Holder = TypeVar("_Holder", bound=Holder)
_Session = TypeVar("_Session", bound=BaseSession)
_Lock = TypeVar("_Lock", bound=BaseLock)
_Cache = TypeVar("_Cache", bound=BaseCache)
_Watch = TypeVar("_Watch", bound=BaseWatch)
_WorkQueue = TypeVar("_WorkQueue", bound=BaseWorkQueue[Any, Any])


def _build_acquire(
    name: str, value: bytes, share: Share | None = None, only_if_free: bool = False
) -> coordination.AcquireRequest:
    return coordination.AcquireRequest(
        name=encode_key(name),
        value=value,
        only_if_free=only_if_free,
        checks_loss_revision=True,
        share=encode_share(share) if share else None,
    )


def _list_names(names: Iterable[_Result]) -> list[_Result]:
    if isinstance(names, str):
        raise TypeError("names is a str, expected a list of lock names")
    if not (listed := list(names)):
        raise ValueError("names is empty, expected at least one lock name")
    return listed


class BaseClient(Resource, Generic[_Session, _Lock, _Cache, _Watch, _WorkQueue]):
    """A connection to a cluster. Threads may share it, but processes may not. All times are in seconds."""

    _session_type: type[_Session]
    _lock_type: type[_Lock]
    _cache_type: type[_Cache]
    _watch_type: type[_Watch]
    _work_queue_type: type[_WorkQueue]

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
        releases_at_exit: bool = False,
    ) -> None:
        """Start the package's threads. The blocking client also connects and logs in, within request_timeout.

        Args:
            endpoints: Replicas or proxies, as HOST, HOST:PORT, a URL or unix:PATH. A string may list several.
            ca_file, cert_file, key_file: PEM files, which are read for each connection. Any of them enables TLS.
            username, password: They are empty if auth is disabled, or if a certificate or a proxy names the user.
            ttl: The time until the locks of a dead process are released. It is rounded up to whole seconds.
            request_timeout: The limit of each call that does not wait for a lock, including its retries.
            owner: It identifies this process in `quorate locks`. The default is the host name and the process ID.
            releases_at_exit: The host proxy releases all locks when this process exits, so no work may outlive it.
        """
        for name, seconds in (("ttl", ttl), ("request_timeout", request_timeout)):
            if not 0 < convert_seconds(name, seconds) < math.inf:
                raise ValueError(f"{name} is {seconds!r}, expected a positive number of seconds")
        if password and not username:
            raise ValueError("password is set without a username")
        self._addresses, is_https = parse_endpoints(endpoints)
        has_tls = is_https or ca_file or cert_file or key_file
        self._tls_files = TLSFiles(ca_file, cert_file, key_file) if has_tls else None
        self._login = pb.LoginRequest(name=username, password=password)
        self._ttl = math.ceil(ttl)
        self._request_timeout = request_timeout
        self._owner = encode_value(owner or f"{socket.gethostname()} pid {os.getpid()}")
        self._bound_process = describe_own_process() if releases_at_exit else None
        # After this time, a submission reads the current revision.
        self._revision_expiry_time = 0.0
        self._runtime = get_runtime()
        self._context = Context()
        self._finish_construction()

    @run_as_call
    def get_key(self, key: str) -> Call[KeyValue | None]:
        """Read a key linearizably."""
        request = pb.RangeRequest(key=encode_key(key))

        async def read_key(context: Context) -> KeyValue | None:
            return next(map(decode_key_value, (await self._connection.read_range(context, request)).key_values), None)

        return self._prepare_request(read_key)

    @run_as_call
    def list_keys(self, prefix: str) -> Call[list[KeyValue]]:
        """Read the keys that start with prefix, in order and at one revision."""
        key, range_end = encode_prefix(prefix)

        async def read_keys(context: Context) -> list[KeyValue]:
            key_values, _ = await list_range(self._bind_connection(), context, (key, range_end), decode_key_value)
            return list(key_values.values())

        return self._prepare_request(read_keys)

    @run_as_call
    def put_key(self, key: str, value: bytes | str, lease_id: int = 0) -> Call[int]:
        """Write a key and return the revision. The errors are those of run_transaction."""
        return self._prepare_transaction([Put(key, value, lease_id)], (), lambda response: response.header.revision)

    @run_as_call
    def delete_key(self, key: str) -> Call[None]:
        """Delete a key if it exists. The errors are those of run_transaction."""
        return self._prepare_transaction([Delete(key)], (), lambda _: None)

    @run_as_call
    def run_transaction(self, *operations: Operation, conditions: Iterable[Condition] = ()) -> Call[TransactionResult]:
        """Apply operations atomically if all conditions hold. Only OutcomeUnknownError leaves the effect open."""
        return self._prepare_transaction(operations, conditions, decode_result)

    @run_as_call
    def open_session(self) -> Call[_Session]:
        """Grant a lease that is renewed until the session is closed, for keys that must end with this process."""

        async def grant_session(context: Context) -> _Session:
            lease = await self._registry.grant_lease(context, is_session=True)
            return self._session_type(self._runtime, lease, self._request_timeout, lease.id)

        return prepare_opening(self._context, grant_session, self._request_timeout)

    @run_as_call
    def open_cache(self, prefix: str) -> Call[_Cache]:
        """Read the keys that start with prefix, and follow their changes until the cache is closed."""

        async def start_cache(context: Context) -> _Cache:
            cache = self._cache_type(self._runtime, self._connection, prefix)
            await cache._start_updates(context, self._context)
            return cache

        return prepare_opening(self._context, start_cache, self._request_timeout)

    @run_as_call
    def open_watch(
        self, key: str, *, is_prefix: bool = False, after_revision: int | None = None, include_existing: bool = False
    ) -> Call[_Watch]:
        """Follow the changes of key, or of the keys that start with it, after this call or else after after_revision.

        With include_existing, the first change has the keys that exist at the start.
        """
        key_range = encode_prefix(key) if is_prefix else (encode_key(key), b"")
        if after_revision is not None and (convert_integer("after_revision", after_revision) < 0 or include_existing):
            raise ValueError(f"after_revision is {after_revision}, expected at least 0, and no include_existing")

        async def start_watch(context: Context) -> _Watch:
            buffer = await open_change_buffer(
                self._bind_connection(), context, self._context, key_range, after_revision, include_existing
            )
            return self._watch_type(self._runtime, buffer)

        return prepare_opening(self._context, start_watch, self._request_timeout)

    @run_as_call
    def acquire_lock(self, name: str, timeout: float | None = None, *, shared: bool = False) -> Call[_Lock]:
        """Wait for the lock in order of arrival, or raise DeadlineExceededError. After any error, it is not held.

        Shared holders exclude only the others.
        """
        return self._prepare_acquisition(_build_acquire(name, self._owner, Share(name) if shared else None), timeout)

    @run_as_call
    def try_lock(self, *names: str, shared: bool = False) -> Call[_Lock]:
        """Take a random one of the free locks among names, or raise LockHeldError."""
        shuffled = jitter.sample(list(map(encode_key, _list_names(names))), len(names))

        async def take_free_lock(context: Context) -> _Lock:
            for start in range(0, len(shuffled), _NAMES_PER_READ):
                candidates = shuffled[start : start + _NAMES_PER_READ]
                if not shared:
                    with Context(context, timeout=self._request_timeout) as read_context:
                        candidates = await list_free_locks(self._connection, read_context, candidates)
                for name in map(decode_key, candidates):
                    request = _build_acquire(name, self._owner, Share(name) if shared else None, only_if_free=True)
                    with (
                        contextlib.suppress(LockHeldError),
                        Context(context, timeout=self._request_timeout) as lock_context,
                    ):
                        return await self._acquire_name(lock_context, request)
            raise LockHeldError(
                f"the lock {names[0]!r} is held" if len(names) == 1 else f"all {len(names)} locks are held"
            )

        return prepare_opening(self._context, take_free_lock, None)

    @run_as_call
    def acquire_semaphore(self, name: str, capacity: int, weight: int = 1, timeout: float | None = None) -> Call[_Lock]:
        """Wait in order of arrival until weight fits into capacity, which all users of name must state alike."""
        share = Share(name, convert_integer("capacity", capacity), weight)
        return self._prepare_acquisition(_build_acquire(name, self._owner, share), timeout)

    @run_as_call
    def try_semaphore(self, name: str, capacity: int, weight: int = 1) -> Call[_Lock]:
        """Take weight if it fits and nobody waits, or raise LockHeldError."""
        share = Share(name, convert_integer("capacity", capacity), weight)
        request = _build_acquire(name, self._owner, share, only_if_free=True)
        return self._prepare_acquisition(request, self._request_timeout)

    @run_as_call
    def acquire_all_locks(self, names: Iterable[str | Share], timeout: float | None = None) -> Call[_Lock]:
        """Wait until up to 128 locks or shares are granted together. They have one token, and end together."""
        resources = [
            coordination.Resource(name=encode_key(name.name), share=encode_share(name))
            if isinstance(name, Share)
            else coordination.Resource(name=encode_key(name))
            for name in _list_names(names)
        ]
        request = coordination.AcquireAllRequest(resources=resources, value=self._owner, checks_loss_revision=True)
        reserved_names = [resource.name for resource in resources]
        create_contender = functools.partial(GroupContender, request)
        return prepare_wait(
            self._context,
            lambda context: self._acquire_lock(context, reserved_names, create_contender),
            decode_key(reserved_names[0]),
            timeout,
        )

    @run_as_call
    def acquire_any_lock(self, names: Iterable[str], timeout: float | None = None) -> Call[_Lock]:
        """Wait until any one of the locks is free, and take it. Its name is that of the result."""
        name_set = NameSet(map(encode_key, _list_names(names)))
        if len(name_set.names) == 1:
            return self._prepare_acquisition(_build_acquire(decode_key(name_set.names[0]), self._owner), timeout)
        create_contender = functools.partial(AnyContender, name_set, self._owner)
        return prepare_wait(
            self._context,
            lambda context: self._acquire_lock(context, [ALL_NAMES], create_contender),
            decode_key(name_set.waiter_name),
            timeout,
        )

    @run_as_call
    def adopt_lock(self, name: str, session: _Session, timeout: float | None = None) -> Call[_Lock]:
        """Wait until the holder of name calls transfer_to_lease with the lease of session. It ends with session."""
        adopt_contender = self._prepare_adoption(encode_key(name), session, AdoptedContender)

        async def adopt_holder(context: Context) -> _Lock:
            return self._lock_type(self._runtime, await adopt_contender(context), self._request_timeout)

        return prepare_wait(self._context, adopt_holder, name, timeout)

    def _prepare_adoption(
        self, name: bytes, session: BaseSession, create_contender: AdoptionFactory[_Holder]
    ) -> Callable[[Context], Awaitable[_Holder]]:
        if not isinstance(session, BaseSession):
            raise TypeError(f"session has the type {type(session).__name__}, expected a result of open_session")
        lease = session._ownership
        if not isinstance(lease, LockLease) or lease.connection.selector is not self._connection.selector:
            raise ValueError("session is not a result of this client's open_session")
        return lambda context: self._registry.adopt_contender(context, lease, name, create_contender)

    def get_queue(self, name: str) -> _WorkQueue:
        """Return the work queue name, without a request. It exists while it has an item or a worker."""
        return self._work_queue_type(self, name)

    @run_as_call
    def wait_at_barrier(
        self, name: str, participant: str, participant_count: int, generation: int = 0, timeout: float | None = None
    ) -> Call[None]:
        """Wait until participant_count distinct participants have arrived. Generations start at 0, and open in order.

        An arrival still counts after an error, and a repeated one changes nothing. If the barrier is reset before it
        opens, the call arrives again, which fails in any generation but the first.
        """
        check_timeout(timeout)
        request = coordination.ArriveRequest(
            name=encode_key(name),
            generation=convert_integer("generation", generation),
            participant=encode_key(participant),
            participant_count=participant_count,
        )

        async def wait_for_opening(context: Context) -> None:
            while not await Arrival(self._bind_connection(), context, request).wait_for_opening():
                pass

        return Call(self._context, wait_for_opening, timeout=timeout)

    @run_as_call
    def add_to_counter(self, key: str, delta: int = 1) -> Call[int]:
        """Add delta to the decimal value of key, or to 0, and return the sum. The errors are those of put_key."""
        request = coordination.AddRequest(key=encode_key(key), delta=convert_integer("delta", delta))

        async def send_addition(context: Context) -> int:
            method = COORDINATION_SERVICE + "Add"
            response = await self._connection.send_numbered_write(context, method, request, coordination.AddResponse)
            return response.value

        return self._prepare_request(send_addition)

    @run_as_call
    def acquire_leadership(self, name: str, value: bytes | str, timeout: float | None = None) -> Call[_Lock]:
        """Wait until this candidate leads. An election is a lock whose key holds value, so closing the lock resigns."""
        return self._prepare_acquisition(_build_acquire(name, encode_value(value)), timeout)

    @run_as_call
    def get_leader(self, name: str) -> Call[KeyValue | None]:
        """Return the key of the candidate that leads the election. Its create_revision is the fencing token."""
        encoded_name = encode_key(name)

        async def read_leader(context: Context) -> KeyValue | None:
            leader = await find_leader(self._connection, context, encoded_name)
            return decode_key_value(leader) if leader else None

        return self._prepare_request(read_leader)

    @functools.cached_property
    def _connection(self) -> Connection:
        """Only the package's event loop may use it, and _registry."""
        resolver = Resolver(self._runtime.lookup_worker.submit_function)

        def open_link(address: str, cluster: Cluster) -> Link:
            credentials = self._tls_files and self._tls_files.load_credentials()
            return Link(address, resolver, credentials, cluster, self._context)

        self._context.add_parent(self._runtime.context)
        return Connection(Selector(self._context, self._addresses, open_link), self._login)

    @functools.cached_property
    def _registry(self) -> Registry:
        return Registry(self._connection, self._context, self._ttl, self._bound_process)

    def _finish_construction(self) -> None:
        pass

    def _prepare_connection(self) -> Call[None]:
        async def send_nothing(_link: Link, _metadata: Metadata) -> None:
            pass

        return self._prepare_request(lambda context: self._connection.retry_attempts(context, send_nothing))

    @contextlib.contextmanager
    def _close_after_failure(self) -> Iterator[None]:
        try:
            yield
        except BaseException:
            self._start_close()
            raise

    def _is_closed(self) -> bool:
        return self._context.has_ended()

    async def _close_resource(self) -> None:
        cause = ClosedError("the client is closed")
        await self._registry.close(cause)
        self._context.cancel(cause)

    def _prepare_request(self, send_request: Callable[[Context], Awaitable[_Result]]) -> Call[_Result]:
        return Call(self._context, send_request, timeout=self._request_timeout)

    def _prepare_transaction(
        self,
        operations: Iterable[Operation],
        conditions: Iterable[Condition],
        decode_response: Callable[[pb.TxnResponse], _Result],
    ) -> Call[_Result]:
        comparisons = list(map(encode_condition, conditions))
        encoded = list(map(encode_operation, operations))

        async def send_transaction(context: Context) -> _Result:
            return decode_response(await self._connection.send_transaction(context, comparisons, encoded))

        return self._prepare_request(send_transaction)

    def _prepare_acquisition(self, request: coordination.AcquireRequest, timeout: float | None) -> Call[_Lock]:
        name = decode_key(request.name)
        return prepare_wait(self._context, lambda context: self._acquire_name(context, request), name, timeout)

    def _bind_connection(self) -> Connection:
        return self._connection.bind_cluster(self._connection.selector.current.cluster)

    async def _acquire_name(self, context: Context, request: coordination.AcquireRequest) -> _Lock:
        return await self._acquire_lock(context, [request.name], functools.partial(LockContender, request))

    async def _acquire_lock(
        self,
        context: Context,
        reserved_names: list[bytes],
        create_contender: Callable[[LockLease, ContenderServices], Holder],
    ) -> _Lock:
        contender = await self._registry.acquire_contender(context, reserved_names, create_contender)
        return self._lock_type(self._runtime, contender, self._request_timeout)


class Client(BaseClient[Session, Lock, Cache, Watch, WorkQueue], BlockingResource):
    """The blocking client. close releases all its locks, and closes all its sessions, caches and watches."""

    _session_type = Session
    _lock_type = Lock
    _cache_type = Cache
    _watch_type = Watch
    _work_queue_type = WorkQueue

    def _finish_construction(self) -> None:
        with self._close_after_failure():
            self._run_call(self._prepare_connection())
