package replica

import (
	"quorate/internal/raft"
	"quorate/internal/storage/wal"
)

// logReadStage reads the WAL for followers that are behind the log in memory.
type logReadStage struct {
	*pipeline
	log *wal.Log
}

// stepLogRead does not stop the replica after an error: the entries are applied, so a snapshot can replace them.
func (s *logReadStage) stepLogRead() error {
	for _, read := range s.logReads.takeAll() {
		entries, err := s.log.ReadEntries(read.FirstIndex, read.MaxIndex)
		if err != nil {
			s.config.Logger.Warn("cannot read the WAL for a follower", "member", formatID(read.To), "index", read.FirstIndex, "error", err)
		}
		s.enqueueReport(func(node *raft.Node) { node.ReportLogRead(read, entries) })
	}
	return nil
}

func (c *consensusStage) dispatchLogReads() {
	if index := c.node.GetPinnedIndex(); index != c.pinnedIndex {
		c.pinnedIndex = index
		c.log.SetPinnedIndex(index)
	}
	for read, isNeeded := c.node.TakeLogRead(); isNeeded; read, isNeeded = c.node.TakeLogRead() {
		c.logReads.pushTasks(read)
		c.signalStage(StageLogRead)
	}
}
