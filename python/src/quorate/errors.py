"""The exceptions of this package. Invalid arguments raise ValueError or TypeError."""


class QuorateError(Exception):
    """The base class of all exceptions below."""


class RequestError(QuorateError):
    """A request failed with a gRPC status. A write that raises it was not applied."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        #: The name of the status code, such as PERMISSION_DENIED.
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return self.message


class DeadlineExceededError(QuorateError, TimeoutError):
    """The timeout has passed. A write that raises it was not applied."""


class OutcomeUnknownError(QuorateError):
    """A write got no definite answer. It may have been applied, or may still be, at most once."""


class LockHeldError(QuorateError):
    """The lock has another holder."""


class CompactedError(QuorateError):
    """A watch cannot continue, because changes have left the history."""


class SessionEndedError(QuorateError):
    """The base class of the reasons for which a session or a lock ends."""


class LockLostError(SessionEndedError):
    """The lock's key was deleted or has left its lease, or try-locks are no longer excluded. A transaction that raises it wrote nothing."""


class LeaseUnconfirmedError(SessionEndedError):
    """No renewal was acknowledged in time, so the lease may expire soon. Or the end of a `with` block could not confirm its session."""


class LeaseEndedError(SessionEndedError):
    """The lease expired or was revoked."""


class ClusterChangedError(SessionEndedError):
    """Another cluster, such as a restored one, has replaced the one that issued a lease, a token or a revision."""


class ClosedError(SessionEndedError):
    """The owner closed the client or the session, or released the lock."""
