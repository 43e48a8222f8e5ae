"""The exceptions of this package. Invalid arguments raise ValueError or TypeError."""


class QuorateError(Exception):
    """The base class of all exceptions below."""


class RequestError(QuorateError):
    """A request failed with a gRPC status. A write that raises it was not applied."""

    def __init__(self, code: str, message: str, reason: str = "") -> None:
        super().__init__(code, message, reason)
        #: The name of the status code, such as PERMISSION_DENIED.
        self.code = code
        self.message = message
        #: The name of a Failure.Reason of coordination.proto, such as REASON_LOCK_IN_USE, or empty.
        self.reason = reason

    def __str__(self) -> str:
        return self.message


class DeadlineExceededError(QuorateError, TimeoutError):
    """The timeout has passed. A write that raises it was not applied."""


class OutcomeUnknownError(QuorateError):
    """A write got no definite answer. It may have been applied, or may still be, at most once."""


class UnsupportedServerError(QuorateError):
    """No endpoint is a replica or a proxy of Quorate 0.5 or later."""


class LockHeldError(QuorateError):
    """The lock has another holder."""


class CompactedError(QuorateError):
    """A watch cannot continue, because changes have left the history."""


class SuspendedError(QuorateError):
    """No renewal was confirmed in time, so the work must pause. wait_until_resumed tells whether it can continue."""


class SessionEndedError(QuorateError):
    """The base class of the reasons for which a session or a lock ends."""


class LockLostError(SessionEndedError):
    """The lock was broken, or its key was deleted or has left its lease. A transaction that raises it wrote nothing."""


class LeaseUnconfirmedError(SessionEndedError):
    """The cluster has not confirmed the session in time: by a renewal, or at the end of a `with` block."""


class LeaseEndedError(SessionEndedError):
    """The lease expired or was revoked."""


class ClusterChangedError(SessionEndedError):
    """A restored cluster has replaced the one that issued a lease, a token or a revision."""


class HistoryRolledBackError(SessionEndedError):
    """The cluster lacks a revision that this client has seen. Every call raises it until the cluster is restored."""


class ClosedError(SessionEndedError):
    """The owner closed the client or the session, or released the lock."""
