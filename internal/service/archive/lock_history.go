package archive

import (
	"bytes"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/replica"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
)

// EndReason says why a holder lost its lock.
type EndReason string

// The reasons. EndReleased includes a deletion of the key and a revocation of the lease, by any client.
const (
	EndReleased      EndReason = "released"
	EndExpired       EndReason = "expired"
	EndBroken        EndReason = "broken"
	EndProcessExited EndReason = "process exited"
	// EndTransferred means that the same token continues on the lease of another holder.
	EndTransferred EndReason = "transferred"
	// EndNone marks a holder at the end of the archive.
	EndNone EndReason = "held"
	// EndUnknown marks a holder at the start of a gap.
	EndUnknown EndReason = "unknown"
)

// Tenure is the time for which one key on one lease held a lock. If its holder has moved the key to another lease of
// its own, Lease is the last one.
type Tenure struct {
	Key      []byte
	Token    int64
	Lease    int64
	Owner    []byte
	UserName string
	// A transfer keeps the key's value and its user. FormerOwner then has that value in place of Owner, and UserName is
	// empty, unless the new holder writes its own.
	FormerOwner []byte
	// With HasEarlierBegin, BeginTime is that of the base in which the holder was found.
	BeginTime       time.Time
	HasEarlierBegin bool
	// EndTime is zero for EndNone and EndUnknown.
	EndTime time.Time
	Reason  EndReason
	// HasLateTime means that BeginTime or EndTime is only an upper bound, because no archiver saw that entry commit.
	HasLateTime bool
	// EndUserName made the command that ended or broke the tenure. It is empty without auth.
	EndUserName string

	hasNotice, isBroken bool
	// isInherited means that the key still has the value of FormerOwner.
	isInherited bool
}

// LockHistory lists the tenures of one lock in the order of their grants.
type LockHistory struct {
	Tenures []*Tenure
	// FirstTime and LastTime bound the part of the archive that was read.
	FirstTime, LastTime time.Time
	Gaps                []*GapError
}

// ReadLockHistory returns the tenures of the lock name that did not end before since.
// With an error, it returns those up to the entry that it could not read.
func (a *Archive) ReadLockHistory(ctx context.Context, name []byte, since time.Time) (history LockHistory, _ error) {
	bases, err := a.ListBases(ctx)
	if err != nil {
		return history, err
	}
	for len(bases) > 1 && !bases[1].Time.After(since) {
		bases = bases[1:]
	}
	var recorder *tenureRecorder
	err = a.followAcrossGaps(ctx, bases, func(follower *Follower) {
		if history.FirstTime.IsZero() {
			history.FirstTime = follower.GetTime()
		}
		recorder = startTenureRecorder(follower, name, since)
	}, func(follower *Follower, gap *GapError) {
		history.LastTime = follower.GetCompleteTime()
		if gap != nil {
			history.Gaps = append(history.Gaps, gap)
			for _, tenure := range recorder.openTenures {
				tenure.Reason = EndUnknown
			}
		}
		recorder.dropEarlyTenures()
		history.Tenures = append(history.Tenures, recorder.tenures...)
	})
	return history, err
}

// tenureRecorder compares the holders of a lock after each step. The step that removes a holder gives the reason.
type tenureRecorder struct {
	follower *Follower
	name     []byte
	since    time.Time
	revision int64
	// tenures includes openTenures.
	tenures, openTenures []*Tenure
	holders              []fsm.Holder
}

func startTenureRecorder(follower *Follower, name []byte, since time.Time) *tenureRecorder {
	r := &tenureRecorder{follower: follower, name: name, since: since}
	r.recordStep(replica.Step{})
	for _, tenure := range r.tenures {
		tenure.HasEarlierBegin = true
	}
	follower.ObserveStep = r.recordStep
	return r
}

