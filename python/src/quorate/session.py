"""A lease that a background thread renews."""

from __future__ import annotations

import math
from collections.abc import Callable
from typing import TypeVar

from . import _etcd_pb2 as pb
from ._context import Context, read_clock, start_thread
from ._registry import Registry
from ._renewer import LEASE_SERVICE
from .errors import ClosedError, LeaseEndedError, LeaseUnconfirmedError, QuorateError, SessionEndedError

_Self = TypeVar("_Self", bound="Session")


class Session:
    """A lease that is renewed until close. It ends 30% of the TTL before the lease can expire, and never becomes valid again.

    The lease is not revoked during those 30%, except by close.
    """

    def __init__(self, registry: Registry, context: Context) -> None:
        """Use Client.open_session."""
        self._grant = registry.grant_lease(context)
        self._lease, self._context, self._connection = self._grant.lease, self._grant.lease.context, self._grant.connection
        self._request_timeout = registry.request_timeout
        #: Keys that are written with it end with the session.
        self.lease_id: int = self._lease.id

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        """Close the session. Unless a read confirms that it has lasted, raise the cause, because the block's work was not protected."""
        try:
            if not error_type and not self._connection.is_inherited():
                self.raise_if_ended()
                with Context(self._context, timeout=self._request_timeout) as context:
                    self._confirm_ownership(context)
        except ClosedError:
            pass
        except SessionEndedError:
            # Another thread may have closed the session during the read.
            if not isinstance(self._context.get_cause(), ClosedError):
                raise
        except QuorateError as error:
            raise LeaseUnconfirmedError(f"no read confirmed that the session has lasted until the end of the block: {error}") from None
        finally:
            self.close()

    def close(self) -> None:
        """End the session and revoke its lease, so call it only when the work has stopped.

        If the cluster is unreachable, return within 5 s: the lease then expires by itself.
        """
        if not self._connection.is_inherited():
            self._grant.release_lease(ClosedError("closed by its owner"))
            self._grant.wait_for_revocation(read_clock())

    def is_valid(self) -> bool:
        """Return whether the work that depends on the session may continue. It reads the clock, so it is right after a pause too."""
        self._connection.raise_if_inherited()
        return self._lease.check_deadline()

    def raise_if_ended(self) -> None:
        """Raise the SessionEndedError that says why is_valid is False."""
        if not self.is_valid():
            self._context.raise_if_ended()

    def wait_until_ended(self, timeout: float | None = None) -> bool:
        """Wait for at most timeout seconds, and return whether the session has ended."""
        self._connection.raise_if_inherited()
        self._context.sleep_unless_ended(math.inf if timeout is None else timeout)
        return not self.is_valid()

    def add_end_callback(self, callback: Callable[[QuorateError], object]) -> None:
        """Call callback with the cause, in a new thread, when the session ends. After close, the cause is a ClosedError."""
        self._connection.raise_if_inherited()
        self._context.add_callback(lambda cause: start_thread(lambda: callback(cause)))

    def get_remaining_ttl(self) -> float:
        """Return the seconds until the lease can expire, counted from when its last acknowledged renewal was sent."""
        self._connection.raise_if_inherited()
        return self._lease.get_time_until(1)

    def _confirm_ownership(self, context: Context) -> None:
        """Raise a SessionEndedError if the cluster has ended the session."""
        request = pb.LeaseRequest(lease_id=self.lease_id)
        if self._connection.send_request(context, LEASE_SERVICE + "LeaseTimeToLive", request, pb.LeaseResponse).ttl < 0:
            self._context.cancel(LeaseEndedError("the lease expired or was revoked"))
            self._context.raise_if_ended()
