package replica

import (
	"quorate/internal/raft"
	"quorate/internal/state/fsm"
)

// entryHandler is the part of applying an entry that differs between a running replica and a Replayer.
type entryHandler interface {
	// observeEntryStart runs after the effects of the entry's log time. It must not change the state.
	observeEntryStart()
	// applyCommands applies the next entry of type raft.EntryCommands.
	applyCommands() error
}

// applyToMachine makes every change of machine that entry causes. previousMembership is the membership before entry.
// A running replica and a Replayer both use it, because a change that only one made would give later entries other outcomes.
func applyToMachine(machine *fsm.Machine, entry *raft.Entry, previousMembership raft.Membership, handler entryHandler) (raft.ChangeOutcome, error) {
	machine.MemberIDs = machine.MemberIDs[:0]
	for index := range previousMembership {
		machine.MemberIDs = append(machine.MemberIDs, uint64(previousMembership[index].ID))
	}
	machine.BeginEntry(entry.Index, entry.Term, entry.LogTime)
	handler.observeEntryStart()
	if entry.Type == raft.EntryCommands {
		return raft.ChangeOutcome{}, handler.applyCommands()
	}
	outcome := raft.DecodeChangeOutcome(entry)
	if outcome.Membership == nil {
		return outcome, nil
	}
	for _, member := range previousMembership {
		if _, isMember := outcome.Membership.FindMember(member.ID); !isMember {
			machine.WithdrawWaiters(uint64(member.ID))
		}
	}
	// A log's first entry holds the founding members, and so starts a new cluster at its version.
	for _, member := range outcome.Membership {
		machine.RaiseVersion(fsm.Version(member.InitialVersion))
	}
	return outcome, nil
}
