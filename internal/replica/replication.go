package replica

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"slices"

	"quorate/internal/raft"
	"quorate/internal/storage/snapshot"
)

// This file serves the followers outside Raft. They poll, so that no stage works or waits for them.

// maxFollowerReadBytes bounds the result of ReadAppliedEntries, unless one entry or WAL batch is larger.
const maxFollowerReadBytes = 512 << 10

// ErrEntriesUnavailable means that an entry is neither in memory nor in the WAL. Another replica may have it.
var ErrEntriesUnavailable = errors.New("the entry has left this replica's log")

// GetAppliedIndex returns the index of the last entry whose effects are visible.
func (r *Replica) GetAppliedIndex() uint64 { return r.appliedIndex.Load() }

// ReadPosition returns the position of the applied entry at index.
func (r *Replica) ReadPosition(index uint64) (raft.Position, error) {
	r.consensus.mutex.Lock()
	position, isFound := r.consensus.node.FindPosition(index)
	r.consensus.mutex.Unlock()
	if isFound {
		return position, nil
	}
	entries, err := r.ReadAppliedEntries(index-1, index)
	if err != nil {
		return raft.Position{}, err
	}
	return raft.Position{Index: index, Term: entries[0].Term, LogTime: entries[0].LogTime}, nil
}

// ReadAppliedEntries returns one or more leading entries of (afterIndex, maxIndex], which must be applied.
// Like a backup, they lack the key that signs tokens.
func (r *Replica) ReadAppliedEntries(afterIndex, maxIndex uint64) (_ []raft.Entry, err error) {
	r.consensus.mutex.Lock()
	entries, maxSavedIndex := r.consensus.node.CopyCommittedEntries(afterIndex, maxIndex, maxFollowerReadBytes)
	r.consensus.mutex.Unlock()
	if len(entries) == 0 {
		entries, err = r.consensus.log.ReadEntries(afterIndex+1, min(maxIndex, maxSavedIndex))
	}
	if len(entries) == 0 {
		return nil, errors.Join(ErrEntriesUnavailable, err)
	}
	// The entries are applied, so any other key in them has been replaced, and authorizes nothing.
	redactSigningKey(entries, r.GetMachine().GetAuthState().SigningKey)
	return entries, nil
}

// redactSigningKey puts zeros in place of signingKey, which an auth.Change holds in base64.
// It changes no existing Data. Only tokens and the state hash depend on that key.
func redactSigningKey(entries []raft.Entry, signingKey []byte) {
	if len(signingKey) == 0 {
		return
	}
	encodedKey := base64.StdEncoding.AppendEncode(nil, signingKey)
	encodedZeros := base64.StdEncoding.AppendEncode(nil, make([]byte, len(signingKey)))
	var decompressed payloadBuffer
	for index := range entries {
		entry := &entries[index]
		if entry.Type != raft.EntryCommands {
			continue
		}
		decompressed = decompressed[:0]
		if commands := decompressed.readCommands(entry); bytes.Contains(commands, encodedKey) {
			_, payload := raft.DecodeProposal(entry)
			header := entry.Data[:len(entry.Data)-len(payload)]
			entry.Data = slices.Concat(header, bytes.ReplaceAll(commands, encodedKey, encodedZeros))
		}
	}
}

// Base is a backup on which the later entries can be replayed.
type Base struct {
	*snapshot.Outgoing
	Index    uint64
	Revision int64
}

// CaptureBase returns the state after a read barrier.
func (r *Replica) CaptureBase(ctx context.Context) (Base, error) {
	state, err := r.captureAfterBarrier(ctx)
	if err != nil {
		return Base{}, err
	}
	image := state.capture.BuildReplayableImage([]byte(rand.Text()), r.config.ClusterID)
	base := &snapshot.Snapshot{Position: state.position, Membership: state.membership, Image: image}
	return Base{r.transfers.newOutgoing(base, "sending a base to an archiver"), state.position.Index, state.revision}, nil
}
