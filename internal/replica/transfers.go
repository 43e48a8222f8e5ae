package replica

import (
	"context"
	"crypto/rand"
	"io"

	"quorate/internal/raft"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/snapshot"
)

const (
	// StateOverheadPercent is the memory of indexes and dead records, relative to that of the keys and the history.
	StateOverheadPercent = 25
	// TransferReserveDivisor gives the share of Config.MaxStateBytes that transfers may use however large the state is.
	TransferReserveDivisor = 32
	// expectedStreamCount outgoing streams share the spare memory: two backups, and two followers of five replicas.
	expectedStreamCount = 4
)

// transfers keeps the snapshots that a replica sends and receives within Config.MaxStateBytes.
type transfers struct {
	snapshots           *snapshot.Store
	machine             *fsm.Machine
	maxStateBytes       int64
	installReserveBytes int64
	getMaxReplayedBytes func() int64
}

// getMaxReplayedBytes returns the size to which the replay of the recovered log can take the state, or 0 after that
// replay. The size of the log is no bound, because a command can add 50 times its length.
func (r *Replica) getMaxReplayedBytes() int64 {
	if r.config.QuotaBytes == 0 || r.appliedIndex.Load() >= r.recoveredCommitIndex {
		return 0
	}
	return r.config.QuotaBytes + r.config.HistoryBytes
}

func (t *transfers) getStateBytes() int64 {
	sizes := t.machine.GetStore().GetSizes()
	return sizes.AllocatedBytes + max(t.machine.GetDataBytes()-t.machine.GetReservedBytes()-sizes.LiveBytes, 0)
}

// getAccountedBytes returns the size to which StateOverheadPercent refers.
func (t *transfers) getAccountedBytes() int64 {
	return t.machine.GetDataBytes() - t.machine.GetReservedBytes() + t.machine.GetStore().GetSizes().HistoryBytes
}

// fitsInMemory is also true if the present state is so small that dropping it would not help.
func (t *transfers) fitsInMemory(snapshotBytes int64) bool {
	// Apply installs the snapshot after the entries that precede it.
	stateBytes := max(t.getMaxReplayedBytes(), t.getStateBytes())
	return stateBytes <= t.maxStateBytes/TransferReserveDivisor ||
		snapshotBytes+snapshotBytes/100*StateOverheadPercent-t.installReserveBytes <= t.maxStateBytes-stateBytes
}

func (t *transfers) newOutgoing(s *snapshot.Snapshot, activity string) *snapshot.Outgoing {
	return t.snapshots.NewOutgoing(s, activity, func() int64 {
		return max(t.maxStateBytes-t.getStateBytes(), t.maxStateBytes/TransferReserveDivisor) / expectedStreamCount
	})
}

// sendSnapshot sends the applied state from memory; the snapshot on disk is not involved.
func (c *consensusStage) sendSnapshot(header raft.Message) {
	c.enqueueApplyTask(applyTask{useCapture: func(state *capturedState) {
		c.enqueueSnapshotTask(snapshotTask{state: state, header: &header})
		c.periodicSave.interruptSave()
	}})
}

func (s *snapshotStage) startSnapshotTransfer(header *raft.Message, sent *snapshot.Snapshot) {
	logger := s.config.Logger.With("member", formatID(header.To), "index", sent.Position.Index)
	logger.Info("sending a snapshot")
	freeDiskBytes, _ := s.config.FS.GetFreeBytes(s.config.DataDirectory) // After an error, no space counts as free.
	s.log.SetMinPinnedBytes(computePinnedLimit(s.getAccountedBytes(), freeDiskBytes))
	if s.machine.GetVersion() >= fsm.VersionTenures {
		sent.AccountedBytes = s.getAccountedBytes()
	}
	stream := s.newOutgoing(sent, "sending a snapshot to member "+formatID(header.To))
	s.config.Transport.SendSnapshot(header.To, header.AppendEncoded(nil), stream, func(err error) {
		if err != nil {
			logger.Warn("snapshot transfer failed", "error", err)
		}
		s.enqueueReport(func(node *raft.Node) { node.ReportSnapshotSent(header) })
	})
}

// ReceiveSnapshot reads a snapshot from a peer's stream, and delivers it with its header.
func (r *Replica) ReceiveSnapshot(from raft.MemberID, header []byte, stream io.Reader) error {
	received, err := r.transfers.snapshots.Receive(stream, r.transfers.fitsInMemory)
	if err == nil {
		r.enqueueFrame(receivedFrame{from: from, data: header, snapshot: received})
	}
	return err
}

// handleSnapshot passes an accepted snapshot to the apply stage, and through the next write to the storage stage.
func (c *consensusStage) handleSnapshot(header *raft.Message, received *snapshot.Incoming) {
	if !c.node.HandleSnapshot(header, received.Position, received.Membership) {
		c.rejectSnapshot(received)
		return
	}
	c.config.Logger.Info("installing a snapshot", "index", received.Position.Index)
	if c.receivedSnapshot != nil {
		// Apply may have skipped entries whose proposers still wait, and only the reopening fails those.
		received.IsOnDiskOnly = received.IsOnDiskOnly || c.receivedSnapshot.IsOnDiskOnly
		c.rejectSnapshot(c.receivedSnapshot)
	}
	c.receivedSnapshot = received
	c.periodicSave.supersedeSave(received.Position.Index)
	c.proposer.abandonThrough(received.Position.Term)
	c.enqueueApplyTask(applyTask{snapshot: received})
}

func (p *pipeline) rejectSnapshot(received *snapshot.Incoming) {
	p.enqueueSnapshotTask(snapshotTask{rejected: received})
	p.periodicSave.interruptSave()
}

func (a *applyStage) installSnapshot(received *snapshot.Incoming) error {
	a.isSuperseded = received.IsOnDiskOnly
	if a.isSuperseded {
		return nil
	}
	if a.config.ObserveInstall != nil {
		defer a.config.ObserveInstall()
	}
	return a.restoreMachine(received.Snapshot)
}

// CaptureSnapshot returns the state after a read barrier, for a backup.
func (r *Replica) CaptureSnapshot(ctx context.Context) (*snapshot.Outgoing, error) {
	state, err := r.captureAfterBarrier(ctx)
	if err != nil {
		return nil, err
	}
	image := state.capture.BuildBackupImage([]byte(rand.Text()), r.config.ClusterID)
	backup := &snapshot.Snapshot{Position: state.position, Membership: state.membership, Image: image}
	return r.transfers.newOutgoing(backup, "sending a backup"), nil
}

func (r *Replica) captureAfterBarrier(ctx context.Context) (*capturedState, error) {
	if err := r.WaitForReadBarrier(ctx); err != nil {
		return nil, err
	}
	captured := make(chan *capturedState, 1)
	r.enqueueApplyTask(applyTask{useCapture: func(state *capturedState) { captured <- state }})
	select {
	case state := <-captured:
		return state, nil
	case <-r.lifetime.Done():
		return nil, ErrStopped
	}
}
