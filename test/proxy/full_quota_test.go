package proxy

import (
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	cpb "quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestNewWorkersEmptyAQueueThatHasFilledTheDatabase(t *testing.T) {
	t.Parallel()
	// Each item takes 700 KiB with the reservation of its copy, so the second one exceeds the quota and its reserve.
	const itemCount, valueBytes = 2, 350 << 10
	runOnEveryPath(t, []string{"--quota", "1MiB"}, func(*cluster.Cluster) {}, func(c coordinationCaller) {
		for index := range itemCount + 1 {
			item := &cpb.Item{Id: fmt.Append(nil, index), Value: make([]byte, valueBytes)}
			_, err := c.Submit(c.ctx, &cpb.SubmitRequest{Name: c.name, Items: []*cpb.Item{item}})
			if errors.Is(err, rpctypes.ErrGRPCNoSpace) != (index == itemCount) {
				c.t.Fatalf("submission %d returned %v", index, err)
			}
		}
		repeated := &cpb.SubmitRequest{Name: c.name, Items: []*cpb.Item{{Id: []byte("1")}}}
		if response, err := c.Submit(c.ctx, repeated); len(response.GetDuplicateIndexes()) != 1 {
			c.t.Fatalf("the repeated submission returned %v, %v, expected a duplicate", response, err)
		}
		for index := range itemCount {
			claim := testutil.RequireResult(c.Claim(c.ctx, &cpb.ClaimRequest{Name: c.name, Lease: c.grantLease()}))(c.t)
			worker := claim.Contender
			put := &cpb.Operation_Put{Key: []byte("own/result"), Value: make([]byte, 3*valueBytes)}
			request := &cpb.CompleteRequest{
				Key: worker.Key, Lease: worker.Lease, Token: worker.Token, ItemRevision: claim.Job.ItemRevision,
				Operations: []*cpb.Operation{{Request: &cpb.Operation_RequestPut{RequestPut: put}}},
			}
			if index == 0 {
				if _, err := c.Complete(c.ctx, request); !errors.Is(err, rpctypes.ErrGRPCNoSpace) {
					c.t.Fatalf("a completion with a result above its job returned %v", err)
				}
			}
			put.Value = []byte("done")
			testutil.RequireResult(c.Complete(c.ctx, request))(c.t)
		}
	})
}

func TestBarrierOpensInAFullDatabase(t *testing.T) {
	t.Parallel()
	runOnEveryPath(t, []string{"--quota", "1MiB"}, func(*cluster.Cluster) {}, func(c coordinationCaller) {
		sendArrival := func(generation uint64, participant string) error {
			_, err := c.Arrive(c.ctx, &cpb.ArriveRequest{
				Name: fmt.Appendf(nil, "%s-barrier", c.name), Generation: generation, Participant: []byte(participant), ParticipantCount: 2,
			})
			return err
		}
		testutil.RequireNoError(c.t, sendArrival(0, "x"))
		// With the reservation of its copy, the item exceeds the quota.
		item := &cpb.Item{Id: []byte("large"), Value: make([]byte, 600<<10)}
		testutil.RequireResult(c.Submit(c.ctx, &cpb.SubmitRequest{Name: c.name, Items: []*cpb.Item{item}}))(c.t)
		for _, participant := range []string{"x", "y"} {
			testutil.RequireNoError(c.t, sendArrival(0, participant))
		}
		if err := sendArrival(1, "x"); !errors.Is(err, rpctypes.ErrGRPCNoSpace) {
			c.t.Fatalf("a new arrival returned %v, expected %v", err, rpctypes.ErrGRPCNoSpace)
		}
		worker := testutil.RequireResult(c.Claim(c.ctx, &cpb.ClaimRequest{Name: c.name, Lease: c.grantLease()}))(c.t)
		testutil.RequireResult(c.Complete(c.ctx, &cpb.CompleteRequest{
			Key: worker.Contender.Key, Lease: worker.Contender.Lease, Token: worker.Contender.Token, ItemRevision: worker.Job.ItemRevision,
		}))(c.t)
	})
}
