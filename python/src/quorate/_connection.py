"""Retries and logins."""

from __future__ import annotations

import copy
import os
import threading
from collections.abc import Callable, Sequence
from typing import TypeVar

from google.protobuf.message import Message

from . import _etcd_pb2 as pb
from ._context import Context, jitter
from ._failover import Selector
from ._link import RANGE_METHOD, Cluster, Link, Metadata, Response
from ._outcome import PERMISSION_DENIED_MESSAGE, TOKEN_MESSAGES, build_refusal, is_definite, is_transient, may_be_executed
from .errors import DeadlineExceededError, OutcomeUnknownError, QuorateError, RequestError

MIN_RETRY_DELAY = 0.01
MAX_RETRY_DELAY = 0.5
_PAGE_KEY_COUNT = 1000
# It bounds the pages of a range of known size, because etcd counts all remaining keys for each.
_MAX_PAGE_COUNT = 8

_Result = TypeVar("_Result")


class Connection:
    """Sends each request on the selector's current link."""

    def __init__(self, selector: Selector, login: pb.LoginRequest) -> None:
        self.selector = selector
        self._login = login
        self._login_mutex = threading.Lock()
        self._process_id = os.getpid()
        self._bound_cluster: Cluster | None = None

    def bind_cluster(self, cluster: Cluster) -> Connection:
        """Return a connection whose requests raise ClusterChangedError instead of going to another cluster."""
        bound = copy.copy(self)
        bound._bound_cluster = cluster
        return bound

    def is_inherited(self) -> bool:
        """Return whether this process is a fork, which lacks the client's threads."""
        return os.getpid() != self._process_id

    def raise_if_inherited(self) -> None:
        if self.is_inherited():
            raise QuorateError("the Client was created before a fork: use the start method spawn, and one Client for each process")

    def read_range(self, context: Context, request: pb.RangeRequest) -> pb.RangeResponse:
        return self.send_request(context, RANGE_METHOD, request, pb.RangeResponse)

    def read_pages(
        self, context: Context, key: bytes, range_end: bytes, revision: int = 0, expected_key_count: int = 0
    ) -> tuple[list[pb.KeyValue], int]:
        """Return the keys of a range at revision, or at the current one for 0, and the revision that was read."""
        key_values: list[pb.KeyValue] = []
        limit = max(_PAGE_KEY_COUNT, expected_key_count // _MAX_PAGE_COUNT + 1)
        request = pb.RangeRequest(key=key, range_end=range_end, limit=limit, revision=revision)
        while True:
            page = self.read_range(context, request)
            key_values += page.key_values
            request.revision = request.revision or page.header.revision
            if not page.has_more:
                return key_values, request.revision
            request.key = key_values[-1].key + b"\0"

    def send_transaction(
        self,
        context: Context,
        conditions: Sequence[pb.Compare],
        operations: Sequence[pb.Operation],
        else_reads: Sequence[pb.Operation] = (),
        is_idempotent: bool = False,
    ) -> pb.TxnResponse:
        is_repeatable = is_idempotent or all(operation.HasField("range") for operation in operations)
        request = pb.TxnRequest(conditions=conditions, operations=operations, else_operations=else_reads)
        return self.send_request(context, "/etcdserverpb.KV/Txn", request, pb.TxnResponse, is_repeatable)

    def send_request(
        self, context: Context, method: str, request: Message, response_type: type[Response], is_repeatable: bool = True
    ) -> Response:
        is_restarted, marker = False, object()

        def send_attempt(link: Link, metadata: Metadata) -> Response:
            nonlocal is_restarted
            if is_restarted:
                link.restarted_calls.add(marker)
            try:
                return link.call_method(context, method, request, response_type, metadata, self.selector.generate_delays())
            except RequestError as error:
                is_restarted = error.code == "CANCELLED"
                raise
            finally:
                link.restarted_calls.discard(marker)

        return self.retry_attempts(context, send_attempt, is_repeatable)

    def retry_attempts(self, context: Context, send_attempt: Callable[[Link, Metadata], _Result], is_repeatable: bool = True) -> _Result:
        """Try again after a transient error. Unless is_repeatable, stop after the first attempt that may have been executed."""
        self.raise_if_inherited()
        delay, last_failure = MIN_RETRY_DELAY, ""
        while not (cause := context.get_cause()):
            link = self.selector.current
            if self._bound_cluster:
                self._bound_cluster.context.raise_if_ended()
            try:
                return self._send_with_token(context, link, send_attempt)
            except RequestError as error:
                if error.code == "UNAVAILABLE":
                    self.selector.request_search()
                if not is_repeatable and may_be_executed(error):
                    raise OutcomeUnknownError(f"the write may or may not have been applied: {error}") from None
                if not is_transient(error):
                    raise
                last_failure = error.message
            with Context(context, link.use_context) as backoff:
                backoff.sleep_unless_ended(jitter.uniform(delay / 2, delay))
            delay = min(2 * delay, MAX_RETRY_DELAY)
        if last_failure and isinstance(cause, DeadlineExceededError):
            raise DeadlineExceededError(f"{cause} (last attempt: {last_failure})")
        raise cause

    def _send_with_token(self, context: Context, link: Link, send_attempt: Callable[[Link, Metadata], _Result]) -> _Result:
        if link.is_broken:
            raise build_refusal(self.selector.last_failure)
        token = self._fetch_token(context, link) if self._login.name else ""
        try:
            return send_attempt(link, link.cluster.build_metadata() + ([("token", token)] if token else []))
        except RequestError as error:
            # Without a token, the server has taken the user from the client's certificate since auth was enabled.
            lacks_token = not token and error.message == PERMISSION_DENIED_MESSAGE
            if not self._login.name or not (lacks_token or error.message in TOKEN_MESSAGES):
                raise
            if link.cluster.token == token:
                link.cluster.token = None
            if lacks_token and not self._fetch_token(context, link):
                raise
            raise build_refusal(error.message) from None

    def _fetch_token(self, context: Context, link: Link) -> str:
        if not self._login_mutex.acquire(timeout=MIN_RETRY_DELAY):
            raise build_refusal("a login is in progress")
        try:
            if (token := link.cluster.token) is None:
                token = link.cluster.token = self._send_login(context, link)
            return token
        finally:
            self._login_mutex.release()

    def _send_login(self, context: Context, link: Link) -> str:
        try:
            delays, metadata = self.selector.generate_delays(), link.cluster.build_metadata()
            return link.call_method(context, "/etcdserverpb.Auth/Authenticate", self._login, pb.LoginResponse, metadata, delays).token
        except RequestError as error:
            if error.message == "etcdserver: authentication is not enabled":
                return ""
            raise error if is_definite(error) else build_refusal(error.message) from None
