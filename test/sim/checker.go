package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/raft"
	"quorate/internal/state/fsm"
	"quorate/test/lockcheck"
)

// The names under which violations are reported.
const (
	checkerDurability      = "durability"
	checkerLinearizability = "linearizability"
	checkerRevisions       = "revisions"
	checkerWatches         = "watches"
	checkerExpiry          = "expiry"
	checkerLocks           = "locks"
	checkerMinority        = "minority"
	checkerSingleLeader    = "single leader"
	checkerStateHash       = "state hash"
	checkerLiveness        = "liveness"
)

// violation is the panic value that ends a run.
type violation struct{ checkerName, description string }

func reportViolation(checkerName, format string, arguments ...any) {
	panic(violation{checkerName, fmt.Sprintf(format, arguments...)})
}

type leaderIdentity struct {
	id          raft.MemberID
	incarnation raft.Incarnation
}

type appliedState struct {
	hash     uint64
	revision int64
	logTime  time.Duration
}

// checker compares what clients and replicas report with one reference history. Revisions
// order all operations, so linearizability needs no search: each result must match the
// history at a revision that is at least the last one applied anywhere before the request.
type checker struct {
	cluster *cluster
	history history
	writes  map[string]*write
	leases  map[int64]*leaseRecord
	// releasedTokens holds the fencing tokens whose holders have asked to unlock.
	releasedTokens map[int64]bool
	lockRecord     lockcheck.Record

	submittedOperations, completedOperations []*operation

	leaders       map[uint64]leaderIdentity
	appliedStates map[uint64]appliedState
	partialHashes map[uint64]uint64
	// appliedIndex is the highest of any replica, and the next two fields are those at that index.
	appliedIndex   uint64
	appliedLogTime time.Duration
	membership     raft.Membership
	// voterSets holds the voters of every applied membership.
	voterSets [][]raft.MemberID
	// commitBoundMessage carries the highest commit bound that any node has sent.
	commitBoundMessage raft.Message
	// version is the highest cluster version that any replica has applied.
	version fsm.Version
	logTime logTimeChecker
	// replacedNames holds the voters that spares have begun to replace.
	replacedNames map[string]bool
	// minVoterCount is a lower bound of the voters of every membership so far, committed or not.
	minVoterCount int
	// acknowledgedIndexes holds the highest committed index that each node has reported as saved.
	acknowledgedIndexes [maxNodeCount]uint64
}

func newChecker(c *cluster) checker {
	return checker{
		cluster: c, history: history{revisions: make([][]change, 2), keys: map[string][]change{}},
		writes: map[string]*write{}, leases: map[int64]*leaseRecord{}, releasedTokens: map[int64]bool{},
		leaders: map[uint64]leaderIdentity{}, appliedStates: map[uint64]appliedState{}, partialHashes: map[uint64]uint64{}, minVoterCount: c.config.replicaCount,
		replacedNames:      map[string]bool{},
		commitBoundMessage: raft.Message{Type: raft.MessageCommitBound},
		lockRecord:         lockcheck.Record{Names: lockNames},
	}
}

func (k *checker) registerWrite(w *write) {
	w.name = fmt.Sprint("v", len(k.writes))
	if w.value = w.name; k.cluster.config.hasLargeValues {
		w.value += drawValuePadding(k.cluster.random)
	}
	k.writes[w.value] = w
	if w.isDelete && strings.HasPrefix(w.key, lockPrefix) {
		k.releasedTokens[w.guardRevision] = true
	}
}

func (k *checker) observeMessage(m *raft.Message) {
	if m.CommitBound.Index > k.commitBoundMessage.CommitBound.Index {
		k.commitBoundMessage.From, k.commitBoundMessage.CommitBound = m.From, m.CommitBound
	}
	if m.Type >= raft.MessageTermQuery || m.OfferedSequence != 0 {
		k.cluster.counters["message of version 2"]++
	}
	if m.Type == raft.MessageAppend {
		k.checkSingleLeader(m)
	} else if m.Type == raft.MessageAppendResponse && m.IsVerified {
		k.acknowledgedIndexes[m.From-1] = max(k.acknowledgedIndexes[m.From-1], min(m.MatchIndex, m.Commit))
	}
}

