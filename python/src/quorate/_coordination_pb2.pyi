from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

CONTENDER_FORM_ANY_WAITER: ContenderForm
CONTENDER_FORM_CLIENT_KEY: ContenderForm
CONTENDER_FORM_COORDINATION: ContenderForm
CONTENDER_FORM_SERVICE_CALL: ContenderForm
CONTENDER_FORM_TRY_LOCK: ContenderForm
CONTENDER_FORM_UNSPECIFIED: ContenderForm
CONTENDER_FORM_WORKER: ContenderForm
CONTENDER_STATE_BROKEN: ContenderState
CONTENDER_STATE_GRANTED: ContenderState
CONTENDER_STATE_UNSPECIFIED: ContenderState
CONTENDER_STATE_WAITING: ContenderState
DESCRIPTOR: _descriptor.FileDescriptor

class AcquireAllRequest(_message.Message):
    __slots__ = ["checks_loss_revision", "epoch", "lease", "only_if_free", "resources", "value"]
    CHECKS_LOSS_REVISION_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    ONLY_IF_FREE_FIELD_NUMBER: _ClassVar[int]
    RESOURCES_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    checks_loss_revision: bool
    epoch: int
    lease: int
    only_if_free: bool
    resources: _containers.RepeatedCompositeFieldContainer[Resource]
    value: bytes
    def __init__(self, resources: _Optional[_Iterable[_Union[Resource, _Mapping]]] = ..., lease: _Optional[int] = ..., epoch: _Optional[int] = ..., value: _Optional[bytes] = ..., only_if_free: bool = ..., checks_loss_revision: bool = ...) -> None: ...

class AcquireAllResponse(_message.Message):
    __slots__ = ["contenders", "header"]
    CONTENDERS_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    contenders: _containers.RepeatedCompositeFieldContainer[Contender]
    header: ResponseHeader
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ..., contenders: _Optional[_Iterable[_Union[Contender, _Mapping]]] = ...) -> None: ...

class AcquireAnyRequest(_message.Message):
    __slots__ = ["checks_loss_revision", "epoch", "lease", "names", "only_if_free", "set_id", "value"]
    CHECKS_LOSS_REVISION_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    NAMES_FIELD_NUMBER: _ClassVar[int]
    ONLY_IF_FREE_FIELD_NUMBER: _ClassVar[int]
    SET_ID_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    checks_loss_revision: bool
    epoch: int
    lease: int
    names: _containers.RepeatedScalarFieldContainer[bytes]
    only_if_free: bool
    set_id: bytes
    value: bytes
    def __init__(self, names: _Optional[_Iterable[bytes]] = ..., lease: _Optional[int] = ..., epoch: _Optional[int] = ..., value: _Optional[bytes] = ..., only_if_free: bool = ..., checks_loss_revision: bool = ..., set_id: _Optional[bytes] = ...) -> None: ...

class AcquireAnyResponse(_message.Message):
    __slots__ = ["contender", "header", "holder"]
    CONTENDER_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    contender: Contender
    header: ResponseHeader
    holder: Contender
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ..., contender: _Optional[_Union[Contender, _Mapping]] = ..., holder: _Optional[_Union[Contender, _Mapping]] = ...) -> None: ...

class AcquireRequest(_message.Message):
    __slots__ = ["checks_loss_revision", "epoch", "lease", "name", "only_if_free", "share", "value"]
    CHECKS_LOSS_REVISION_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    ONLY_IF_FREE_FIELD_NUMBER: _ClassVar[int]
    SHARE_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    checks_loss_revision: bool
    epoch: int
    lease: int
    name: bytes
    only_if_free: bool
    share: Share
    value: bytes
    def __init__(self, name: _Optional[bytes] = ..., lease: _Optional[int] = ..., epoch: _Optional[int] = ..., value: _Optional[bytes] = ..., only_if_free: bool = ..., checks_loss_revision: bool = ..., share: _Optional[_Union[Share, _Mapping]] = ...) -> None: ...

class AcquireResponse(_message.Message):
    __slots__ = ["contender", "header"]
    CONTENDER_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    contender: Contender
    header: ResponseHeader
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ..., contender: _Optional[_Union[Contender, _Mapping]] = ...) -> None: ...

class AddRequest(_message.Message):
    __slots__ = ["delta", "key"]
    DELTA_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    delta: int
    key: bytes
    def __init__(self, key: _Optional[bytes] = ..., delta: _Optional[int] = ...) -> None: ...

class AddResponse(_message.Message):
    __slots__ = ["header", "value"]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    header: ResponseHeader
    value: int
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ..., value: _Optional[int] = ...) -> None: ...

