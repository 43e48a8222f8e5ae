package replica

import (
	"quorate/internal/raft"
	"quorate/internal/storage/wal"
)

// replayFromDisk applies the committed entries of a log that is too long for memory, one extent at a time, and loads the others.
// state is then the same as with a snapshot at the last applied entry. Followers get the earlier entries from the WAL.
func (r *Replica) replayFromDisk(log *wal.Log, state *raft.RecoveredState) error {
	defer r.config.Snapshots.Progress.StartTask("replaying the log", 0).Finish()
	for r.lifetime.Err() == nil && state.Base.Index < state.HardState.Commit {
		entries, err := log.ReadRecovered(state.Entries[:state.HardState.Commit-state.Base.Index])
		if err != nil {
			return err
		}
		// Run reports a removal or a divergence, as it does for a shorter log.
		if err := r.apply.runApplyTask(&applyTask{entries: entries}); err != nil {
			r.stop(err)
		}
		state.Entries = state.Entries[r.apply.position.Index-state.Base.Index:]
		state.Base, state.Membership = r.apply.position, *r.appliedMembership.Load()
	}
	for remaining := state.Entries; len(remaining) > 0; {
		entries, err := log.ReadRecovered(remaining)
		if err != nil {
			return err
		}
		remaining = remaining[copy(remaining, entries):]
	}
	return nil
}