// checkWitness requires that a replica starts verified only with the committed entries that it acknowledged.
func (k *checker) checkWitness(n *node) {
	if status := n.replica.GetStatus(); status.IsVerified && !n.hasStaleWitness && !n.hasTwoMachines && status.LastIndex < k.acknowledgedIndexes[n.id-1] {
		reportViolation(checkerDurability, "n%d starts verified with last index %d, but acknowledged index %d",
			n.id, status.LastIndex, k.acknowledgedIndexes[n.id-1])
	}
}

// checkSingleLeader also forbids that two processes of one member lead the same term.
func (k *checker) checkSingleLeader(m *raft.Message) {
	sender := leaderIdentity{m.From, m.Incarnation}
	if leader, isKnown := k.leaders[m.Term]; !isKnown {
		k.leaders[m.Term] = sender
		k.cluster.counters["election"]++
	} else if leader != sender {
		reportViolation(checkerSingleLeader, "term %d is led by %x and by %x", m.Term, leader, sender)
	}
}

// observeAppliedState requires that all replicas have the same state at the same index.
func (k *checker) observeAppliedState(n *node) {
	status, machine := n.replica.GetStatus(), n.replica.GetMachine()
	k.version = max(k.version, machine.GetVersion())
	if expected, isKnown := k.partialHashes[status.AppliedIndex]; !isKnown {
		k.partialHashes[status.AppliedIndex] = machine.GetPartialHash()
	} else if actual := machine.GetPartialHash(); actual != expected {
		reportViolation(checkerStateHash, "n%d has the partial hash %x at index %d, expected %x", n.id, actual, status.AppliedIndex, expected)
	}
	// GetHash would complete a pending range delete. A later step does that.
	if !machine.GetStore().HasPendingDeletion() {
		actual := appliedState{machine.GetHash(), machine.GetStore().GetRevision(), machine.GetLogTime()}
		if expected, isKnown := k.appliedStates[status.AppliedIndex]; !isKnown {
			k.appliedStates[status.AppliedIndex] = actual
		} else if actual != expected {
			reportViolation(checkerStateHash, "n%d has state %+v at index %d, expected %+v", n.id, actual, status.AppliedIndex, expected)
		}
	}
	if status.AppliedIndex > k.appliedIndex {
		k.appliedIndex, k.appliedLogTime = status.AppliedIndex, machine.GetLogTime()
		k.recordMembership(status.Membership)
	}
}

func (k *checker) recordMembership(membership raft.Membership) {
	if slices.Equal(membership, k.membership) {
		return
	}
	var voterIDs []raft.MemberID
	for _, member := range membership {
		if !member.IsLearner {
			voterIDs = append(voterIDs, member.ID)
		}
	}
	k.checkReplacements(membership)
	k.membership, k.voterSets = membership, append(k.voterSets, voterIDs)
}

func (k *checker) checkRemoval(n *node) {
	if !k.cluster.getNode(n.id).isRemovalRequested && !k.cluster.isReplacedBySpare(n.id) {
		reportViolation(checkerLiveness, "n%d stopped as removed, which nobody requested", n.id)
	}
}

// checkPendingOperations requires that the process of n has completed every request that it accepted.
func (k *checker) checkPendingOperations(n *node) {
	k.submittedOperations = slices.DeleteFunc(k.submittedOperations, func(o *operation) bool { return o.isDone })
	for _, o := range k.submittedOperations {
		if o.replica == n.replica {
			reportViolation(checkerLiveness, "%s was never completed", o.description)
		}
	}
}

