package batchrpc

import (
	"encoding/binary"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/platform/cacheline"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// The methods are the same in every Version.
const (
	// ExchangeMethod is the stream of requests and responses.
	ExchangeMethod = "/quorate.v2.Proxy/Exchange"
	// FetchMethod is a unary method. Its request is the body of a FormSeparate response to a write, and its response is the write's.
	FetchMethod = "/quorate.v2.Proxy/Fetch"
	// IssueTokenMethod is a unary method with an empty request. It returns a token for the connection's certificate.
	IssueTokenMethod = "/quorate.v2.Proxy/IssueToken"
	// ReportOverloadMethod is a unary method with an empty request and response. The caller's clients wait for it, so
	// the replica reports overload.
	ReportOverloadMethod = "/quorate.v2.Proxy/ReportOverload"
)

const (
	// maxMessageRequests bounds the work that one message causes.
	maxMessageRequests = 1024
	// targetMessageBytes is the size at which a message takes no further item.
	targetMessageBytes = 64 << 10
	// maxCallerTableBytes bounds the callers that a stream has defined. callerOverheadBytes is charged for each.
	maxCallerTableBytes = 2 << 20
	callerOverheadBytes = 128
)

// Kind is the type of a request. Each comment names the encoding of the body.
type Kind byte

// The kinds from KindPut on are writes. Those above KindNoOp are the command.Kind of a Command.
const (
	kindCaller   Kind = iota
	KindRange         // etcdserverpb.RangeRequest
	KindReadTxn       // etcdserverpb.TxnRequest without puts and deletes
	KindRenew         // etcdserverpb.LeaseKeepAliveRequest
	KindRegister      // wire.Registration; the response is the session ID as a varint
	KindPut           // etcdserverpb.PutRequest
	KindDelete        // etcdserverpb.DeleteRangeRequest
	KindTxn           // etcdserverpb.TxnRequest
	KindCompact       // etcdserverpb.CompactionRequest
	KindGrant         // etcdserverpb.LeaseGrantRequest
	KindRevoke        // etcdserverpb.LeaseRevokeRequest
	KindNoOp          // empty; it uses up the number of a canceled or refused write, with the outcome "too many requests"
)

var methodsByKind = map[Kind]string{
	KindRange:   pb.KV_Range_FullMethodName,
	KindReadTxn: pb.KV_Txn_FullMethodName,
	KindPut:     pb.KV_Put_FullMethodName,
	KindDelete:  pb.KV_DeleteRange_FullMethodName,
	KindTxn:     pb.KV_Txn_FullMethodName,
	KindCompact: pb.KV_Compact_FullMethodName,
	KindGrant:   pb.Lease_LeaseGrant_FullMethodName,
	KindRevoke:  pb.Lease_LeaseRevoke_FullMethodName,
}

// GetMethod returns the path of the unary method that k stands for, or "".
func (k Kind) GetMethod() string {
	if command := k.GetCommand(); command != nil {
		return command.Method
	}
	return methodsByKind[k]
}

// KindLimit exceeds every Kind.
const KindLimit Kind = deadlineFlag

func isKnownKind(kind uint64) bool {
	return kind != uint64(kindCaller) && (kind <= uint64(KindNoOp) || kind < uint64(KindLimit) && commands[kind] != nil)
}

// IsRead reports whether a request does not go through the log.
func (k Kind) IsRead() bool { return k == KindRange || k == KindReadTxn }

// IsWrite reports whether executing a request twice differs from executing it once.
func (k Kind) IsWrite() bool { return k >= KindPut }

// Request is one call. A message is a sequence of
//
//	Kind (varint) | handle (varint) | milliseconds until Deadline (varint), only with deadlineFlag |
//		Number, only for a write or with dependencyFlag | length (varint) | Body
//	kindCaller | handle | length, Token | length, Host | ClientID | RequiresLeader | RequiresBarrier (varints)
//	speculationMarker (varint) | 0, only at the end
//
// Handles are defined consecutively. Defining handle 0 discards all others.
type Request struct {
	Kind Kind
	// AllowsSpeculation is set for all requests of a message whose sender confirms a raft.ReadQuorum. The encoder ignores it.
	AllowsSpeculation bool
	Caller            *Caller
	// Number is that of a write. A read that has one may be executed only after that number has been applied.
	Number wire.WriteNumber
	Body   []byte
	// Deadline is the monotonic time from which nobody waits for a read, or 0. The encoder and the decoder take the time that remains.
	Deadline time.Duration
}

// These flags are added to a Kind. dependencyFlag needs VersionCoordination.
const (
	deadlineFlag   = 0x40
	dependencyFlag = 0x80
)

// speculationMarker is in the position of a Kind. Only an upstream that states a Status.ReadCapacity gets it.
const speculationMarker = 0x100

// IsDependentRead reports whether r is a read that must follow the write Number.
func (r *Request) IsDependentRead() bool { return r.Kind.IsRead() && r.Number.SessionID != 0 }

// HasExpired reports whether r should be answered with FormRetry instead of being executed.
func (r *Request) HasExpired(now time.Duration) bool { return r.Deadline != 0 && now > r.Deadline }

// IsHarmfulWhenLate reports whether an upstream must answer r with FormRetry once its sender has moved.
// After a freeze, a renewal would extend a lease whose client may have died since.
func (r *Request) IsHarmfulWhenLate() bool { return r.Kind == KindRenew }

// IsUnnumberedWrite reports whether an upstream must refuse r with ErrSessionTableFull, because apply could not order
// it. A proxy of release 0.4 sends such writes while the cluster grants it no session.
func (r *Request) IsUnnumberedWrite() bool { return r.Kind.IsWrite() && r.Number.SessionID == 0 }

var (
	errMalformed   = status.Error(codes.InvalidArgument, "quorate: batch message is malformed")
	errMessageSize = status.Errorf(codes.ResourceExhausted, "quorate: batch message exceeds %d requests", maxMessageRequests)
	errCallerTable = status.Errorf(codes.ResourceExhausted, "quorate: callers of a batch stream exceed %d bytes", maxCallerTableBytes)
)

type requestEncoder struct {
	message      []byte
	requestCount int
	handles      map[Caller]uint64
	// latestCallers has the latest caller of each ClientID among handles. A comparison with it saves hashing the token.
	latestCallers map[uint64]*definedCaller
	tableBytes    int
}

type definedCaller struct {
	Caller
	handle uint64
}

// resolveHandle defines caller if it has no handle.
func (e *requestEncoder) resolveHandle(caller *Caller) uint64 {
	latest := e.latestCallers[caller.ClientID]
	if latest != nil && latest.Caller == *caller {
		return latest.handle
	}
	handle, isDefined := e.handles[*caller]
	if !isDefined {
		handle = e.defineCaller(caller)
	}
	if latest = e.latestCallers[caller.ClientID]; latest == nil {
		latest = new(definedCaller)
		e.latestCallers[caller.ClientID] = latest
	}
	*latest = definedCaller{*caller, handle}
	return handle
}

func (e *requestEncoder) appendRequest(request *Request) {
	handle := e.resolveHandle(request.Caller)
	kind := uint64(request.Kind)
	if request.Deadline != 0 {
		kind |= deadlineFlag
	}
	if request.IsDependentRead() {
		kind |= dependencyFlag
	}
	e.message = binary.AppendUvarint(binary.AppendUvarint(e.message, kind), handle)
	if request.Deadline != 0 {
		e.message = binary.AppendUvarint(e.message, uint64((request.Deadline + time.Millisecond - 1).Milliseconds()))
	}
	if request.Kind.IsWrite() || request.IsDependentRead() {
		e.message = wire.AppendWriteNumber(e.message, request.Number)
	}
	e.message = protowire.AppendBytes(e.message, request.Body)
	e.requestCount++
}

// allowSpeculation ends the message.
func (e *requestEncoder) allowSpeculation() {
	e.message = append(binary.AppendUvarint(e.message, speculationMarker), 0)
}

func (e *requestEncoder) defineCaller(caller *Caller) (handle uint64) {
	if e.tableBytes += caller.getTableBytes(); e.handles == nil || e.tableBytes > maxCallerTableBytes {
		e.handles, e.tableBytes = map[Caller]uint64{}, caller.getTableBytes()
		e.latestCallers = map[uint64]*definedCaller{}
	}
	handle = uint64(len(e.handles))
	e.handles[*caller] = handle
	e.message = binary.AppendUvarint(append(e.message, byte(kindCaller)), handle)
	e.message = protowire.AppendString(protowire.AppendString(e.message, caller.Token), caller.Host)
	e.message = binary.AppendUvarint(binary.AppendUvarint(e.message, caller.ClientID), protowire.EncodeBool(caller.RequiresLeader))
	e.message = binary.AppendUvarint(e.message, protowire.EncodeBool(caller.RequiresBarrier))
	return handle
}

type requestDecoder struct {
	connectionID uint64
	senderHost   string
	connection   rpc.CallInfo
	callers      []*Caller
	tableBytes   int
}

// decodeMessage appends the requests of message. Their bodies alias message; their callers are immutable.
func (d *requestDecoder) decodeMessage(requests []Request, message []byte) ([]Request, error) {
	scanner := wire.Scanner{Remaining: message}
	for len(scanner.Remaining) > 0 {
		kind, handle := scanner.ReadVarint(), scanner.ReadVarint()
		if kind == uint64(kindCaller) {
			if err := d.defineCaller(handle, &scanner); err != nil {
				return nil, err
			}
			continue
		}
		if kind == speculationMarker && len(scanner.Remaining) == 0 {
			for index := range requests {
				requests[index].AllowsSpeculation = true
			}
			break
		}
		var deadline time.Duration
		if kind&deadlineFlag != 0 {
			kind, deadline = kind-deadlineFlag, time.Duration(min(scanner.ReadVarint(), math.MaxUint32))*time.Millisecond
		}
		isDependent := kind&dependencyFlag != 0
		kind &^= dependencyFlag
		if !isKnownKind(kind) || handle >= uint64(len(d.callers)) || isDependent && !Kind(kind).IsRead() {
			return nil, errMalformed
		}
		if len(requests) == maxMessageRequests {
			return nil, errMessageSize
		}
		// Copying a finished request would stall until the stores of its fields have completed.
		requests = append(requests, Request{})
		request := &requests[len(requests)-1]
		request.Kind, request.Caller, request.Deadline = Kind(kind), d.callers[handle], deadline
		cacheline.PrefetchValue(request.Caller)
		if request.Kind.IsWrite() || isDependent {
			request.Number = scanner.ReadWriteNumber()
		}
		request.Body = scanner.ReadBytes()
	}
	if scanner.IsMalformed {
		return nil, errMalformed
	}
	return requests, nil
}

func (d *requestDecoder) defineCaller(handle uint64, scanner *wire.Scanner) error {
	if handle == 0 {
		d.callers, d.tableBytes = nil, 0
	}
	caller := &Caller{Token: string(scanner.ReadBytes()), Host: string(scanner.ReadBytes()), Connection: d.connection}
	caller.ClientID = d.connectionID<<32 | scanner.ReadVarint()&math.MaxUint32
	caller.RequiresLeader, caller.RequiresBarrier = scanner.ReadVarint() != 0, scanner.ReadVarint() != 0
	if handle != uint64(len(d.callers)) {
		return errMalformed
	}
	if d.tableBytes += caller.getTableBytes(); d.tableBytes > maxCallerTableBytes {
		return errCallerTable
	}
	// The table is charged for the host as it was sent, which is all that the sender can count.
	caller.Host = wire.ResolveOriginHost(caller.Host, d.senderHost)
	d.callers = append(d.callers, caller)
	return nil
}