func (r *tenureRecorder) recordStep(step replica.Step) (continues bool) {
	// A Break can give notice without a write.
	if r.follower.GetRevision() == r.revision && step.Kind != command.KindBreak {
		return true
	}
	r.revision = r.follower.GetRevision()
	r.holders = r.follower.Machine.AppendHolders(r.holders[:0], r.name)
	newHolders := r.holders
	var transferredTokens []int64
	r.openTenures = slices.DeleteFunc(r.openTenures, func(tenure *Tenure) bool {
		index := slices.IndexFunc(newHolders, func(holder fsm.Holder) bool {
			return holder.CreateRevision == tenure.Token && bytes.Equal(holder.Key, tenure.Key)
		})
		if index >= 0 && step.KeepsHolder {
			tenure.Lease = newHolders[index].Lease
		}
		if index < 0 || newHolders[index].Lease != tenure.Lease {
			r.endTenure(tenure, step, index >= 0)
			if index >= 0 && step.Kind == command.KindTransfer {
				transferredTokens = append(transferredTokens, tenure.Token)
			}
			return true
		}
		if tenure.isInherited {
			tenure.recordOwner(getOwner(&newHolders[index]), step)
		}
		if newHolders[index].HasNotice && !tenure.hasNotice {
			tenure.hasNotice = true
			tenure.isBroken = true
			tenure.EndUserName = step.UserName
		}
		// Both lists are usually in one order, so the search ends at once.
		newHolders[index] = newHolders[0]
		newHolders = newHolders[1:]
		return false
	})
	for index := range newHolders {
		r.beginTenure(&newHolders[index], slices.Contains(transferredTokens, newHolders[index].CreateRevision))
	}
	return true
}

// getOwner returns a copy of the text that identifies holder.
func getOwner(holder *fsm.Holder) []byte {
	var job coordinationpb.Job
	if holder.IsWorker && proto.Unmarshal(holder.Value, &job) == nil {
		return job.Owner
	}
	return bytes.Clone(holder.Value)
}

// recordOwner ends the inheritance if step has replaced the former owner's text.
func (t *Tenure) recordOwner(owner []byte, step replica.Step) {
	if !bytes.Equal(owner, t.FormerOwner) {
		t.Owner = owner
		t.UserName = step.UserName
		t.FormerOwner = nil
		t.isInherited = false
	}
}

func (r *tenureRecorder) beginTenure(holder *fsm.Holder, isInherited bool) {
	tenure := &Tenure{
		Key: bytes.Clone(holder.Key), Token: holder.CreateRevision, Lease: holder.Lease,
		BeginTime: r.follower.GetTime(), Reason: EndNone, hasNotice: holder.HasNotice, isInherited: isInherited,
		HasLateTime: r.follower.mayBeLate(),
	}
	if isInherited {
		tenure.FormerOwner = getOwner(holder)
	} else {
		tenure.Owner = getOwner(holder)
		tenure.UserName = holder.UserName
	}
	// A restore also makes leases unrenewable, but it deletes all keys other than the lock's own name.
	tenure.isBroken = holder.HasNotice && !bytes.Equal(holder.Key, r.name)
	if len(r.tenures) == cap(r.tenures) && tenure.BeginTime.Before(r.since) {
		r.dropEarlyTenures()
	}
	r.tenures = append(r.tenures, tenure)
	r.openTenures = append(r.openTenures, tenure)
}

func (r *tenureRecorder) endTenure(tenure *Tenure, step replica.Step, hasNewLease bool) {
	tenure.EndTime = r.follower.GetTime()
	tenure.HasLateTime = tenure.HasLateTime || r.follower.mayBeLate()
	if tenure.isBroken {
		tenure.Reason = EndBroken
		return
	}
	tenure.EndUserName = step.UserName
	switch {
	case hasNewLease:
		tenure.Reason = EndTransferred
	case step.Kind == command.KindBreak:
		tenure.Reason = EndBroken
	case step.IsExpiry:
		tenure.Reason = EndExpired
	case step.Kind == command.KindUpdateBinding:
		tenure.Reason = EndProcessExited
	default:
		tenure.Reason = EndReleased
	}
}

func (r *tenureRecorder) dropEarlyTenures() {
	r.tenures = slices.DeleteFunc(r.tenures, func(tenure *Tenure) bool {
		return !tenure.EndTime.IsZero() && tenure.EndTime.Before(r.since)
	})
}
