"""Retries and logins."""

from __future__ import annotations

import copy
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from google.protobuf.message import Message

from . import _coordination_pb2 as coordination
from . import _etcd_pb2 as pb
from ._cluster import Cluster
from ._context import Context, jitter
from ._failover import RestartableCall, Selector
from ._link import COORDINATION_SERVICE, RANGE_METHOD, Link, Metadata, Response
from ._numbered_write import NumberedWrite
from ._outcome import (
    PERMISSION_DENIED_MESSAGE,
    TOKEN_MESSAGES,
    build_refusal,
    get_failure,
    is_definite,
    is_transient,
    may_be_executed,
)
from .errors import DeadlineExceededError, OutcomeUnknownError, QuorateError, RequestError

MIN_RETRY_DELAY = 0.01
MAX_RETRY_DELAY = 0.5
# It spreads the clients that wait for the end of a restore's delay.
_MAX_RESTORE_JITTER = 1.0
_PAGE_KEY_COUNT = 1000

_Result = TypeVar("_Result")
Attempt = Callable[[Link, Metadata], Awaitable[_Result]]


def describe_timeout(cause: QuorateError, last_failure: str) -> QuorateError:
    """Return cause, with last_failure in its message if it is a timeout."""
    if last_failure and isinstance(cause, DeadlineExceededError):
        return DeadlineExceededError(f"{cause} (last attempt: {last_failure})")
    return cause


async def repeat_idempotent_write(send_write: Callable[[bool], Awaitable[_Result]]) -> _Result:
    """send_write takes is_repeatable. A failure after an unanswered attempt is an OutcomeUnknownError."""
    try:
        return await send_write(False)
    except OutcomeUnknownError:
        try:
            return await send_write(True)
        except QuorateError as error:
            raise OutcomeUnknownError(f"the write may or may not have been applied: {error}") from None


