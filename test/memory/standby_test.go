package memory

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"quorate/api/coordinationpb"
	"quorate/internal/service/archive"
	"quorate/internal/state/command"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const burstValueBytes = 1 << 20

// copyItem makes apply copy an item into the key of a worker, which it then deletes.
func copyItem(writer clusterWriter, leaseID int64) error {
	var claim coordinationpb.ClaimResponse
	request := &coordinationpb.ClaimRequest{Name: []byte("burst"), Lease: leaseID}
	if err := writer.invokeMethod(writer.ctx, coordinationpb.Coordination_Claim_FullMethodName, request, &claim); err != nil {
		return err
	}
	release := &coordinationpb.ReleaseRequest{Key: claim.Contender.Key, Lease: leaseID, Token: claim.Contender.Token}
	return writer.sendRequest(command.KindRelease, release)
}

func waitForStandby(t *testing.T, standby *cluster.Replica, revision int64) {
	t.Helper()
	for status := new(archive.StandbyStatus); status.Revision < revision; time.Sleep(time.Second) {
		if !standby.IsRunning() {
			t.Fatal("the standby has exited")
		}
		// The command fails until the standby has a state.
		output, _ := cluster.RunQuorate("standby", "status", "--json", "--data-dir", standby.DataDirectory)
		_ = json.Unmarshal([]byte(output), status)
	}
}

func TestStandbyReplaysBurstOfCopiesWithinFormula(t *testing.T) {
	const itemCount = 32
	limitBytes := requireLimitBytes(t)
	options := buildOptions(limitBytes)
	options.ReplicaCount = 1
	c := cluster.Start(t, options)
	leader := c.WaitForLeader()
	client := leader.NewClient()
	writer := clusterWriter{t.Context(), client.ActiveConnection()}
	for index := range itemCount {
		item := &coordinationpb.Item{Id: fmt.Append(nil, index), Value: make([]byte, burstValueBytes-1024)}
		testutil.RequireNoError(t, writer.sendRequest(command.KindSubmit, &coordinationpb.SubmitRequest{
			Name: []byte("burst"), Items: []*coordinationpb.Item{item}, MaxAttempts: math.MaxInt32,
		}))
	}
	for leaseID := range int64(itemCount) {
		testutil.RequireNoError(t, grantLease(writer, leaseID+1))
	}
	if err := addBatchesUntilRefusal(writer, addKeys); !errors.Is(rpctypes.Error(err), rpctypes.ErrNoSpace) {
		t.Fatalf("the first refusal is %v, expected a full quota", err)
	}
	location := t.TempDir()
	arguments := slices.Concat([]string{"archive", "run", "--archive", location}, c.BuildClientFlags(c.GetEndpoints()...))
	cluster.NewProcess(t, "archiver", arguments...).Start()
	standby := cluster.New(t, options).Replicas[0]
	standby.Arguments = append(standby.Arguments, "--standby-of", location)
	standby.Start()
	getRevision := func() int64 { return testutil.RequireResult(leader.GetStatus())(t).Header.Revision }
	waitForStandby(t, standby, getRevision())

	// The standby finds the whole burst in the archive. Its copies take twice the limit.
	standby.Pause()
	var workers errgroup.Group
	for leaseID := range int64(itemCount) {
		workers.Go(func() (err error) {
			for count := 2 * limitBytes / burstValueBytes / itemCount; count > 0 && err == nil; count-- {
				err = copyItem(writer, leaseID+1)
			}
			return err
		})
	}
	testutil.RequireNoError(t, workers.Wait())
	standby.Resume()
	waitForStandby(t, standby, getRevision())
	formulaBytes := computePeakLimitBytes(t, leader, limitBytes)
	checkPeak(t, leader, "as the leader", formulaBytes)
	checkPeak(t, standby, "as the standby", formulaBytes)
}
