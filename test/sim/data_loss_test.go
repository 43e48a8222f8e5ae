package sim

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/replica"
	"quorate/internal/storage/vfs"
	"quorate/test/memfs"
)

func (n *node) tryTrustDisk() error {
	return replica.TrustDisk(n.disk, dataDirectory, raft.Identity{ClusterID: 1, MemberID: n.id}, &n.witness)
}

// damageWAL returns a copy of n's disk in which the second batch of the newest segment that has three is unreadable.
func (n *node) damageWAL() *memfs.FS {
	disk, segmentPath := n.disk.Clone(), ""
	for _, path := range disk.ListAllFiles() {
		if content, _ := vfs.ReadFile(disk, path, nil); filepath.Ext(path) == ".wal" && strings.Count(string(content), "QWAL") >= 3 {
			segmentPath = path
		}
	}
	if err := disk.DamageFile(segmentPath, func(content []byte) []byte { content[vfs.BlockBytes]++; return content }); err != nil {
		panic(err)
	}
	n.mayHaveDamage = true
	return disk
}

func TestEvidenceOfDataLossOutlastsCrashesUntilVerification(t *testing.T) {
	for name, loseData := range map[string]func(s *scenario, n *node, oldDisk *memfs.FS) *memfs.FS{
		"damaged": func(_ *scenario, n *node, _ *memfs.FS) *memfs.FS { return n.damageWAL() },
		"old":     func(_ *scenario, _ *node, oldDisk *memfs.FS) *memfs.FS { return oldDisk },
		"empty":   func(s *scenario, _ *node, _ *memfs.FS) *memfs.FS { return s.newEmptyDisk() },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
				leader, target := nodes[0], nodes[2]
				oldDisk := target.disk.Clone()
				s.commitWrites(leader, 10)
				s.runFor(100 * time.Millisecond)
				// The target catches up, but its verification entry cannot commit.
				s.network.isolateNodes(actionDrop, nodes[1])
				target.swapDisk(loseData(s, target, oldDisk))
				for remainingCount, limit := 0, 0; !target.isRunning(); limit++ {
					remainingCount = limit
					target.interceptIO = func(operation memfs.Operation) error {
						if remainingCount--; remainingCount < 0 {
							return errProcessDied
						}
						return nil
					}
					target.startProcess()
				}
				target.interceptIO = nil
				s.runFor(200 * time.Millisecond)
				target.rebootMachine()
				_, readErr := replica.ReadDataDirectory(target.disk, dataDirectory, nil, false)
				if err := target.tryTrustDisk(); !errors.Is(err, replica.ErrDataLoss) || !errors.Is(readErr, replica.ErrDataLoss) {
					reportViolation("schedule", "TrustDisk returned %v and ReadDataDirectory %v, expected ErrDataLoss", err, readErr)
				}

				s.network.healLinks()
				// The peers rely on a message, which could precede the status.
				isAnnounced := false
				s.filter = func(m *raft.Message) linkAction {
					isAnnounced = isAnnounced || m.From == target.id && m.IsVerified
					return actionDeliver
				}
				target.startProcess()
				s.waitUntil("verification", func() bool { return isAnnounced || target.replica.IsVerified() })
				target.rebootMachine()
				target.trustDisk()
			})
		})
	}
}

func TestEmptyMajorityWaitsAfterCopyingLogOfDeposedLeader(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		deposed, leader := nodes[0], nodes[1]
		s.transferUnnoticed(deposed, leader)
		s.commitWrites(leader, 1)
		var currentDisks []*memfs.FS
		for _, n := range nodes[1:] {
			currentDisks = append(currentDisks, n.disk)
			n.swapDisk(s.newEmptyDisk())
		}
		s.runFor(10 * time.Millisecond) // No message in flight tells of the new term.
		nodes[1].startProcess()
		s.waitUntil("the copy", func() bool { return nodes[1].replica.GetStatus().SavedIndex > 1 })
		s.waitUntil("the resignation", func() bool { return !deposed.isLeader() })
		s.filter = nil
		nodes[1].restartProcess()
		nodes[2].startProcess()
		s.requireNoElection(nodes...)
		for index, n := range nodes[1:] {
			n.swapDisk(currentDisks[index])
		}
	})
}
