package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"quorate/internal/raft"
	"quorate/internal/storage/wal"
	"quorate/internal/transport/peer"
)

const membershipRecordSuffix = ".membership"

// membershipRecord is stored beside the witness, so until the machine reboots it outlives the data directory.
// It keeps an old or empty disk from reviving an earlier membership, even if no current member is reachable.
type membershipRecord struct {
	path string

	ClusterID uint64 `json:"clusterID"`
	// Seeds is the value of --cluster.
	Seeds       string           `json:"seeds"`
	CommitBound raft.CommitBound `json:"floor"`
	Voters      raft.Membership  `json:"voters"`
}

// loadMembershipRecord sets the FormerCluster of peerOptions.
func (s *server) loadMembershipRecord() error {
	witnessPath, err := wal.PrepareWitnessPath(s.config.WitnessDirectory, s.config.DataDirectory)
	if err != nil {
		return err
	}
	record := &s.membershipRecord
	record.path = witnessPath + membershipRecordSuffix
	content, err := os.ReadFile(record.path)
	if err == nil {
		err = json.Unmarshal(content, record)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("load %s: %w", record.path, err)
	}
	// The erased disk was the only one of a single replica, whose address may have changed since.
	if wasSingleReplica := len(record.Voters) == 1 && !strings.Contains(record.Seeds, ","); !wasSingleReplica {
		s.peerOptions.FormerCluster = raft.Sighting{ClusterID: record.ClusterID, Members: record.Voters, Seeds: record.Seeds}
		s.peerOptions.FormerClusterPath = record.path
	}
	record.Seeds = peer.FormatSeeds(s.peerOptions.Seeds)
	return nil
}

// selectCluster discards what the record holds of another cluster.
func (r *membershipRecord) selectCluster(identity raft.Identity) {
	if r.ClusterID != identity.ClusterID {
		r.ClusterID, r.CommitBound, r.Voters = identity.ClusterID, raft.CommitBound{}, listVoters(identity.Membership)
	}
}

// saveLogSummary ignores the membership of a log that is below the commit bound.
func (r *membershipRecord) saveLogSummary(log raft.LogSummary) error {
	r.CommitBound = raft.CommitBound{Index: log.CommitBound.Index, Term: log.CommitBound.Term}
	if !r.CommitBound.IsAbove(log.LastIndex, log.LastTerm) {
		r.Voters = listVoters(log.Membership)
	}
	content, err := json.Marshal(r)
	if err != nil {
		return err
	}
	if err := os.WriteFile(r.path+".tmp", content, 0o600); err != nil {
		return err
	}
	return os.Rename(r.path+".tmp", r.path)
}

func listVoters(membership raft.Membership) raft.Membership {
	return slices.DeleteFunc(slices.Clone(membership), func(member raft.Member) bool { return member.IsLearner })
}

func (s *server) recordMembership(log raft.LogSummary) {
	if err := s.membershipRecord.saveLogSummary(log); err != nil {
		s.config.Logger.Error("cannot record the membership beside the witness", "error", err)
	}
}
