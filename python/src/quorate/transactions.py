"""Keys, and the parts of a transaction.

A key is a str, whose surrogate escapes stand for bytes that are not UTF-8.
A value is bytes, and a str is stored as UTF-8.
"""

from __future__ import annotations

import dataclasses

from . import _etcd_pb2 as pb


@dataclasses.dataclass(frozen=True)
class KeyValue:
    """A stored key. lease_id is 0 without a lease."""

    key: str
    value: bytes
    create_revision: int
    mod_revision: int
    version: int
    lease_id: int


@dataclasses.dataclass(frozen=True)
class Get:
    """Read a key into TransactionResult.keys."""

    key: str


@dataclasses.dataclass(frozen=True)
class Put:
    """Write a key. With a lease_id, the key is deleted when that lease ends."""

    key: str
    value: bytes | str
    lease_id: int = 0


@dataclasses.dataclass(frozen=True)
class Delete:
    """Delete a key, or every key that starts with it."""

    key: str
    is_prefix: bool = False


@dataclasses.dataclass(frozen=True)
class HasRevision:
    """The key was last modified at mod_revision. That of an absent key is 0."""

    key: str
    mod_revision: int


@dataclasses.dataclass(frozen=True)
class HasValue:
    """The key exists and has the value."""

    key: str
    value: bytes | str


@dataclasses.dataclass(frozen=True)
class TransactionResult:
    #: It is False if a condition was false. No operation was applied then.
    succeeded: bool
    revision: int
    #: The results of the Get operations. An absent key has no entry.
    keys: dict[str, KeyValue]


Operation = Get | Put | Delete
Condition = HasRevision | HasValue


def encode_value(value: bytes | str) -> bytes:
    if not isinstance(value, bytes | str):
        raise TypeError(f"value has the type {type(value).__name__}, expected bytes or str")
    return value.encode("utf-8", "surrogateescape") if isinstance(value, str) else value


def encode_key(key: str) -> bytes:
    if not isinstance(key, str):
        raise TypeError(f"the key or name has the type {type(key).__name__}, expected str")
    if not key:
        raise ValueError("the key or name is empty")
    return encode_value(key)


def decode_key(key: bytes) -> str:
    return key.decode("utf-8", "surrogateescape")


def encode_prefix(prefix: str) -> tuple[bytes, bytes]:
    """Return the start and the end of the range of the keys that start with prefix."""
    start = b"" if prefix == "" else encode_key(prefix)
    stem = start.rstrip(b"\xff")
    return start or b"\0", stem[:-1] + bytes([stem[-1] + 1]) if stem else b"\0"


def encode_operation(operation: Operation) -> pb.Operation:
    match operation:
        case Get(key):
            return pb.Operation(range=pb.RangeRequest(key=encode_key(key)))
        case Put(key, value, lease_id):
            return pb.Operation(put=pb.PutRequest(key=encode_key(key), value=encode_value(value), lease_id=lease_id))
        case Delete(key, is_prefix):
            return pb.Operation(
                delete=pb.DeleteRequest(key=encode_key(key), range_end=encode_prefix(key)[1] if is_prefix else b"")
            )
    raise TypeError(f"operation has the type {type(operation).__name__}, expected Get, Put or Delete")


def encode_condition(condition: Condition) -> pb.Compare:
    match condition:
        case HasRevision(key, mod_revision):
            return pb.Compare(target=pb.Compare.MOD_REVISION, key=encode_key(key), mod_revision=mod_revision)
        case HasValue(key, value):
            return pb.Compare(target=pb.Compare.VALUE, key=encode_key(key), value=encode_value(value))
    raise TypeError(f"condition has the type {type(condition).__name__}, expected HasRevision or HasValue")


def decode_key_value(stored: pb.KeyValue) -> KeyValue:
    return KeyValue(
        decode_key(stored.key),
        stored.value,
        stored.create_revision,
        stored.mod_revision,
        stored.version,
        stored.lease_id,
    )


def decode_result(response: pb.TxnResponse) -> TransactionResult:
    keys = {
        decode_key(stored.key): decode_key_value(stored)
        for result in response.results
        for stored in result.range.key_values
    }
    return TransactionResult(response.succeeded, response.header.revision, keys)
