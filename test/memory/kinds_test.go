package memory

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
)

const (
	// batchLength is the number of keys, names or items of one call of stateKind.addBatch.
	batchLength     = 128
	leaseTTLSeconds = 7200
)

// errKindLimit means that a limit other than the quota admits no more state of a kind.
var errKindLimit = errors.New("the kind has reached its own limit")

// stateWriter is a state machine or a cluster.
type stateWriter interface {
	sendRequest(kind command.Kind, request proto.Message) error
	// callLock is a call of etcd's Lock service for a free name.
	callLock(name []byte, leaseID int64) error
	// putInNewSession is the first numbered write of a client.
	putInNewSession(request *pb.PutRequest) error
}

type stateKind struct {
	name string
	// addBatch adds state that no other batch has. batch is positive.
	addBatch func(writer stateWriter, batch int64) error
}

var stateKinds = []stateKind{
	{"keys", addKeys},
	{"leased keys", func(w stateWriter, batch int64) error { return putOnLease(w, batch, "k/%d-%x") }},
	{"contender keys", func(w stateWriter, batch int64) error { return putOnLease(w, batch, "k/%d/%x") }},
	{"leases", withLeasePerElement(func(w stateWriter, leaseID int64) error {
		return w.sendRequest(command.KindRaiseEpoch, &coordinationpb.RaiseEpochRequest{Lease: leaseID, Epoch: 1})
	})},
	{"locks", withLeasePerElement(func(w stateWriter, leaseID int64) error {
		return acquireLock(w, formatName(leaseID, 0), leaseID)
	})},
	{"locks with long names", withLeasePerElement(func(w stateWriter, leaseID int64) error {
		return acquireLock(w, formatName(leaseID, 1000), leaseID)
	})},
	{"waiters", withLeasePerElement(func(w stateWriter, leaseID int64) error {
		return acquireLock(w, []byte("lock"), leaseID)
	})},
	{"groups", addGroup},
	{"sets", addSet},
	{"calls", withLeasePerElement(func(w stateWriter, leaseID int64) error {
		return w.callLock(formatName(leaseID, 0), leaseID)
	})},
	{"items", func(w stateWriter, batch int64) error { return submitItems(w, batch, 0) }},
	{"items with long IDs", func(w stateWriter, batch int64) error { return submitItems(w, batch, 1000) }},
	{"items with policies", forEachElement(func(w stateWriter, number int64) error {
		return w.sendRequest(command.KindSubmit, &coordinationpb.SubmitRequest{
			Name: []byte("queue"), Items: []*coordinationpb.Item{{Id: formatName(number, 0)}},
			DeadLetterPrefix: formatName(number, 1000),
		})
	})},
	{"queues", forEachElement(func(w stateWriter, number int64) error {
		return submitItem(w, formatName(number, 0), []byte("item"))
	})},
	{"claims", withLeasePerElement(func(w stateWriter, leaseID int64) error {
		if err := submitItem(w, []byte("queue"), formatName(leaseID, 0)); err != nil {
			return err
		}
		return w.sendRequest(command.KindClaim, &coordinationpb.ClaimRequest{Name: []byte("queue"), Lease: leaseID})
	})},
	{"barriers", forEachElement(func(w stateWriter, number int64) error {
		return w.sendRequest(command.KindArrive, &coordinationpb.ArriveRequest{
			Name: formatName(number, 0), Participant: []byte("first"), ParticipantCount: 2,
		})
	})},
	{"sessions", forEachElement(func(w stateWriter, _ int64) error {
		// The session stores the response, which has the previous value.
		return w.putInNewSession(&pb.PutRequest{Key: []byte("key"), Value: make([]byte, 1000), PrevKv: true})
	})},
}

func formatName(number int64, paddingBytes int) []byte {
	return fmt.Appendf(nil, "n/%d%s", number, strings.Repeat("x", paddingBytes))
}

func forEachElement(addElement func(w stateWriter, number int64) error) func(stateWriter, int64) error {
	return func(w stateWriter, batch int64) (err error) {
		for index := int64(0); index < batchLength && err == nil; index++ {
			err = addElement(w, batch*batchLength+index)
		}
		return err
	}
}

func withLeasePerElement(addElement func(w stateWriter, leaseID int64) error) func(stateWriter, int64) error {
	return forEachElement(func(w stateWriter, leaseID int64) error {
		if err := grantLease(w, leaseID); err != nil {
			return err
		}
		return addElement(w, leaseID)
	})
}

func grantLease(w stateWriter, leaseID int64) error {
	return w.sendRequest(command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: leaseID, TTL: leaseTTLSeconds})
}

func acquireLock(w stateWriter, name []byte, leaseID int64) error {
	return w.sendRequest(command.KindAcquire, &coordinationpb.AcquireRequest{Name: name, Lease: leaseID})
}

func submitItem(w stateWriter, name, id []byte) error {
	request := &coordinationpb.SubmitRequest{Name: name, Items: []*coordinationpb.Item{{Id: id}}}
	return w.sendRequest(command.KindSubmit, request)
}

// putKeys formats each key from its index and batch.
func putKeys(w stateWriter, batch int64, keyFormat string, leaseID int64) error {
	request := new(pb.TxnRequest)
	for index := range int64(batchLength) {
		put := &pb.PutRequest{Key: fmt.Appendf(nil, keyFormat, batch*batchLength+index, batch), Lease: leaseID}
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	return w.sendRequest(command.KindTxn, request)
}

func addKeys(w stateWriter, batch int64) error { return putKeys(w, batch, "k/%d.%x", 0) }

func putOnLease(w stateWriter, batch int64, keyFormat string) error {
	return cmp.Or(grantLease(w, batch), putKeys(w, batch, keyFormat, batch))
}

func addGroup(w stateWriter, batch int64) error {
	request := &coordinationpb.AcquireAllRequest{Lease: batch}
	for index := range int64(batchLength) {
		resource := &coordinationpb.Resource{Name: formatName(batch*batchLength+index, 0)}
		request.Resources = append(request.Resources, resource)
	}
	return cmp.Or(grantLease(w, batch), w.sendRequest(command.KindAcquireAll, request))
}

func addSet(w stateWriter, batch int64) error {
	request := &coordinationpb.AcquireAnyRequest{Lease: batch}
	for index := range int64(batchLength) {
		request.Names = append(request.Names, formatName(batch*batchLength+index, 0))
	}
	err := cmp.Or(grantLease(w, batch), w.sendRequest(command.KindAcquireAny, request))
	if coordinationpb.GetFailure(err).GetReason() == coordinationpb.Failure_REASON_LIMIT_REACHED {
		return errKindLimit
	}
	return err
}

func submitItems(w stateWriter, batch int64, paddingBytes int) error {
	request := &coordinationpb.SubmitRequest{Name: []byte("queue")}
	for index := range int64(batchLength) {
		request.Items = append(request.Items, &coordinationpb.Item{Id: formatName(batch*batchLength+index, paddingBytes)})
	}
	return w.sendRequest(command.KindSubmit, request)
}
