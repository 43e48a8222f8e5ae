from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

CONTENDER_FORM_CLIENT_KEY: ContenderForm
CONTENDER_FORM_COORDINATION: ContenderForm
CONTENDER_FORM_SERVICE_CALL: ContenderForm
CONTENDER_FORM_TRY_LOCK: ContenderForm
CONTENDER_FORM_UNSPECIFIED: ContenderForm
CONTENDER_STATE_BROKEN: ContenderState
CONTENDER_STATE_GRANTED: ContenderState
CONTENDER_STATE_UNSPECIFIED: ContenderState
CONTENDER_STATE_WAITING: ContenderState
DESCRIPTOR: _descriptor.FileDescriptor

class AcquireRequest(_message.Message):
    __slots__ = ["checks_loss_revision", "epoch", "lease", "name", "only_if_free", "value"]
    CHECKS_LOSS_REVISION_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    ONLY_IF_FREE_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    checks_loss_revision: bool
    epoch: int
    lease: int
    name: bytes
    only_if_free: bool
    value: bytes
    def __init__(self, name: _Optional[bytes] = ..., lease: _Optional[int] = ..., epoch: _Optional[int] = ..., value: _Optional[bytes] = ..., only_if_free: bool = ..., checks_loss_revision: bool = ...) -> None: ...

class AcquireResponse(_message.Message):
    __slots__ = ["contender", "header"]
    CONTENDER_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    contender: Contender
    header: ResponseHeader
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ..., contender: _Optional[_Union[Contender, _Mapping]] = ...) -> None: ...

class BreakRequest(_message.Message):
    __slots__ = ["force", "immediately", "name", "token"]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    IMMEDIATELY_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    force: bool
    immediately: bool
    name: bytes
    token: int
    def __init__(self, name: _Optional[bytes] = ..., token: _Optional[int] = ..., immediately: bool = ..., force: bool = ...) -> None: ...

class BreakResponse(_message.Message):
    __slots__ = ["header", "holder", "notice_milliseconds"]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    NOTICE_MILLISECONDS_FIELD_NUMBER: _ClassVar[int]
    header: ResponseHeader
    holder: Contender
    notice_milliseconds: int
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ..., holder: _Optional[_Union[Contender, _Mapping]] = ..., notice_milliseconds: _Optional[int] = ...) -> None: ...

class Contender(_message.Message):
    __slots__ = ["form", "key", "lease", "mod_revision", "name", "state", "token", "value"]
    FORM_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    MOD_REVISION_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    form: ContenderForm
    key: bytes
    lease: int
    mod_revision: int
    name: bytes
    state: ContenderState
    token: int
    value: bytes
    def __init__(self, name: _Optional[bytes] = ..., key: _Optional[bytes] = ..., lease: _Optional[int] = ..., token: _Optional[int] = ..., mod_revision: _Optional[int] = ..., value: _Optional[bytes] = ..., state: _Optional[_Union[ContenderState, str]] = ..., form: _Optional[_Union[ContenderForm, str]] = ...) -> None: ...

class Failure(_message.Message):
    __slots__ = ["epoch", "reason", "retry_delay_milliseconds"]
    class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    REASON_CONTENDER_LOST: Failure.Reason
    REASON_FIELD_NUMBER: _ClassVar[int]
    REASON_HISTORY_ROLLED_BACK: Failure.Reason
    REASON_HOLDER_HAS_NO_LEASE: Failure.Reason
    REASON_KEY_EXISTS: Failure.Reason
    REASON_LEASE_ENDED: Failure.Reason
    REASON_LEASE_HAS_OTHER_KEYS: Failure.Reason
    REASON_LOCK_IN_USE: Failure.Reason
    REASON_NOT_GRANTED: Failure.Reason
    REASON_RESTORE_DELAY: Failure.Reason
    REASON_STALE_EPOCH: Failure.Reason
    REASON_UNSPECIFIED: Failure.Reason
    REASON_UPGRADE_NOT_FINALIZED: Failure.Reason
    RETRY_DELAY_MILLISECONDS_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    reason: Failure.Reason
    retry_delay_milliseconds: int
    def __init__(self, reason: _Optional[_Union[Failure.Reason, str]] = ..., epoch: _Optional[int] = ..., retry_delay_milliseconds: _Optional[int] = ...) -> None: ...

