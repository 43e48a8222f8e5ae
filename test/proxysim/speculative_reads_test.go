package proxysim

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/raft"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

// consensusView is what a replica's process knows of the consensus. A replica that is not connected keeps its view.
type consensusView struct {
	report raft.TermReport
	// quorum is not nil while the replica takes itself for the leader. commitCount is then its commit index.
	quorum      *raft.ReadQuorum
	commitCount int
}

// resetView follows a start of the process.
func (r *replica) resetView() {
	r.cluster.startCount++
	r.view = consensusView{report: raft.TermReport{Term: r.cluster.term}}
	binary.LittleEndian.PutUint64(r.view.report.Incarnation[:], r.cluster.startCount)
}

// updateViews follows each election and commit. Every replica but the deposed leader counts as a voter of the new one.
func (c *cluster) updateViews() {
	if !c.allowsSpeculation {
		return
	}
	quorum := &raft.ReadQuorum{Term: c.term, Leader: c.leader.view.report.Incarnation, RequiredCount: replicaCount / 2}
	for _, r := range c.replicas {
		if r.isConnected() || r.view.quorum == nil {
			r.view.report.Term = c.term
			r.view.quorum = nil
		}
		if r != c.leader {
			quorum.Voters = append(quorum.Voters, r.view.report.Incarnation)
		}
	}
	c.leader.view.quorum = quorum
	c.leader.view.commitCount = len(c.log)
}

func (r *replica) describeSpeculation(status *batchrpc.Status) {
	status.IsVoter = !r.isPreviousRelease
	if r.view.quorum != nil && !r.isPreviousRelease {
		status.ReadCapacity = unlimitedCapacity
		status.RequiredVoterCount = r.view.quorum.RequiredCount
		status.PeerRoundTrip = commitInterval
	}
}

func (r *replica) handleTermQuery(flushQueue *rpc.FlushQueue, call rpc.Call, request []byte) {
	if r.isPreviousRelease {
		r.world.reportViolation("protocol", "%s runs release 0.4, and has received a term query", r.address)
	}
	if !testutil.RequireResult(batchrpc.DecodeTermQuery(request))(r.world.t) {
		call.Reply(flushQueue, batchrpc.EncodeTermAnswer(r.view.report, nil))
		return
	}
	r.addProposal(true, &proposal{onApply: func(flushQueue *rpc.FlushQueue, _ *fsm.Result) {
		call.Reply(flushQueue, batchrpc.EncodeTermAnswer(r.view.report, r.view.quorum))
	}})
}

// awaitCommitCount runs answerRead once the replica has applied commitCount entries.
func (r *replica) awaitCommitCount(flushQueue *rpc.FlushQueue, commitCount int, answerRead func(*rpc.FlushQueue, *fsm.Result)) {
	if r.appliedCount >= commitCount {
		answerRead(flushQueue, nil)
		return
	}
	flushQueue.RunAfter(commitInterval/4, func(flushQueue *rpc.FlushQueue) {
		r.awaitCommitCount(flushQueue, commitCount, answerRead)
	})
}

// newBusyWorld returns a world whose proxies have enough reads to send them to the leader.
func newBusyWorld(t *testing.T, seed uint64) *world {
	const readInterval = 300 * time.Microsecond
	w := newWorld(t, seed)
	w.keyCount = maxKeyCount
	w.cluster.allowsSpeculation = true
	for _, host := range w.hosts {
		writer, reader := host.workers[0], host.workers[1]
		writer.meanInterval = 20 * time.Millisecond
		writer.runCalls()
		var runReads func()
		runReads = func() {
			if writer.meanInterval != 0 {
				w.runAfter(readInterval, runReads)
			}
			if reader.tryConnect() {
				reader.startRead(0)
			}
		}
		runReads()
	}
	return w
}

func (w *world) requireSpeculation(isExpected bool, state string) {
	previousCount := w.cluster.speculativeCount
	w.advanceTime(200 * time.Millisecond)
	if count := w.cluster.speculativeCount - previousCount; (count > 0) != isExpected {
		w.t.Fatalf("%s, %d reads were speculative; expected some: %t", state, count, isExpected)
	}
}

// The leader loses its peers but not its proxies, and goes on answering speculatively. Its successor commits.
func TestDeposedLeaderServesNoStaleSpeculativeRead(t *testing.T) {
	for index := range *seedCount / 8 {
		t.Run(fmt.Sprint(*firstSeed+index), func(t *testing.T) {
			t.Parallel()
			w := newBusyWorld(t, *firstSeed+index)
			w.advanceTime(2 * time.Second)
			w.requireSpeculation(true, "before the fault")
			// The election and a write take no time, so the proxies have no warning.
			request := w.hosts[0].workers[0].encodeMessage(&pb.PutRequest{Key: []byte("foreign")})
			foreignPut := command.Append(nil, command.KindPut, auth.Identity{}, request)
			c := w.cluster
			c.leader.isolationEndTime = w.now + time.Second
			c.leaderContactTime -= electionTimeout
			for range 100 {
				w.advanceTime(commitInterval)
				c.leader.addProposal(true, &proposal{command: foreignPut, onApply: func(*rpc.FlushQueue, *fsm.Result) {}})
			}
			w.advanceTime(time.Second)
			w.checkLiveness()
		})
	}
}

func TestRandomSeedsWithSpeculativeReads(t *testing.T) {
	const faultDuration = 8 * time.Second
	faults := []fault{{"isolation from the peers", time.Second, func(w *world, duration time.Duration) func() {
		pickRandom(w, w.cluster.replicas...).isolationEndTime = w.now + duration
		return nil
	}}, {"kill", time.Second, killUpstream}, {"restore", 0, func(w *world, _ time.Duration) func() {
		w.restoreCluster()
		return nil
	}}, {"pause", 100 * time.Millisecond, func(w *world, duration time.Duration) func() {
		return pauseProcess(w.pickUpstream(), duration)
	}}}
	for index := range *seedCount / 8 {
		t.Run(fmt.Sprint(*firstSeed+index), func(t *testing.T) {
			t.Parallel()
			w := newBusyWorld(t, *firstSeed+index)
			for _, r := range w.cluster.replicas {
				r.isPreviousRelease = w.drawChance(10)
				r.maxResponseDelay = pickRandom(w, 0, 3*time.Millisecond)
			}
			w.advanceTime(time.Second)
			w.runFaults(faults, recoveryTime, w.now+faultDuration)
			w.advanceTime(faultDuration)
			w.checkLiveness()
		})
	}
}

// A barrier on the leader confirms the reads that were waiting for the voters.
func TestFrozenVotersDelayNoSpeculativeReadForLong(t *testing.T) {
	const maxReadLatency = 40 * time.Millisecond
	t.Parallel()
	w := newBusyWorld(t, 0)
	w.advanceTime(2 * time.Second)
	w.requireSpeculation(true, "before the fault")
	firstIndex := len(w.calls)
	for _, r := range w.cluster.replicas[1:] {
		pauseProcess(r.machine, 100*time.Millisecond)
	}
	w.advanceTime(5 * time.Millisecond)
	calls := w.calls[firstIndex:]
	w.advanceTime(maxReadLatency)
	for _, c := range calls {
		if c.kind == "range" && (!c.hasEnded || c.err != nil) {
			t.Fatalf("%v has ended within %v: %t, with %v", c, maxReadLatency, c.hasEnded, c.err)
		}
	}
	w.advanceTime(100 * time.Millisecond)
	w.requireSpeculation(true, "after the fault")
}