class Connection:
    """Sends each request on the selector's current link."""

    def __init__(self, selector: Selector, login: pb.LoginRequest) -> None:
        self.selector = selector
        self._login = login
        # One login at a time on each link, so that a frozen server delays no login on another.
        self._links_in_login: set[Link] = set()
        self._bound_cluster: Cluster | None = None

    def bind_cluster(self, cluster: Cluster) -> Connection:
        """Return a connection whose requests raise ClusterChangedError instead of going to another cluster."""
        bound = copy.copy(self)
        bound._bound_cluster = cluster
        return bound

    def is_login_skipped(self) -> bool:
        """Return whether requests lack the configured user, because auth was disabled at the last login."""
        return self.selector.current.cluster.token == ""

    async def read_range(self, context: Context, request: pb.RangeRequest) -> pb.RangeResponse:
        return await self.send_request(context, RANGE_METHOD, request, pb.RangeResponse)

    async def read_revision(self, context: Context, readable_key: bytes) -> int:
        """Return the cluster's current revision."""
        return (await self.read_range(context, pb.RangeRequest(key=readable_key, count_only=True))).header.revision

    async def read_pages(
        self,
        context: Context,
        key: bytes,
        range_end: bytes,
        decode: Callable[[pb.KeyValue], _Result],
        is_pinned: bool = True,
    ) -> tuple[dict[bytes, _Result], int]:
        """Return the keys of a range, and the revision of the last page. Call it only on a bound connection.

        If is_pinned, all pages have the revision of the first.
        Each page is decoded on arrival, because renewals wait for any one step of the event loop.
        """
        values: dict[bytes, _Result] = {}
        request = pb.RangeRequest(key=key, range_end=range_end, limit=_PAGE_KEY_COUNT)
        while True:
            page = await self.read_range(context, request)
            values.update((stored.key, decode(stored)) for stored in page.key_values)
            revision = request.revision or page.header.revision
            if not page.has_more:
                return values, revision
            request.revision = revision if is_pinned else 0
            request.key = page.key_values[-1].key + b"\0"

    async def list_contenders(
        self, context: Context, name: bytes = b"", lease_id: int = 0, limit: int = 0
    ) -> tuple[list[coordination.Contender], int]:
        """Return all contenders, or the first limit, without their values, and the revision of the first page."""
        contenders: list[coordination.Contender] = []
        request = coordination.ListContendersRequest(name=name, lease=lease_id, limit=limit, omit_values=True)
        revision = 0
        send = self.send_small_request if name else self.send_request
        while True:
            method = COORDINATION_SERVICE + "ListContenders"
            page = await send(context, method, request, coordination.ListContendersResponse)
            contenders += page.contenders
            revision = revision or page.header.revision
            if limit or not page.next_page_token:
                return contenders, revision
            request.page_token = page.next_page_token

    async def send_transaction(
        self,
        context: Context,
        conditions: Sequence[pb.Compare],
        operations: Sequence[pb.Operation],
        failure_reads: Sequence[pb.Operation] = (),
    ) -> pb.TxnResponse:
        is_read = all(operation.HasField("range") for operation in operations)
        send = self.send_request if is_read else self.send_numbered_write
        request = pb.TxnRequest(conditions=conditions, operations=operations, failure_operations=failure_reads)
        return await send(context, "/etcdserverpb.KV/Txn", request, pb.TxnResponse)

    async def send_request(
        self, context: Context, method: str, request: Message, response_type: type[Response], is_repeatable: bool = True
    ) -> Response:
        call = RestartableCall(self.selector, context, method, request, response_type)
        return await self.retry_attempts(
            context, lambda link, metadata: call.send_attempt(link, metadata, lambda _: is_repeatable), is_repeatable
        )

    async def send_numbered_write(
        self, context: Context, method: str, request: Message, response_type: type[Response]
    ) -> Response:
        """Send copies of a write until one has the outcome of all. A proxy gets only one, and numbers it itself."""
        write = NumberedWrite(self.selector, context, method, request, response_type)
        try:
            return await self.retry_attempts(context, write.send_attempt, is_repeatable=False)
        except QuorateError as error:
            if write.doubt and not isinstance(error, OutcomeUnknownError):
                raise OutcomeUnknownError(f"the write may or may not have been applied: {error}") from None
            raise
        finally:
            write.return_session()

    async def send_small_request(
        self, context: Context, method: str, request: Message, response_type: type[Response]
    ) -> Response:
        """Send a request that is cheap to repeat, and for which a lock waits."""
        return await self.retry_attempts(
            context,
            lambda link, metadata: self.call_until_failover(context, link, method, request, response_type, metadata),
        )

    async def call_until_failover(
        self,
        context: Context,
        link: Link,
        method: str,
        request: Message,
        response_type: type[Response],
        metadata: Metadata,
    ) -> Response:
        """Make one attempt, and cancel it when the client leaves link. Other calls finish there, however slowly."""
        with Context(context, link.use_context) as attempt_context, self.selector.search_while_late():
            return await link.call_method(attempt_context, method, request, response_type, metadata)

    async def retry_attempts(
        self, context: Context, send_attempt: Attempt[_Result], is_repeatable: bool = True
    ) -> _Result:
        """Try again after a transient error. Unless is_repeatable, stop after one that may have been executed."""
        delay = MIN_RETRY_DELAY
        while not (cause := context.get_cause()):
            link = self.selector.current
            if cause := (self._bound_cluster or link.cluster).context.get_cause():
                # After a rollback, only a search finds the restored cluster.
                self.selector.request_search()
                break
            try:
                if link.is_broken:
                    raise build_refusal(self.selector.last_failure)
                result = await self.send_with_token(context, link, send_attempt)
                self.selector.budget.record_success()
                return result
            except RequestError as error:
                restore_delay = get_failure(error).retry_delay_milliseconds / 1000
                if error.code == "UNAVAILABLE" and not restore_delay:
                    self.selector.budget.record_outage()
                    self.selector.request_search()
                if not is_repeatable and may_be_executed(error):
                    raise OutcomeUnknownError(f"the write may or may not have been applied: {error}") from None
                if not is_transient(error):
                    raise
                context.last_failure = error.message
            pause = (
                restore_delay + jitter.uniform(0, _MAX_RESTORE_JITTER)
                if restore_delay
                else jitter.uniform(delay / 2, delay)
            )
            with Context(context, link.use_context) as backoff:
                await backoff.sleep_unless_ended(pause)
            delay = min(2 * delay, MAX_RETRY_DELAY)
        raise describe_timeout(cause, context.last_failure)

    async def send_with_token(self, context: Context, link: Link, send_attempt: Attempt[_Result]) -> _Result:
        """Make one attempt on link. If it needs a new token, raise a refusal, and log in at the next attempt."""
        token = await self._fetch_token(context, link) if self._login.name else ""
        try:
            return await send_attempt(link, link.cluster.build_metadata() + ([("token", token)] if token else []))
        except RequestError as error:
            # Without a token, the server has taken the user from the client's certificate since auth was enabled.
            lacks_token = not token and error.message == PERMISSION_DENIED_MESSAGE
            if not self._login.name or not (lacks_token or error.message in TOKEN_MESSAGES):
                raise
            if link.cluster.token == token:
                link.cluster.token = None
            if lacks_token and not await self._fetch_token(context, link):
                raise
            raise build_refusal(error.message) from None

    async def _fetch_token(self, context: Context, link: Link) -> str:
        cluster = link.cluster
        if cluster.token is None:
            if link in self._links_in_login:
                raise build_refusal("a login is in progress")
            self._links_in_login.add(link)
            try:
                cluster.token = await self._send_login(context, link)
            finally:
                self._links_in_login.discard(link)
        return cluster.token

    async def _send_login(self, context: Context, link: Link) -> str:
        try:
            with self.selector.search_while_late():
                method = "/etcdserverpb.Auth/Authenticate"
                response = await link.call_method(
                    context, method, self._login, pb.LoginResponse, link.cluster.build_metadata()
                )
            return response.token
        except RequestError as error:
            if error.message == "etcdserver: authentication is not enabled":
                return ""
            raise error if is_definite(error) else build_refusal(error.message) from None