class ListContendersRequest(_message.Message):
    __slots__ = ["lease", "limit", "name", "omit_values", "page_token"]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    OMIT_VALUES_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    lease: int
    limit: int
    name: bytes
    omit_values: bool
    page_token: bytes
    def __init__(self, name: _Optional[bytes] = ..., lease: _Optional[int] = ..., limit: _Optional[int] = ..., page_token: _Optional[bytes] = ..., omit_values: bool = ...) -> None: ...

class ListContendersResponse(_message.Message):
    __slots__ = ["contenders", "header", "next_page_token"]
    CONTENDERS_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    contenders: _containers.RepeatedCompositeFieldContainer[Contender]
    header: ResponseHeader
    next_page_token: bytes
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ..., contenders: _Optional[_Iterable[_Union[Contender, _Mapping]]] = ..., next_page_token: _Optional[bytes] = ...) -> None: ...

class ProclaimRequest(_message.Message):
    __slots__ = ["epoch", "key", "lease", "token", "value"]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    key: bytes
    lease: int
    token: int
    value: bytes
    def __init__(self, key: _Optional[bytes] = ..., lease: _Optional[int] = ..., epoch: _Optional[int] = ..., token: _Optional[int] = ..., value: _Optional[bytes] = ...) -> None: ...

class ProclaimResponse(_message.Message):
    __slots__ = ["header"]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    header: ResponseHeader
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ...) -> None: ...

class RaiseEpochRequest(_message.Message):
    __slots__ = ["epoch", "lease"]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    lease: int
    def __init__(self, lease: _Optional[int] = ..., epoch: _Optional[int] = ...) -> None: ...

class RaiseEpochResponse(_message.Message):
    __slots__ = ["epoch", "header"]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    header: ResponseHeader
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ..., epoch: _Optional[int] = ...) -> None: ...

class ReleaseRequest(_message.Message):
    __slots__ = ["epoch", "key", "lease", "token"]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    key: bytes
    lease: int
    token: int
    def __init__(self, key: _Optional[bytes] = ..., lease: _Optional[int] = ..., epoch: _Optional[int] = ..., token: _Optional[int] = ...) -> None: ...

class ReleaseResponse(_message.Message):
    __slots__ = ["header", "previous_state"]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_STATE_FIELD_NUMBER: _ClassVar[int]
    header: ResponseHeader
    previous_state: ContenderState
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ..., previous_state: _Optional[_Union[ContenderState, str]] = ...) -> None: ...

class RenewRequest(_message.Message):
    __slots__ = ["lease"]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    lease: int
    def __init__(self, lease: _Optional[int] = ...) -> None: ...

class RenewResponse(_message.Message):
    __slots__ = ["header", "lease", "loss_revision", "ttl_seconds"]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    LOSS_REVISION_FIELD_NUMBER: _ClassVar[int]
    TTL_SECONDS_FIELD_NUMBER: _ClassVar[int]
    header: ResponseHeader
    lease: int
    loss_revision: int
    ttl_seconds: int
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ..., lease: _Optional[int] = ..., ttl_seconds: _Optional[int] = ..., loss_revision: _Optional[int] = ...) -> None: ...

class ResponseHeader(_message.Message):
    __slots__ = ["cluster_id", "member_id", "raft_term", "revision"]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    MEMBER_ID_FIELD_NUMBER: _ClassVar[int]
    RAFT_TERM_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    cluster_id: int
    member_id: int
    raft_term: int
    revision: int
    def __init__(self, cluster_id: _Optional[int] = ..., member_id: _Optional[int] = ..., revision: _Optional[int] = ..., raft_term: _Optional[int] = ...) -> None: ...

class TransferRequest(_message.Message):
    __slots__ = ["epoch", "key", "lease", "new_lease", "token"]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    NEW_LEASE_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    key: bytes
    lease: int
    new_lease: int
    token: int
    def __init__(self, key: _Optional[bytes] = ..., lease: _Optional[int] = ..., epoch: _Optional[int] = ..., token: _Optional[int] = ..., new_lease: _Optional[int] = ...) -> None: ...

class TransferResponse(_message.Message):
    __slots__ = ["header"]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    header: ResponseHeader
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ...) -> None: ...

class WaitRequest(_message.Message):
    __slots__ = ["key", "token"]
    KEY_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    token: int
    def __init__(self, key: _Optional[bytes] = ..., token: _Optional[int] = ...) -> None: ...

class WaitResponse(_message.Message):
    __slots__ = ["header"]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    header: ResponseHeader
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ...) -> None: ...

class ContenderState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class ContenderForm(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
