"""What an error proves about the execution of a request. docs/other-languages.md states the rules."""

import re

from . import _coordination_pb2 as coordination
from . import _etcd_pb2 as pb
from .errors import RequestError

_NOT_PROPOSED_TEXT = "there is no connection available"
_UNKNOWN_CODES = {"UNAVAILABLE", "CANCELLED", "DEADLINE_EXCEEDED", "UNKNOWN", "INTERNAL", "DATA_LOSS"}
APPLIED_PREFIX = "quorate: the request was applied"
# These errors of an executed request have other codes.
_UNKNOWN_PREFIXES = (
    APPLIED_PREFIX,
    "quorate: the request was executed",
    "rpc: call was executed",
    "quorate: the revision of the response was compacted",
)
_SERVER_PREFIXES = ("etcdserver: ", "quorate", "rpc: ", "grpc: received message")

PERMISSION_DENIED_MESSAGE = "etcdserver: permission denied"
_WORKER_REJECTION_PREFIXES = (
    PERMISSION_DENIED_MESSAGE,
    "etcdserver: authentication failed",
    "etcdserver: user name is empty",
    "etcdserver: mvcc: database space exceeded",
    "quorate: the quota of the prefix",
)
_QUOTA_USE_PATTERN = re.compile(r" is exceeded: (\d+) of (\d+) bytes are used, and the request adds (\d+)$")
#: The messages of refusals that a new token may cure.
TOKEN_MESSAGES = {
    "etcdserver: invalid auth token",
    "etcdserver: user name is empty",
    "etcdserver: revision of auth store is old",
}


class StatusError(RequestError):
    """A status with details."""

    #: It is set for the error of a numbered write that is the outcome of all its copies.
    is_final = False


class FailureError(StatusError):
    """A status with a Failure in its details. Its call has changed nothing."""

    failure: coordination.Failure


def decode_error(code: str, message: str, encoded_status: bytes) -> RequestError:
    details = {
        detail.type_url.rpartition("/")[2]: detail.value for detail in pb.Status.FromString(encoded_status).details
    }
    if not details:
        return RequestError(code, message)
    error = StatusError(code, message)
    if (encoded_failure := details.get(coordination.Failure.DESCRIPTOR.full_name)) is not None:
        failure = coordination.Failure.FromString(encoded_failure)
        is_known = failure.reason in coordination.Failure.Reason.values()
        error = FailureError(code, message, coordination.Failure.Reason.Name(failure.reason) if is_known else "")
        error.failure = failure
    error.is_final = "quorate.v1.FinalOutcome" in details
    return error


def get_failure(error: BaseException) -> coordination.Failure:
    """Return the details of error. Without any, the reason is REASON_UNSPECIFIED."""
    return error.failure if isinstance(error, FailureError) else coordination.Failure()


def build_refusal(reason: str) -> RequestError:
    """Return the transient error of an attempt that the client knows not to have been executed."""
    return RequestError("UNAVAILABLE", f"{_NOT_PROPOSED_TEXT}: {reason.removeprefix(_NOT_PROPOSED_TEXT + ': ')}")


def may_be_executed(error: RequestError) -> bool:
    if isinstance(error, FailureError):
        return False
    if error.code == "UNAVAILABLE" and error.message.startswith(_NOT_PROPOSED_TEXT):
        return False
    if error.code in _UNKNOWN_CODES or error.message.startswith(_UNKNOWN_PREFIXES):
        return True
    # grpcio derives some codes from the reset of a stream, so a code proves something only with a server's message.
    return not error.message.startswith(_SERVER_PREFIXES)


def is_other_cluster(error: RequestError) -> bool:
    prefix = f"{_NOT_PROPOSED_TEXT}: the endpoint belongs to cluster "
    return error.code == "UNAVAILABLE" and error.message.startswith(prefix)


def is_overload(error: RequestError) -> bool:
    return error.code == "RESOURCE_EXHAUSTED" and error.message.startswith("etcdserver: too many requests")


def is_watch_limit(error: RequestError) -> bool:
    """Return whether a watch was refused because too many exist. Unlike other overload, that can last for ever."""
    return is_overload(error) and " watches per " in error.message


def is_transient(error: RequestError) -> bool:
    """Return whether a further attempt may succeed, even if it is unsafe. A truncated stream gives INTERNAL."""
    return error.code in ("UNAVAILABLE", "CANCELLED", "DEADLINE_EXCEEDED", "INTERNAL") or is_overload(error)


def is_definite(error: RequestError) -> bool:
    """Return whether error is a rejection that a further attempt would get too."""
    return error.code not in _UNKNOWN_CODES and not is_overload(error)


def is_compaction(error: RequestError) -> bool:
    return error.code == "OUT_OF_RANGE" and error.message.endswith("required revision has been compacted")


def is_worker_rejection(error: RequestError) -> bool:
    """Return whether a worker would get error for further jobs too, until an operator acts."""
    if match := _QUOTA_USE_PATTERN.search(error.message):
        used_bytes, limit_bytes, added_bytes = map(int, match.groups())
        if used_bytes < limit_bytes and (added_bytes > limit_bytes or 2 * used_bytes < limit_bytes):
            # The quota has room for smaller results.
            return False
    return error.message.startswith(_WORKER_REJECTION_PREFIXES)