class ArriveRequest(_message.Message):
    __slots__ = ["generation", "name", "participant", "participant_count", "since_revision"]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    PARTICIPANT_COUNT_FIELD_NUMBER: _ClassVar[int]
    PARTICIPANT_FIELD_NUMBER: _ClassVar[int]
    SINCE_REVISION_FIELD_NUMBER: _ClassVar[int]
    generation: int
    name: bytes
    participant: bytes
    participant_count: int
    since_revision: int
    def __init__(self, name: _Optional[bytes] = ..., generation: _Optional[int] = ..., participant: _Optional[bytes] = ..., participant_count: _Optional[int] = ..., since_revision: _Optional[int] = ...) -> None: ...

class ArriveResponse(_message.Message):
    __slots__ = ["arrived_count", "header", "is_open"]
    ARRIVED_COUNT_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    IS_OPEN_FIELD_NUMBER: _ClassVar[int]
    arrived_count: int
    header: ResponseHeader
    is_open: bool
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ..., is_open: bool = ..., arrived_count: _Optional[int] = ...) -> None: ...

class BindLeaseRequest(_message.Message):
    __slots__ = ["lease", "processes"]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    PROCESSES_FIELD_NUMBER: _ClassVar[int]
    lease: int
    processes: _containers.RepeatedCompositeFieldContainer[Process]
    def __init__(self, lease: _Optional[int] = ..., processes: _Optional[_Iterable[_Union[Process, _Mapping]]] = ...) -> None: ...

class BindLeaseResponse(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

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

class ClaimRequest(_message.Message):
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

class ClaimResponse(_message.Message):
    __slots__ = ["contender", "header", "job"]
    CONTENDER_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    JOB_FIELD_NUMBER: _ClassVar[int]
    contender: Contender
    header: ResponseHeader
    job: Job
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ..., contender: _Optional[_Union[Contender, _Mapping]] = ..., job: _Optional[_Union[Job, _Mapping]] = ...) -> None: ...

class CompleteRequest(_message.Message):
    __slots__ = ["claim_next", "epoch", "fences", "item_revision", "key", "lease", "operations", "token"]
    CLAIM_NEXT_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    FENCES_FIELD_NUMBER: _ClassVar[int]
    ITEM_REVISION_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    claim_next: bool
    epoch: int
    fences: _containers.RepeatedCompositeFieldContainer[Fence]
    item_revision: int
    key: bytes
    lease: int
    operations: _containers.RepeatedCompositeFieldContainer[Operation]
    token: int
    def __init__(self, key: _Optional[bytes] = ..., lease: _Optional[int] = ..., epoch: _Optional[int] = ..., token: _Optional[int] = ..., item_revision: _Optional[int] = ..., operations: _Optional[_Iterable[_Union[Operation, _Mapping]]] = ..., fences: _Optional[_Iterable[_Union[Fence, _Mapping]]] = ..., claim_next: bool = ...) -> None: ...

class CompleteResponse(_message.Message):
    __slots__ = ["contender", "header", "job"]
    CONTENDER_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    JOB_FIELD_NUMBER: _ClassVar[int]
    contender: Contender
    header: ResponseHeader
    job: Job
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ..., contender: _Optional[_Union[Contender, _Mapping]] = ..., job: _Optional[_Union[Job, _Mapping]] = ...) -> None: ...

class Contender(_message.Message):
    __slots__ = ["form", "group_size", "key", "lease", "mod_revision", "name", "share", "state", "token", "value"]
    FORM_FIELD_NUMBER: _ClassVar[int]
    GROUP_SIZE_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    MOD_REVISION_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    SHARE_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    form: ContenderForm
    group_size: int
    key: bytes
    lease: int
    mod_revision: int
    name: bytes
    share: Share
    state: ContenderState
    token: int
    value: bytes
    def __init__(self, name: _Optional[bytes] = ..., key: _Optional[bytes] = ..., lease: _Optional[int] = ..., token: _Optional[int] = ..., mod_revision: _Optional[int] = ..., value: _Optional[bytes] = ..., state: _Optional[_Union[ContenderState, str]] = ..., form: _Optional[_Union[ContenderForm, str]] = ..., share: _Optional[_Union[Share, _Mapping]] = ..., group_size: _Optional[int] = ...) -> None: ...

