"""Numbers a write, so that it is executed once although it is sent to several replicas.

client/write_session.go has the same algorithm, and explains the constants.
"""

from __future__ import annotations

import dataclasses

from ._context import read_clock

WRITE_NUMBER_METADATA_KEY = "quorate-write-number"
SESSION_ENDED_MESSAGE = "quorate: the write's session has ended"

_MAX_SESSION_COUNT = 1024
_MAX_IDLE_TIME = 9 * 60.0
_OPEN_RETRY_DELAY = 60.0


@dataclasses.dataclass
class WriteSession:
    """Numbers one write at a time."""

    pool: WriteSessionPool
    #: It is 0 until the session is open, and after it has ended.
    id: int = 0
    secret: int = 0
    #: The sequence of the latest write.
    sequence: int = 0
    last_use_time: float = 0.0

    def build_metadata(self) -> tuple[str, str]:
        return WRITE_NUMBER_METADATA_KEY, f"{self.id:016x}{self.secret:016x}{self.sequence:016x}"


class WriteSessionPool:
    """A client's sessions in one cluster."""

    def __init__(self) -> None:
        # It is ordered by last_use_time.
        self._idle: list[WriteSession] = []
        self._used_count = 0
        self._next_open_time = 0.0

    def take_session(self) -> WriteSession | None:
        """Return None, or a session that the caller must return. Its id is 0 if the caller must open it."""
        if self._idle and read_clock() - self._idle[-1].last_use_time >= _MAX_IDLE_TIME:
            self._idle.clear()
        if not self._idle and (self._used_count == _MAX_SESSION_COUNT or read_clock() < self._next_open_time):
            return None
        self._used_count += 1
        return self._idle.pop() if self._idle else WriteSession(self)

    def return_session(self, session: WriteSession) -> None:
        self._used_count -= 1
        if session.id:
            session.last_use_time = read_clock()
            self._idle.append(session)

    def discard_idle_sessions(self) -> None:
        """Call it when a session has ended. The idle ones have probably ended too, and each would cost a retry."""
        self._idle.clear()

    def defer_opening(self) -> None:
        self._next_open_time = read_clock() + _OPEN_RETRY_DELAY