func (k *checker) checkCompletedOperations() {
	for _, o := range k.completedOperations {
		if k.cluster.trace != nil {
			k.cluster.tracef("%s: revision %d, error %v", o.description, o.revision, o.err)
		}
		if o.err != nil {
			k.cluster.counters["failed operation"]++
			continue
		}
		k.cluster.counters["successful operation"]++
		o.checkSuccess(o)
		if !o.isSpeculative() {
			k.checkMajorityContact(o)
		}
		if o.evaluate == nil {
			k.checkLogTimeProgress(o)
		}
	}
	k.completedOperations = k.completedOperations[:0]
}

// checkMajorityContact requires that messages from a majority, sent after the request, caused
// its success. A read under the leader lease may use messages that are one promise older.
func (k *checker) checkMajorityContact(o *operation) {
	minSendTime, contactCount := o.sendTime, 1
	if o.evaluate != nil && k.cluster.config.useLeaderLease {
		minSendTime -= k.cluster.config.electionTimeout
	}
	for _, peer := range k.cluster.nodes {
		if peer.id != o.node.id && o.node.contactTimes[peer.id-1] >= minSendTime {
			contactCount++
		}
	}
	if contactCount <= k.minVoterCount/2 {
		reportViolation(checkerMinority, "%s succeeded with %d of at least %d voters", o.description, contactCount, k.minVoterCount)
	}
}

func (k *checker) checkRevisionBounds(o *operation, minRevision int64) {
	if o.revision < minRevision || o.revision > k.history.getLastRevision() {
		reportViolation(checkerLinearizability, "%s returned revision %d, expected %d to %d", o.description, o.revision, minRevision, k.history.getLastRevision())
	}
}

func (k *checker) checkWrite(o *operation, w *write, response *pb.TxnResponse) {
	k.checkRevisionBounds(o, o.minRevision)
	var isConsistent bool
	switch {
	case !response.GetSucceeded():
		k.checkGuard(w, o.revision, false)
		w.isRejected, isConsistent = true, w.revision == 0
	case !w.isDelete:
		isConsistent = w.revision == o.revision
	case response.GetResponses()[0].GetResponseDeleteRange().GetDeleted() == 0:
		isConsistent = k.history.getVersion(w.key, o.revision) == version{}
	default:
		k.checkRevisionBounds(o, o.minRevision+1)
		k.checkGuard(w, o.revision-1, true)
		isConsistent = slices.Equal(k.history.revisions[o.revision], []change{{key: w.key, revision: o.revision}})
	}
	if !isConsistent {
		reportViolation(checkerRevisions, "%s returned %v, but that revision holds %+v", o.description, response, k.history.revisions[o.revision])
	}
}

// checkGuard compares the outcome of a write's condition with the history. For
// a lock key this is mutual exclusion (guardRevision 0) and fencing (a token).
func (k *checker) checkGuard(w *write, revision int64, hasSucceeded bool) {
	guard := k.history.getVersion(w.guardKey, revision)
	actualRevision, checkerName := guard.modRevision, checkerLinearizability
	if w.guardTarget == pb.Compare_CREATE {
		actualRevision, checkerName = guard.createRevision, checkerLocks
	}
	if hasSucceeded != (actualRevision == w.guardRevision) {
		reportViolation(checkerName, "write %s conditional on revision %d of %s has success %t, but the key is %+v at revision %d",
			w.name, w.guardRevision, w.guardKey, hasSucceeded, guard, revision)
	}
}

// checkFinalState compares a converged replica's keys with the history.
func (k *checker) checkFinalState(n *node) {
	store := n.replica.GetMachine().GetStore()
	for key := range k.history.keys {
		keyValue, _, revision := store.GetLatest([]byte(key))
		if actual, expected := convertKeyValue(&keyValue), k.history.getVersion(key, k.history.getLastRevision()); actual != expected {
			reportViolation(checkerDurability, "n%d ends with %s as %+v at revision %d, expected %+v", n.id, key, actual, revision, expected)
		}
	}
}
