package replica

import (
	"errors"
	"maps"

	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/raft"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/snapshot"
)

// ErrReplayStopped means that Replayer.ObserveStep ended the replay. The machine may then be inside an entry.
var ErrReplayStopped = errors.New("the replay was stopped")

// Step is a part of an entry: a command, the expiry of one lease, or the other effects of log time.
type Step struct {
	// Kind and UserName are zero unless the step is a command.
	Kind     command.Kind
	UserName string
	IsExpiry bool
	// KeepsHolder is the field of a Transfer.
	KeepsHolder bool
}

// Replayer applies committed entries outside a replica. After an error it accepts no further entry.
type Replayer struct {
	Machine *fsm.Machine
	// Position is that of the latest entry, and Membership is the one after it.
	Position   raft.Position
	Membership raft.Membership
	// VerifiesHashes makes ApplyEntries fail if a majority of the replicas had another state.
	VerifiesHashes bool
	// ObserveStep, if set, follows each step. Its result false ends the replay.
	ObserveStep func(Step) (continues bool)

	reader       entryReader
	hashes       hashVerifier
	isCheckpoint bool
	err          error
}

// NewReplayer returns a Replayer that continues from base, or from the start of a log if that is nil.
func NewReplayer(base *snapshot.Snapshot) (*Replayer, error) {
	r := &Replayer{Machine: fsm.New(), hashes: hashVerifier{settingsHashes: map[uint64]uint64{}}}
	r.Machine.ObserveExpiries(func() bool { return r.finishStep(Step{IsExpiry: true}) })
	if base == nil {
		return r, nil
	}
	r.Position = base.Position
	r.Membership = base.Membership
	return r, r.Machine.Restore(base.Image)
}

// GetVerifiedHashCount returns the number of state hashes that equaled those of a majority of the replicas.
func (r *Replayer) GetVerifiedHashCount() int { return r.hashes.verifiedCount }

// AddAuthSettingsHashes takes the replicas' auth.State.GetSettingsHash by auth version, for the verification of hashes.
func (r *Replayer) AddAuthSettingsHashes(hashes map[uint64]uint64) {
	maps.Copy(r.hashes.settingsHashes, hashes)
}

// HasFailed reports whether the replay has ended for good.
func (r *Replayer) HasFailed() bool { return r.err != nil }

// ApplyEntries applies entries, which must continue Position.
func (r *Replayer) ApplyEntries(entries []raft.Entry) error {
	r.reader.unreadEntries = entries
	for index := 0; index < len(entries) && r.err == nil; index++ {
		r.applyEntry(&entries[index])
	}
	for r.Machine.ReclaimMemory() || r.Machine.GetStore().HasPendingDeletion() {
	}
	return r.err
}

func (r *Replayer) applyEntry(entry *raft.Entry) {
	r.isCheckpoint = entry.LogTime/checkpointInterval != r.Position.LogTime/checkpointInterval
	r.Position = raft.Position{Index: entry.Index, Term: entry.Term, LogTime: entry.LogTime}
	// The handler's methods record their errors in r.err.
	outcome, _ := applyToMachine(r.Machine, entry, r.Membership, r)
	if outcome.Membership != nil {
		r.Membership = outcome.Membership
		r.finishStep(Step{})
	}
}

func (r *Replayer) finishStep(step Step) (continues bool) {
	if r.err == nil && r.ObserveStep != nil && !r.ObserveStep(step) {
		r.err = ErrReplayStopped
	}
	return r.err == nil
}

func (r *Replayer) observeEntryStart() {
	if r.isCheckpoint && r.VerifiesHashes {
		r.hashes.recordCheckpoint(r.Position.Index, r.Machine)
	}
	r.finishStep(Step{})
}

func (r *Replayer) applyCommands() error {
	content := r.reader.takeContent()
	for _, report := range content.hashReports {
		if r.err == nil {
			r.err = r.hashes.checkReport(report, r.Membership)
		}
	}
	if r.ObserveStep == nil {
		r.reader.applyCommands(r.Machine, content.commandCount, nil)
		return nil
	}
	for count := content.commandCount; count > 0 && r.err == nil; count-- {
		r.reader.decodeIfNeeded(r.Machine)
		next := r.Machine.PeekDecoded()
		step := Step{Kind: next.Kind, UserName: string(next.Name)}
		if next.Kind == command.KindTransfer {
			var request coordinationpb.TransferRequest
			step.KeepsHolder = proto.Unmarshal(next.Request, &request) == nil && request.KeepsHolder
		}
		r.Machine.ApplyDecoded(1, nil)
		r.finishStep(step)
	}
	return nil
}
