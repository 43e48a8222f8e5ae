"""One connection to one server."""

from __future__ import annotations

import contextlib
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future
from typing import TypeVar

import grpc
from google.protobuf.message import Message

from . import _etcd_pb2 as pb
from ._context import Context, limit_timeout
from ._outcome import AUTH_CODES, build_refusal, is_definite, is_other_cluster, is_transient
from ._resolver import Resolver
from .errors import RequestError

RANGE_METHOD = "/etcdserverpb.KV/Range"
# It exists in replicas and proxies of every release, and needs no user.
_QUORATE_PROBE_METHOD = "/quorate.v1.Proxy/Probe"

Response = TypeVar("Response", pb.HeaderResponse, pb.RangeResponse, pb.TxnResponse, pb.LeaseResponse, pb.LoginResponse, pb.WatchResponse)
Metadata = Sequence[tuple[str, str]]

_CHANNEL_OPTIONS = (
    # Otherwise the channels to one address share a connection.
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.max_receive_message_length", -1),
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 5_000),
    ("grpc.http2.ping_timeout_ms", 5_000),
    ("grpc.http2.max_pings_without_data", 0),
)
# grpcio's message for a call that it did not send.
_UNCONNECTED_PREFIX = "failed to connect to all addresses"
# grpcio's connectivity thread notices an unsubscription within 0.2 s, and raises if the channel closes before.
_UNSUBSCRIBE_SECONDS = 0.3


def _serialize_message(message: Message) -> bytes:
    return message.SerializeToString()


def _cancel_pending_operations(call: grpc.Future) -> None:
    """Complete the operations of a stream that has its final status.

    If a transparent retry after GOAWAY cannot connect, grpcio reports the status but can leave the read pending for ever.
    call.cancel() does nothing after the status, and closing the channel would cancel the writes that the server is finishing.
    """
    if call.code() is not grpc.StatusCode.OK:
        # The attribute is private, so a later grpcio may lack it.
        with contextlib.suppress(AttributeError):
            call._call.cancel(grpc.StatusCode.CANCELLED.value[0], "the stream has ended")


class Cluster:
    """What is valid in one cluster only."""

    def __init__(self, client_context: Context) -> None:
        self.context = Context(client_context)
        #: It is 0 until a response has carried it.
        self.id = 0
        #: It is None before a login, and empty while auth is disabled.
        self.token: str | None = None
        #: It is None until Link.detect_quorate has succeeded.
        self.is_quorate: bool | None = None

    def accept_id(self, cluster_id: int) -> bool:
        self.id = self.id or cluster_id
        return cluster_id in (0, self.id)

    def build_metadata(self) -> list[tuple[str, str]]:
        """Return what makes a server of another cluster refuse a call. grpcio can reconnect before a link notices that."""
        return [("quorate-cluster-id", f"{self.id:x}")] if self.id else []

    def describe_mismatch(self, address: str, cluster_id: int) -> str:
        return f"{address} belongs to cluster {cluster_id:x}, expected cluster {self.id:x}"


