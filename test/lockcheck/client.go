package lockcheck

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	pb "quorate/api/coordinationpb"
)

// TTL is that of every lease of a Client.
const TTL = 2 * time.Second

// Environment connects a Client to a real or a simulated cluster.
type Environment interface {
	// SendRequest sends request once, to any endpoint. After an error, it may still be executed.
	SendRequest(request, response proto.Message) error
	// GrantLease returns a new lease with TTL, or 0 after an error.
	GrantLease() int64
	// PauseClient waits for a short time, and returns false once the workload has stopped.
	PauseClient() bool
	ReadClock() time.Duration
	UpdateRecord(update func(*Record))
}

// Client sends one request at a time. Each of its Run methods returns when the workload stops.
type Client struct {
	Environment
	Names  Names
	Random *rand.Rand
	// ID is unique among the clients of a Record.
	ID int

	valueCount     int
	usesPrimitives bool
}

func (c *Client) drawChance(probability float64) bool { return c.Random.Float64() < probability }

// DrawName returns one of Names.ListAll.
func (c *Client) DrawName() string { return c.Names.ListAll()[c.Random.IntN(nameCount)] }

// CreateValue returns a value that is unique in the Record.
func (c *Client) CreateValue() []byte {
	c.valueCount++
	return fmt.Appendf(nil, "client %d value %d", c.ID, c.valueCount)
}

// sendCall is SendRequest for the Coordination service, and records the call.
func (c *Client) sendCall(request, response proto.Message) error {
	call := Call{Request: request, Start: c.ReadClock()}
	err := c.SendRequest(request, response)
	call.End = c.ReadClock()
	if listing, isListing := response.(*pb.ListContendersResponse); isListing {
		// The Environment may attach keys of its own to a lease.
		listing.Contenders = slices.DeleteFunc(listing.Contenders, func(listed *pb.Contender) bool {
			return !c.Names.HasKey(string(listed.Key))
		})
	}
	if err == nil {
		call.Response = response
	} else {
		call.Reason = pb.GetFailure(err).GetReason()
	}
	c.RecordCall(call)
	return err
}

// RecordCall adds call to the Record.
func (c *Client) RecordCall(call Call) {
	c.UpdateRecord(func(record *Record) { record.Calls = append(record.Calls, call) })
}

// RecordHold ends hold now, or at deadline if that is earlier.
func (c *Client) RecordHold(hold Hold, deadline time.Duration) {
	hold.End = min(c.ReadClock(), deadline)
	c.UpdateRecord(func(record *Record) { record.Holds = append(record.Holds, hold) })
}

func buildPut(request *etcdserverpb.PutRequest) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: request}}
}

func buildDeletion(key, end string) *etcdserverpb.RequestOp {
	request := &etcdserverpb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}
}

// sendIfCreatedAt applies operation if key has the create revision token. It returns the revision, or 0.
func (c *Client) sendIfCreatedAt(key string, token int64, operation *etcdserverpb.RequestOp) (int64, error) {
	compare := &etcdserverpb.Compare{
		Key: []byte(key), Target: etcdserverpb.Compare_CREATE,
		TargetUnion: &etcdserverpb.Compare_CreateRevision{CreateRevision: token},
	}
	request := &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{compare}, Success: []*etcdserverpb.RequestOp{operation},
	}
	var response etcdserverpb.TxnResponse
	if err := c.SendRequest(request, &response); err != nil || !response.Succeeded {
		return 0, err
	}
	return response.Header.Revision, nil
}

// WriteFencedKey writes as the holder of key. The checkers find the write among the events, if it took effect.
func (c *Client) WriteFencedKey(key string, token int64) {
	put := &etcdserverpb.PutRequest{
		Key: []byte(c.Names.parseName(key) + fencedSuffix), Value: strconv.AppendInt(nil, token, 10),
	}
	_, _ = c.sendIfCreatedAt(key, token, buildPut(put))
}

// RunWithLeases calls useLease with one lease after another. It does not renew them, so each lasts until deadline.
func (c *Client) RunWithLeases(useLease func(lease int64, deadline time.Duration)) {
	for c.PauseClient() {
		deadline := c.ReadClock() + TTL
		if lease := c.GrantLease(); lease != 0 {
			useLease(lease, deadline)
			c.revokeLease(lease)
		}
	}
}

