"""The attempts of a write that has a number. client/write_session.go has the same algorithm."""

from __future__ import annotations

import secrets
from typing import Generic

from google.protobuf.message import Message

from . import _etcd_pb2 as pb
from ._context import Context
from ._failover import RestartableCall, Selector
from ._link import Link, Metadata, Response
from ._outcome import APPLIED_PREFIX, TOKEN_MESSAGES, StatusError, build_refusal, is_transient, may_be_executed
from ._write_session import SESSION_ENDED_MESSAGE, WriteSession
from .errors import RequestError

_OPEN_METHOD = "/quorate.v1.WriteSessions/Open"


class NumberedWrite(Generic[Response]):
    """The state of one write across its attempts. The caller must call return_session after the last one."""

    def __init__(
        self, selector: Selector, context: Context, method: str, request: Message, response_type: type[Response]
    ) -> None:
        #: The error of a copy that may have been executed, or may still be.
        self.doubt: RequestError | None = None
        self._selector = selector
        self._context = context
        self._call = RestartableCall(selector, context, method, request, response_type)
        self._session: WriteSession | None = None

    def return_session(self) -> None:
        if self._session:
            self._session.pool.return_session(self._session)
            self._session = None

    async def send_attempt(self, link: Link, metadata: Metadata) -> Response:
        """Raise a refusal if a further attempt is safe, even if this one may have been executed."""
        if not self.doubt:
            await self._assign_number(link, metadata)
        elif not self._accepts_copies(link):
            raise self.doubt
        session = self._session
        if not session:
            return await self._call.send_attempt(link, metadata, self._accepts_copies)
        try:
            return await self._call.send_attempt(link, [*metadata, session.build_metadata()], self._accepts_copies)
        except RequestError as error:
            if isinstance(error, StatusError) and error.is_final:
                self.doubt = None
            elif error.message == SESSION_ENDED_MESSAGE:
                session.id = 0
                session.pool.discard_idle_sessions()
                if not self.doubt:
                    raise build_refusal(error.message) from None
            elif may_be_executed(error) and is_transient(error) and not error.message.startswith(APPLIED_PREFIX):
                self.doubt = error
                raise build_refusal(error.message) from None
            raise

    def _accepts_copies(self, link: Link) -> bool:
        is_same_cluster = self._session is not None and self._session.pool is link.cluster.write_sessions
        return is_same_cluster and _accepts_numbers(link)

    async def _assign_number(self, link: Link, metadata: Metadata) -> None:
        """Leave the write without a session if it has to be sent without a number."""
        self.return_session()
        self._session = link.cluster.write_sessions.take_session() if _accepts_numbers(link) else None
        if not self._session:
            return
        if not self._session.id:
            await self._open_session(self._session, link, metadata)
        self._session.sequence += 1
        if not self._session.id:
            self._session.pool.defer_opening()
            self.return_session()

    async def _open_session(self, session: WriteSession, link: Link, metadata: Metadata) -> None:
        session.secret = secrets.randbits(64)
        request = pb.OpenWriteSessionRequest(secret=session.secret)
        try:
            with Context(self._context, link.use_context) as context, self._selector.search_while_late():
                response = await link.call_method(context, _OPEN_METHOD, request, pb.OpenWriteSessionResponse, metadata)
            session.id = response.session_id
        except RequestError as error:
            if may_be_executed(error):
                raise build_refusal(error.message) from None
            if is_transient(error) or error.message in TOKEN_MESSAGES:
                raise


def _accepts_numbers(link: Link) -> bool:
    return link.identity is not None and link.identity.accepts_write_numbers