class Link:
    """A link is not used after its connection has ended, because the next server at the address may belong to another cluster."""

    def __init__(self, address: str, resolver: Resolver, credentials: grpc.ChannelCredentials | None, client_context: Context) -> None:
        self.address = address
        #: What the server reported in its first answer.
        self.cluster_id: int | None = None
        #: The selector replaces it when the link becomes the current one.
        self.cluster = Cluster(Context())
        #: It ends when the client leaves the link.
        self.use_context = Context(client_context)
        self.is_broken = False
        self.calls: set[grpc.Future] = set()
        #: A marker for each call that the client has already canceled once by leaving a link. On a narrow network, probes wait
        #: behind such a call's own response, so it would restart for ever. Only gRPC's pings, for which any data counts, end it.
        self.restarted_calls: set[object] = set()
        self._was_ready = False
        is_unix = address.startswith("unix:")
        target = address if is_unix else "dns:///" + resolver.choose_address(address)
        options = (*_CHANNEL_OPTIONS, ("grpc.default_authority", "localhost" if is_unix else address))
        self._channel = grpc.secure_channel(target, credentials, options) if credentials else grpc.insecure_channel(target, options)
        self._channel.subscribe(self._record_state)

    def _record_state(self, state: grpc.ChannelConnectivity) -> None:
        if state is grpc.ChannelConnectivity.READY:
            self._was_ready = True
        elif self._was_ready:
            self.is_broken = True

    def close(self) -> None:
        self.is_broken = True
        self.use_context.cancel(RequestError("UNAVAILABLE", "the connection was closed"))
        self._channel.unsubscribe(self._record_state)
        for call in self.calls.copy():
            call.cancel()
        time.sleep(_UNSUBSCRIBE_SECONDS)
        self._channel.close()

    def call_method(
        self, context: Context, method: str, request: Message, response_type: type[Response], metadata: Metadata, delays: Iterator[float]
    ) -> Response:
        """Make one unary call. Take a further element of delays each time that one has passed without the response."""
        with self.start_call(context, method, request, response_type, metadata) as wait_for_response:
            return wait_for_response(delays)

    @contextlib.contextmanager
    def start_call(
        self, context: Context, method: str, request: Message, response_type: type[Response], metadata: Metadata
    ) -> Iterator[Callable[[Iterator[float]], Response]]:
        """Start a call with one request and one response, which needs no thread. Yield the function that waits as call_method does."""

        def wait_for_response(call: grpc.Future, delays: Iterator[float]) -> Response:
            while True:
                try:
                    response: Response = call.result(next(delays))
                except grpc.FutureTimeoutError:
                    continue
                except (grpc.RpcError, grpc.FutureCancelledError):
                    raise self._convert_error(call) from None
                self._check_cluster_id(response.header)
                return response

        stub = self._channel.unary_unary
        with self._track_call(
            context, lambda: stub(method, _serialize_message, response_type.FromString).future(request, context.get_timeout(), metadata)
        ) as call:
            yield lambda delays: wait_for_response(call, delays)

    def start_lease_call(
        self, method: str, lease_id: int, metadata: Metadata, timeout: float, handle_response: Callable[[pb.LeaseResponse | None], None]
    ) -> None:
        """Start a unary call. handle_response gets None after an error, and must not block grpcio's thread."""

        def complete_call(call: grpc.Future) -> None:
            is_answered = call.code() is grpc.StatusCode.OK and self.cluster.accept_id(call.result().header.cluster_id)
            handle_response(call.result() if is_answered else None)

        try:
            stub = self._channel.unary_unary(method, _serialize_message, pb.LeaseResponse.FromString)
            stub.future(pb.LeaseRequest(lease_id=lease_id), limit_timeout(timeout), metadata).add_done_callback(complete_call)
        except ValueError:
            if not self.is_broken:
                raise
            handle_response(None)

    def open_stream(
        self, context: Context, method: str, requests: Iterator[Message], response_type: type[Response], metadata: Metadata
    ) -> Iterator[Response]:
        def start_call() -> grpc.Future:
            stub = self._channel.stream_stream(method, _serialize_message, response_type.FromString)
            return stub(requests, context.get_timeout(), metadata)

        with self._track_call(context, start_call) as call:
            call.add_done_callback(_cancel_pending_operations)
            for response in call:
                self._check_cluster_id(response.header)
                yield response

    def detect_quorate(self, context: Context, delays: Iterable[float] = ()) -> bool:
        """Tell Quorate from etcd, by one call for each cluster. Consume delays as call_method does."""
        if self.cluster.is_quorate is None:
            try:
                with self._track_call(context, lambda: self._channel.unary_unary(_QUORATE_PROBE_METHOD).future(b"")) as call:
                    for delay in delays:
                        with contextlib.suppress(grpc.FutureTimeoutError):
                            call.result(delay)
                            break
                    call.result()
                self.cluster.is_quorate = True
            except RequestError as error:
                if is_transient(error):
                    raise
                self.cluster.is_quorate = False
        return self.cluster.is_quorate

    def start_probe(self, timeout: float) -> Future[RequestError | None]:
        """Start a call that needs a read barrier and no token. Its result is None if the server answers.

        The first is AuthStatus, which gives the cluster ID but costs a proxy and etcd more than a read.
        """
        result: Future[RequestError | None] = Future()

        def complete_probe(call: grpc.Future) -> None:
            error = None if call.code() is grpc.StatusCode.OK else self._convert_error(call)
            if error and not is_definite(error):
                result.set_result(error)
                return
            if self.cluster_id is None or not error:
                self.cluster_id = 0 if error else call.result().header.cluster_id
            result.set_result(None)

        if self.is_broken:
            result.set_result(build_refusal("the connection has ended"))
            return result
        method, request = (
            ("/etcdserverpb.Auth/AuthStatus", pb.Empty()) if self.cluster_id is None else (RANGE_METHOD, pb.RangeRequest(key=b"\0"))
        )
        stub = self._channel.unary_unary(method, _serialize_message, pb.HeaderResponse.FromString)
        stub.future(request, timeout).add_done_callback(complete_probe)
        return result

    @contextlib.contextmanager
    def _track_call(self, context: Context, start_call: Callable[[], grpc.Future]) -> Iterator[grpc.Future]:
        try:
            call = start_call()
        except ValueError:
            if not self.is_broken:
                raise
            raise build_refusal("the connection was closed") from None
        self.calls.add(call)
        try:
            with Context(context) as call_context:
                call_context.add_callback(lambda _: call.cancel())
                yield call
        except (grpc.RpcError, grpc.FutureCancelledError):
            raise self._convert_error(call) from None
        finally:
            self.calls.discard(call)

    def _convert_error(self, call: grpc.Call) -> RequestError:
        code, message = call.code().name, call.details() or ""
        error = RequestError(AUTH_CODES.get(message, code) if code == "UNKNOWN" else code, message)
        if error.code == "UNAVAILABLE" and error.message.startswith(_UNCONNECTED_PREFIX):
            self.is_broken = True
            return build_refusal(error.message)
        if is_other_cluster(error):
            self.is_broken = True
        return error

    def _check_cluster_id(self, header: pb.Header) -> None:
        if not self.cluster.accept_id(header.cluster_id):
            self.is_broken = True
            raise RequestError("UNAVAILABLE", self.cluster.describe_mismatch(self.address, header.cluster_id))