class Failure(_message.Message):
    __slots__ = ["epoch", "reason", "retry_delay_milliseconds"]
    class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    REASON_BARRIER_CHANGED: Failure.Reason
    REASON_CONTENDER_LOST: Failure.Reason
    REASON_DEFINITION_MISMATCH: Failure.Reason
    REASON_FENCE_FAILED: Failure.Reason
    REASON_FIELD_NUMBER: _ClassVar[int]
    REASON_GENERATION_AHEAD: Failure.Reason
    REASON_HISTORY_ROLLED_BACK: Failure.Reason
    REASON_HOLDER_HAS_NO_LEASE: Failure.Reason
    REASON_INVALID_COUNTER: Failure.Reason
    REASON_KEY_EXISTS: Failure.Reason
    REASON_LEASE_ENDED: Failure.Reason
    REASON_LEASE_HAS_OTHER_KEYS: Failure.Reason
    REASON_LIMIT_REACHED: Failure.Reason
    REASON_LOCK_IN_USE: Failure.Reason
    REASON_NOT_GRANTED: Failure.Reason
    REASON_PROCESS_NOT_VISIBLE: Failure.Reason
    REASON_RESTORE_DELAY: Failure.Reason
    REASON_STALE_EPOCH: Failure.Reason
    REASON_UNKNOWN_NAME_SET: Failure.Reason
    REASON_UNSPECIFIED: Failure.Reason
    REASON_UPGRADE_NOT_FINALIZED: Failure.Reason
    RETRY_DELAY_MILLISECONDS_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    reason: Failure.Reason
    retry_delay_milliseconds: int
    def __init__(self, reason: _Optional[_Union[Failure.Reason, str]] = ..., epoch: _Optional[int] = ..., retry_delay_milliseconds: _Optional[int] = ...) -> None: ...

class Fence(_message.Message):
    __slots__ = ["key", "max_mod_revision", "token"]
    KEY_FIELD_NUMBER: _ClassVar[int]
    MAX_MOD_REVISION_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    max_mod_revision: int
    token: int
    def __init__(self, key: _Optional[bytes] = ..., token: _Optional[int] = ..., max_mod_revision: _Optional[int] = ...) -> None: ...

class Item(_message.Message):
    __slots__ = ["id", "priority", "value"]
    ID_FIELD_NUMBER: _ClassVar[int]
    PRIORITY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    id: bytes
    priority: int
    value: bytes
    def __init__(self, id: _Optional[bytes] = ..., value: _Optional[bytes] = ..., priority: _Optional[int] = ...) -> None: ...

class Job(_message.Message):
    __slots__ = ["attempt", "item", "item_revision", "owner"]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    ITEM_FIELD_NUMBER: _ClassVar[int]
    ITEM_REVISION_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    attempt: int
    item: Item
    item_revision: int
    owner: bytes
    def __init__(self, item: _Optional[_Union[Item, _Mapping]] = ..., attempt: _Optional[int] = ..., item_revision: _Optional[int] = ..., owner: _Optional[bytes] = ...) -> None: ...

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

class ListQueuesRequest(_message.Message):
    __slots__ = ["after_name", "limit", "prefix"]
    AFTER_NAME_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    after_name: bytes
    limit: int
    prefix: bytes
    def __init__(self, prefix: _Optional[bytes] = ..., after_name: _Optional[bytes] = ..., limit: _Optional[int] = ...) -> None: ...

class ListQueuesResponse(_message.Message):
    __slots__ = ["has_more", "header", "queues"]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    QUEUES_FIELD_NUMBER: _ClassVar[int]
    has_more: bool
    header: ResponseHeader
    queues: _containers.RepeatedCompositeFieldContainer[QueueStatus]
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ..., queues: _Optional[_Iterable[_Union[QueueStatus, _Mapping]]] = ..., has_more: bool = ...) -> None: ...

