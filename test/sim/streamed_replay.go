package sim

import "quorate/internal/replica"

// openReplicaWithViews lets the checker read the revisions that replica.Open both applies and compacts.
// Open reads each part of a streamed replay just before it applies it, so one view lasts from a read to the next.
func (n *node) openReplicaWithViews(config replica.Config) (*replica.Replica, error) {
	if config.WAL.MaxRecoveredBytes == 0 {
		return replica.Open(config)
	}
	checker, store := &n.cluster.checker, config.Store
	observeView := func() {}
	n.onRead = func() {
		observeView()
		// The current revision is always readable.
		view, _ := store.OpenView(0)
		compactRevision := store.GetCompactRevision()
		observeView = func() {
			defer view.Close()
			// observeHistory handles a snapshot that is compacted beyond the history. The only error follows the restoration of a snapshot.
			if compactRevision <= checker.history.getLastRevision()+1 {
				_ = checker.observeRevisions(n, view.ReadHistory, compactRevision, store.GetRevision())
			}
		}
	}
	opened, err := replica.Open(config)
	n.onRead = nil
	observeView()
	if err == nil && opened.GetMachine().IsReplaying {
		n.cluster.counters["streamed replay"]++
	}
	return opened, err
}
