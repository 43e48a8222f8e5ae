"""One connection to one server."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from typing import Protocol, TypeVar

import grpc
import grpc.aio
from google.protobuf.message import Message

from . import _coordination_pb2 as coordination
from . import _etcd_pb2 as pb
from ._cluster import Cluster
from ._context import Context, Flag
from ._outcome import build_refusal, decode_error, get_failure, is_definite, is_other_cluster
from ._resolver import Resolver
from ._write_session import WRITE_NUMBER_METADATA_KEY
from .errors import HistoryRolledBackError, QuorateError, RequestError

COORDINATION_SERVICE = "/quorate.v1.Coordination/"
LEASE_SERVICE = "/etcdserverpb.Lease/"
RANGE_METHOD = "/etcdserverpb.KV/Range"
_PROBE_METHOD = "/quorate.v1.Proxy/Probe"
_MEMBERS_METHOD = "/quorate.v1.Proxy/WatchMembers"
_WATCH_METHOD = "/etcdserverpb.Watch/Watch"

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


class _HasHeader(Protocol):
    @property
    def header(self) -> pb.Header | coordination.ResponseHeader: ...

    def MergeFromString(self, serialized: bytes, /) -> int: ...  # noqa: N802


Response = TypeVar("Response", bound=_HasHeader)
Metadata = Sequence[tuple[str, str]]


class Link:
    """A link is not used after its connection has ended: the next server at the address may have another history."""

    def __init__(
        self,
        address: str,
        resolver: Resolver,
        credentials: grpc.ChannelCredentials | None,
        cluster: Cluster,
        parent: Context,
    ) -> None:
        self.address = address
        #: The cluster whose responses the link accepts. The selector replaces it if it follows a restored cluster.
        self.cluster = cluster
        #: The server's answer to verify_server.
        self.identity: pb.ProbeResponse | None = None
        #: It ends when the client leaves the link.
        self.use_context = Context(parent)
        self.is_broken = False
        self.call_count = 0
        #: A marker for each call that the client has already canceled once by leaving a link. On a narrow network,
        #: probes wait behind such a call's own response, so it would restart for ever. Only gRPC's pings end it.
        self.restarted_calls: set[object] = set()
        self._open_context = Context(parent)
        is_unix = address.startswith("unix:")
        target = address if is_unix else "dns:///" + resolver.choose_address(address)
        options = (*_CHANNEL_OPTIONS, ("grpc.default_authority", "localhost" if is_unix else address))
        if credentials:
            self._channel = grpc.aio.secure_channel(target, credentials, options)
        else:
            self._channel = grpc.aio.insecure_channel(target, options)
        self._stubs: dict[str, grpc.aio.UnaryUnaryMultiCallable] = {}
        parent.start_task(self._close_channel_at_end())

    def close(self) -> None:
        """Cancel all calls, and close the connection."""
        cause = RequestError("UNAVAILABLE", "the connection was closed")
        self.is_broken = True
        self.use_context.cancel(cause)
        self._open_context.cancel(cause)

    async def _close_channel_at_end(self) -> None:
        await self._open_context.sleep_unless_ended()
        await self._channel.close()

    async def _detect_disconnection(self) -> None:
        if not self._open_context.has_ended():
            await self._channel.wait_for_state_change(grpc.ChannelConnectivity.READY)
        self.is_broken = True

    async def verify_server(self, context: Context) -> pb.ProbeResponse:
        """Present the cluster's highest revision, and return the server's identity."""
        cluster = self.cluster
        request = cluster.build_probe()
        metadata = [(WRITE_NUMBER_METADATA_KEY, "probe")]
        try:
            identity = await self._call_unchecked(context, _PROBE_METHOD, request, pb.ProbeResponse, metadata)
        except RequestError as error:
            if get_failure(error).reason == coordination.Failure.REASON_HISTORY_ROLLED_BACK:
                cluster.context.cancel(HistoryRolledBackError(error.message))
            raise
        if self.identity is None:
            self.identity = identity
            self._open_context.start_task(self._detect_disconnection())
        return identity

    async def probe_server(self, timeout: float) -> RequestError | None:
        """Make a call that needs a read barrier and no token. Return None if a supported server answers."""
        if self.is_broken:
            return build_refusal("the connection has ended")
        with Context(self._open_context, timeout=timeout) as context:
            try:
                if self.identity is None:
                    await self._call_for_any_answer(context, COORDINATION_SERVICE + "ListContenders", pb.Empty())
                    await self.verify_server(context)
                else:
                    await self._call_for_any_answer(context, RANGE_METHOD, pb.RangeRequest(key=b"\0"))
            except RequestError as error:
                return error
        return None

    async def _call_for_any_answer(self, context: Context, method: str, request: Message) -> None:
        try:
            await self._call_unchecked(context, method, request, pb.HeaderResponse, ())
        except RequestError as error:
            if not is_definite(error) or error.code == "UNIMPLEMENTED":
                raise

    async def call_method(
        self, context: Context, method: str, request: Message, response_type: type[Response], metadata: Metadata
    ) -> Response:
        response = await self._call_unchecked(context, method, request, response_type, metadata)
        self._check_cluster(response.header.cluster_id, response.header.revision)
        return response

    async def _call_unchecked(
        self, context: Context, method: str, request: Message, response_type: type[Response], metadata: Metadata
    ) -> Response:
        self._raise_if_closed()
        if method not in self._stubs:
            self._stubs[method] = self._channel.unary_unary(method)
        call = self._stubs[method](request.SerializeToString(), timeout=context.get_timeout(), metadata=tuple(metadata))
        with self._track_call(context, call):
            response = response_type()
            response.MergeFromString(await call)
            return response

    async def run_watch_stream(
        self,
        context: Context,
        generate_requests: Callable[[Context], AsyncIterator[pb.WatchRequest]],
        handle_response: Callable[[pb.WatchResponse], None],
        metadata: Metadata,
    ) -> None:
        """Run until context ends, or until the stream or handle_response fails, and raise the error.

        generate_requests gets a context that ends with the stream, and must return then.
        """
        self._raise_if_closed()
        # As from etcd's Go client, the version tells a proxy that is being replaced that the watches will resume.
        metadata = (*metadata, ("client-api-version", "3.7"), ("hasleader", "true"))
        call = self._channel.stream_stream(_WATCH_METHOD)(timeout=context.get_timeout(), metadata=metadata)
        handler_errors: list[QuorateError] = []
        has_status = Flag()

        async def send_requests(stream_context: Context) -> None:
            async for request in generate_requests(stream_context):
                await _finish_operation(call.write(request.SerializeToString()))

        async def receive_responses(stream_context: Context) -> None:
            while isinstance(encoded := await _finish_operation(call.read()), bytes) and not stream_context.has_ended():
                try:
                    response = pb.WatchResponse.FromString(encoded)
                    # The header of a watch can repeat its start revision, which need not exist.
                    revision = response.events[-1].key_value.mod_revision if response.events else 0
                    self._check_cluster(response.header.cluster_id, revision)
                    handle_response(response)
                except QuorateError as error:
                    handler_errors.append(error)
                    stream_context.cancel(error)

        with Context(context, self._open_context) as stream_context, self._track_call(stream_context, call):
            # If a transparent retry after GOAWAY cannot connect, grpcio reports the status but can leave a read
            # pending until the channel closes. So the status ends the stream, and not the result of a read.
            call.add_done_callback(lambda _: has_status.set())
            context.start_task(send_requests(stream_context))
            context.start_task(receive_responses(stream_context))
            await stream_context.wait_for_flag(has_status)
            if handler_errors:
                raise handler_errors[0]
            if stream_context.has_ended():
                raise RequestError("CANCELLED", "the client has canceled the watch stream")
            code = await call.code()
            # grpcio replaces the status by INTERNAL if a write fails first.
            if code in (grpc.StatusCode.OK, grpc.StatusCode.INTERNAL):
                raise RequestError("UNAVAILABLE", f"the watch stream has ended with {code.name}")
            raise self._convert_status(code, await call.details(), await call.trailing_metadata())

    async def receive_members(self, handle_response: Callable[[pb.MemberListResponse], bool]) -> bool:
        """Run until the client leaves the link or handle_response returns False. Return whether to try again.

        The stream does not count as a call.
        """
        if self.use_context.has_ended():
            return False
        call = self._channel.unary_stream(_MEMBERS_METHOD)(b"")

        def cancel_call(_: QuorateError) -> None:
            call.cancel()

        self.use_context.add_callback(cancel_call)
        try:
            while isinstance(encoded := await _finish_operation(call.read()), bytes):
                if not handle_response(pb.MemberListResponse.FromString(encoded)):
                    return False
            return not call.done() or await call.code() != grpc.StatusCode.UNIMPLEMENTED
        finally:
            self.use_context.remove_callback(cancel_call)
            call.cancel()

    def _raise_if_closed(self) -> None:
        if self._open_context.has_ended():
            raise build_refusal("the connection was closed")

    @contextlib.contextmanager
    def _track_call(self, context: Context, call: grpc.aio.Call) -> Iterator[None]:
        """Cancel call with context or the link, and raise its failure as a RequestError."""

        def cancel_call(_: QuorateError) -> None:
            call.cancel()

        self.call_count += 1
        context.add_callback(cancel_call)
        self._open_context.add_callback(cancel_call)
        try:
            yield
        except grpc.aio.AioRpcError as error:
            raise self._convert_status(error.code(), error.details(), error.trailing_metadata()) from None
        except asyncio.CancelledError:
            raise RequestError("CANCELLED", "the client has canceled the call") from None
        finally:
            self.call_count -= 1
            context.remove_callback(cancel_call)
            self._open_context.remove_callback(cancel_call)
            call.cancel()

    def _convert_status(
        self, code: grpc.StatusCode, message: str | None, trailers: grpc.aio.Metadata | None
    ) -> RequestError:
        encoded_status = next((value for key, value in trailers or () if key == "grpc-status-details-bin"), b"")
        error = decode_error(code.name, message or "", encoded_status)
        if error.code == "UNAVAILABLE" and error.message.startswith(_UNCONNECTED_PREFIX):
            self.is_broken = True
            return build_refusal(error.message)
        if error.code == "UNIMPLEMENTED":
            self.is_broken = True
            advice = "for etcd, its grpc-proxy or Quorate 0.4, use the package of Quorate 0.4"
            return RequestError(error.code, f"quorate: {self.address} is not Quorate 0.5 or later; {advice}")
        if is_other_cluster(error):
            self.is_broken = True
        return error

    def _check_cluster(self, cluster_id: int, revision: int) -> None:
        if not self.cluster.accept_header(cluster_id, revision):
            self.is_broken = True
            raise RequestError("UNAVAILABLE", self.cluster.describe_mismatch(self.address, cluster_id))


async def _finish_operation(operation: Awaitable[object]) -> object:
    """Return the result of a read or a write, or None if its stream has ended. The stream's status has the cause."""
    with contextlib.suppress(grpc.RpcError, grpc.aio.BaseError, asyncio.CancelledError, asyncio.InvalidStateError):
        return await operation
    return None