class Operation(_message.Message):
    __slots__ = ["request_delete_range", "request_put"]
    class DeleteRange(_message.Message):
        __slots__ = ["key", "range_end"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        RANGE_END_FIELD_NUMBER: _ClassVar[int]
        key: bytes
        range_end: bytes
        def __init__(self, key: _Optional[bytes] = ..., range_end: _Optional[bytes] = ...) -> None: ...
    class Put(_message.Message):
        __slots__ = ["key", "lease", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        LEASE_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: bytes
        lease: int
        value: bytes
        def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., lease: _Optional[int] = ...) -> None: ...
    REQUEST_DELETE_RANGE_FIELD_NUMBER: _ClassVar[int]
    REQUEST_PUT_FIELD_NUMBER: _ClassVar[int]
    request_delete_range: Operation.DeleteRange
    request_put: Operation.Put
    def __init__(self, request_put: _Optional[_Union[Operation.Put, _Mapping]] = ..., request_delete_range: _Optional[_Union[Operation.DeleteRange, _Mapping]] = ...) -> None: ...

class Process(_message.Message):
    __slots__ = ["id", "start_ticks"]
    ID_FIELD_NUMBER: _ClassVar[int]
    START_TICKS_FIELD_NUMBER: _ClassVar[int]
    id: int
    start_ticks: int
    def __init__(self, id: _Optional[int] = ..., start_ticks: _Optional[int] = ...) -> None: ...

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

class QueueStatus(_message.Message):
    __slots__ = ["claimed_items", "name", "waiting_items", "waiting_workers"]
    CLAIMED_ITEMS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    WAITING_ITEMS_FIELD_NUMBER: _ClassVar[int]
    WAITING_WORKERS_FIELD_NUMBER: _ClassVar[int]
    claimed_items: int
    name: bytes
    waiting_items: int
    waiting_workers: int
    def __init__(self, name: _Optional[bytes] = ..., waiting_items: _Optional[int] = ..., claimed_items: _Optional[int] = ..., waiting_workers: _Optional[int] = ...) -> None: ...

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
    __slots__ = ["epoch", "is_unused", "key", "lease", "token"]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    IS_UNUSED_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    is_unused: bool
    key: bytes
    lease: int
    token: int
    def __init__(self, key: _Optional[bytes] = ..., lease: _Optional[int] = ..., epoch: _Optional[int] = ..., token: _Optional[int] = ..., is_unused: bool = ...) -> None: ...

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

class Resource(_message.Message):
    __slots__ = ["name", "share"]
    NAME_FIELD_NUMBER: _ClassVar[int]
    SHARE_FIELD_NUMBER: _ClassVar[int]
    name: bytes
    share: Share
    def __init__(self, name: _Optional[bytes] = ..., share: _Optional[_Union[Share, _Mapping]] = ...) -> None: ...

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

class Share(_message.Message):
    __slots__ = ["capacity", "weight"]
    CAPACITY_FIELD_NUMBER: _ClassVar[int]
    WEIGHT_FIELD_NUMBER: _ClassVar[int]
    capacity: int
    weight: int
    def __init__(self, capacity: _Optional[int] = ..., weight: _Optional[int] = ...) -> None: ...

class SubmitRequest(_message.Message):
    __slots__ = ["dead_letter_prefix", "fences", "items", "max_attempts", "name", "since_revision"]
    DEAD_LETTER_PREFIX_FIELD_NUMBER: _ClassVar[int]
    FENCES_FIELD_NUMBER: _ClassVar[int]
    ITEMS_FIELD_NUMBER: _ClassVar[int]
    MAX_ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    SINCE_REVISION_FIELD_NUMBER: _ClassVar[int]
    dead_letter_prefix: bytes
    fences: _containers.RepeatedCompositeFieldContainer[Fence]
    items: _containers.RepeatedCompositeFieldContainer[Item]
    max_attempts: int
    name: bytes
    since_revision: int
    def __init__(self, name: _Optional[bytes] = ..., items: _Optional[_Iterable[_Union[Item, _Mapping]]] = ..., max_attempts: _Optional[int] = ..., dead_letter_prefix: _Optional[bytes] = ..., since_revision: _Optional[int] = ..., fences: _Optional[_Iterable[_Union[Fence, _Mapping]]] = ...) -> None: ...

class SubmitResponse(_message.Message):
    __slots__ = ["duplicate_indexes", "header"]
    DUPLICATE_INDEXES_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    duplicate_indexes: _containers.RepeatedScalarFieldContainer[int]
    header: ResponseHeader
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ..., duplicate_indexes: _Optional[_Iterable[int]] = ...) -> None: ...

class TransferRequest(_message.Message):
    __slots__ = ["epoch", "keeps_holder", "key", "lease", "new_lease", "token"]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    KEEPS_HOLDER_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    NEW_LEASE_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    keeps_holder: bool
    key: bytes
    lease: int
    new_lease: int
    token: int
    def __init__(self, key: _Optional[bytes] = ..., lease: _Optional[int] = ..., epoch: _Optional[int] = ..., token: _Optional[int] = ..., new_lease: _Optional[int] = ..., keeps_holder: bool = ...) -> None: ...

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
    __slots__ = ["header", "holder", "job", "mod_revision"]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    JOB_FIELD_NUMBER: _ClassVar[int]
    MOD_REVISION_FIELD_NUMBER: _ClassVar[int]
    header: ResponseHeader
    holder: Contender
    job: Job
    mod_revision: int
    def __init__(self, header: _Optional[_Union[ResponseHeader, _Mapping]] = ..., job: _Optional[_Union[Job, _Mapping]] = ..., holder: _Optional[_Union[Contender, _Mapping]] = ..., mod_revision: _Optional[int] = ...) -> None: ...

class ContenderState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class ContenderForm(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
