package proxy

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestElectionCallsHoldNoDataUnderTheirName(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes, callCount = 48, 1 << 20, 6
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	proxy, client, ctx := c.StartProxy(), c.NewClient(), newContext(t)
	for index := range keyCount {
		testutil.RequireResult(client.Put(ctx, fmt.Sprint("name/", index), strings.Repeat("v", valueBytes)))(t)
	}
	election, request := v3electionpb.NewElectionClient(dialWithoutRetries(t, proxy.ClientAddress)), &v3electionpb.LeaderRequest{Name: []byte("name")}
	leaseID := int64(testutil.RequireResult(client.Grant(ctx, 600))(t).ID)
	testutil.RequireResult(election.Campaign(ctx, &v3electionpb.CampaignRequest{Name: request.Name, Lease: leaseID}))(t)
	checkLeader := func(response *v3electionpb.LeaderResponse, err error) error {
		if err == nil && response.Kv.Lease != leaseID {
			return fmt.Errorf("leader is %q, expected the key of lease %x", response.Kv.Key, leaseID)
		}
		return err
	}
	var calls errgroup.Group
	for range callCount {
		observation := testutil.RequireResult(election.Observe(ctx, request))(t)
		calls.Go(func() error { return checkLeader(observation.Recv()) })
		calls.Go(func() error { return checkLeader(election.Leader(ctx, request)) })
	}
	testutil.RequireNoError(t, calls.Wait())
	if peakBytes := readPeakMemoryBytes(t, proxy.Process); peakBytes > callCount*keyCount*valueBytes {
		t.Errorf("the proxy had %d MiB, over half of the data that its calls read", peakBytes>>20)
	}
}

func TestObserversOfLargeValuesAreRefusedAtTheLimit(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=1GiB"}})
	ctx, address := newContext(t), c.Replicas[0].ClientAddress
	leaseID := int64(testutil.RequireResult(c.NewClient().Grant(ctx, 600))(t).ID)
	heavy, other := v3electionpb.NewElectionClient(dialWithoutRetries(t, address)), v3electionpb.NewElectionClient(dialWithoutRetries(t, address))
	campaign := &v3electionpb.CampaignRequest{Name: []byte("large"), Lease: leaseID, Value: make([]byte, 1<<20)}
	testutil.RequireResult(heavy.Campaign(ctx, campaign))(t)
	var observeErr error
	for count := 0; count <= 64 && observeErr == nil; count++ {
		_, observeErr = testutil.RequireResult(heavy.Observe(ctx, &v3electionpb.LeaderRequest{Name: campaign.Name}))(t).Recv()
	}
	if status.Code(observeErr) != codes.ResourceExhausted || !regexp.MustCompile(`output memory limit of 64 MiB|too many requests`).MatchString(observeErr.Error()) {
		t.Errorf("Observe returned %v, expected a refusal that names its limit", observeErr)
	}
	// Every admitted call waits, so the first result is a refusal.
	const campaignCount = 12
	campaign.Lease = int64(testutil.RequireResult(c.NewClient().Grant(ctx, 600))(t).ID)
	campaignErrors := make(chan error, campaignCount)
	for range campaignCount {
		go func() {
			_, err := heavy.Campaign(ctx, campaign)
			campaignErrors <- err
		}()
	}
	if err := <-campaignErrors; !strings.Contains(fmt.Sprint(err), "output memory limit of 64 MiB") {
		t.Errorf("Campaign returned %v, expected the memory limit", err)
	}
	testutil.RequireResult(other.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("other"), Lease: leaseID, Value: make([]byte, 64<<10)}))(t)
}

func TestSecondRequestEndsObserve(t *testing.T) {
	t.Parallel()
	conn := dialWithoutRetries(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).Replicas[0].ClientAddress)
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	stream := testutil.RequireResult(conn.NewStream(newContext(t), description, v3electionpb.Election_Observe_FullMethodName))(t)
	for range 2 {
		testutil.RequireNoError(t, stream.SendMsg(&v3electionpb.LeaderRequest{Name: []byte("name")}))
	}
	if err := stream.RecvMsg(new(v3electionpb.LeaderResponse)); status.Code(err) != codes.Internal {
		t.Errorf("error is %v, expected a cardinality violation", err)
	}
}
