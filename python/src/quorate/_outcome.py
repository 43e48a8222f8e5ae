"""What an error proves about the execution of a request. docs/other-languages.md states the rules."""

from .errors import RequestError

_NOT_PROPOSED_TEXT = "there is no connection available"
_UNKNOWN_CODES = {"UNAVAILABLE", "CANCELLED", "DEADLINE_EXCEEDED", "UNKNOWN", "INTERNAL", "DATA_LOSS"}
# These errors of an executed request have other codes, in earlier releases of the server or in gRPC itself.
_UNKNOWN_PREFIXES = (
    "quorate: the request was applied",
    "quorate: the request was executed",
    "rpc: call was executed",
    "quorate: the revision of the response was compacted",
)
_SERVER_PREFIXES = ("etcdserver: ", "quorate", "rpc: ", "grpc: received message")

PERMISSION_DENIED_MESSAGE = "etcdserver: permission denied"
#: The codes of auth errors by message. etcd's grpc-proxy replaces them by UNKNOWN.
AUTH_CODES = {
    PERMISSION_DENIED_MESSAGE: "PERMISSION_DENIED",
    "etcdserver: invalid auth token": "UNAUTHENTICATED",
    "etcdserver: user name is empty": "INVALID_ARGUMENT",
    "etcdserver: revision of auth store is old": "INVALID_ARGUMENT",
}
#: The messages of refusals that a new token may cure.
TOKEN_MESSAGES = AUTH_CODES.keys() - {PERMISSION_DENIED_MESSAGE}


def build_refusal(reason: str) -> RequestError:
    """Return the transient error of an attempt that the client knows not to have been executed."""
    return RequestError("UNAVAILABLE", f"{_NOT_PROPOSED_TEXT}: {reason.removeprefix(_NOT_PROPOSED_TEXT + ': ')}")


def may_be_executed(error: RequestError) -> bool:
    if error.code == "UNAVAILABLE" and error.message.startswith(_NOT_PROPOSED_TEXT):
        return False
    # grpcio derives some codes from the reset of a stream, so a code proves something only with a server's message.
    return error.code in _UNKNOWN_CODES or error.message.startswith(_UNKNOWN_PREFIXES) or not error.message.startswith(_SERVER_PREFIXES)


def is_other_cluster(error: RequestError) -> bool:
    return error.code == "UNAVAILABLE" and error.message.startswith(f"{_NOT_PROPOSED_TEXT}: the endpoint belongs to cluster ")


def is_overload(error: RequestError) -> bool:
    return error.code == "RESOURCE_EXHAUSTED" and error.message.startswith("etcdserver: too many requests")


def is_watch_limit(error: RequestError) -> bool:
    """Return whether a watch was refused because too many exist. Unlike other overload, that can last for ever."""
    return is_overload(error) and " watches per " in error.message


def is_transient(error: RequestError) -> bool:
    """Return whether a further attempt may succeed. That does not make one safe. INTERNAL is the code of a stream that was cut."""
    return error.code in ("UNAVAILABLE", "CANCELLED", "DEADLINE_EXCEEDED", "INTERNAL") or is_overload(error)


def is_definite(error: RequestError) -> bool:
    """Return whether error is a rejection that a further attempt would get too."""
    return error.code not in _UNKNOWN_CODES and not is_overload(error)