// revokeLease ignores an error, after which the lease expires.
func (c *Client) revokeLease(lease int64) {
	_ = c.SendRequest(&etcdserverpb.LeaseRevokeRequest{ID: lease}, &etcdserverpb.LeaseRevokeResponse{})
}

// RunTryLocks takes try-locks.
func (c *Client) RunTryLocks() {
	c.RunWithLeases(func(lease int64, deadline time.Duration) {
		for c.ReadClock() < deadline && c.PauseClient() {
			name := c.DrawName()
			put := &etcdserverpb.PutRequest{Key: []byte(name), Value: c.CreateValue(), Lease: lease}
			token, err := c.sendIfCreatedAt(name, 0, buildPut(put))
			if token != 0 {
				hold := Hold{Name: name, Form: FormTryLock, Token: token, Start: c.ReadClock()}
				c.PauseClient()
				c.RecordHold(hold, deadline)
				_, err = c.sendIfCreatedAt(name, token, buildDeletion(name, ""))
			}
			if err != nil && pb.GetFailure(err) == nil {
				return
			}
		}
	})
}

// RunClientKeys enters queues by a put, as etcd's concurrency package does, and soon leaves them.
func (c *Client) RunClientKeys() {
	c.RunWithLeases(func(lease int64, _ time.Duration) {
		key := fmt.Sprintf("%s/%x", c.DrawName(), lease)
		token, _ := c.sendIfCreatedAt(key, 0, buildPut(&etcdserverpb.PutRequest{Key: []byte(key), Lease: lease}))
		if token != 0 && c.PauseClient() && c.drawChance(0.5) {
			// After an error, the key ends with its lease.
			_, _ = c.sendIfCreatedAt(key, token, buildDeletion(key, ""))
		}
	})
}

// RunBreaks breaks locks with notice, and takes the unprotected name from its contenders in every other way too.
// Some of its range deletes start at lowestKey.
func (c *Client) RunBreaks(lowestKey string) {
	c.RunWithLeases(func(lease int64, deadline time.Duration) {
		for c.ReadClock() < deadline && c.PauseClient() {
			name := c.DrawName()
			var listing pb.ListContendersResponse
			if c.sendCall(&pb.ListContendersRequest{Name: []byte(name)}, &listing) != nil {
				continue
			}
			target := &pb.Contender{Key: []byte(name)}
			if count := len(listing.Contenders); count > 0 {
				target = listing.Contenders[c.Random.IntN(count)*c.Random.IntN(2)]
			}
			isUnprotected := name == c.Names.GetUnprotected()
			// The outcomes are among the events and the calls.
			if isUnprotected && c.drawChance(0.7) {
				request := &etcdserverpb.TxnRequest{Success: c.drawDisruption(target, lease, lowestKey)}
				_ = c.SendRequest(request, &etcdserverpb.TxnResponse{})
			} else if target.Token != 0 && c.drawChance(0.5) {
				_ = c.sendCall(&pb.BreakRequest{
					Name: []byte(name), Token: target.Token, Immediately: isUnprotected, Force: c.drawChance(0.5),
				}, &pb.BreakResponse{})
			}
		}
	})
}

// drawDisruption returns a write that deletes, moves or overwrites keys of the unprotected name.
func (c *Client) drawDisruption(target *pb.Contender, lease int64, lowestKey string) []*etcdserverpb.RequestOp {
	name := c.Names.GetUnprotected()
	operations := []*etcdserverpb.RequestOp{
		buildDeletion(string(target.Key), ""),
		buildDeletion(name, ""),
		buildDeletion(name+"/", name+"0"),
		buildDeletion(lowestKey, name+"0"),
		buildPut(&etcdserverpb.PutRequest{Key: []byte(name), Value: c.CreateValue()}),
		buildPut(&etcdserverpb.PutRequest{Key: []byte(name), Value: c.CreateValue(), Lease: lease}),
	}
	if target.Form == FormCoordination {
		operations = append(operations, buildPut(&etcdserverpb.PutRequest{Key: target.Key, IgnoreValue: true, Lease: lease}))
	}
	return operations[c.Random.IntN(len(operations)):][:1]
}
