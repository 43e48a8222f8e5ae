package upgrade

import (
	"testing"

	"quorate/test/cluster"
)

func TestLocksOfThisReleaseNameFinalizeUntilItHasRun(t *testing.T) {
	t.Parallel()
	c := previousRelease.startCluster(t, cluster.Options{ReplicaCount: 1})
	restartAll(c, nil)
	c.ProxyCommandPrefix = nil
	var journals []*lockJournal
	for _, endpoint := range []*cluster.Endpoint{&c.Replicas[0].Endpoint, c.StartProxy()} {
		journal := newLockJournal(t, endpoint.Name, 40)
		journals = append(journals, journal)
		for _, kind := range workerKinds {
			journal.startWorker(currentRelease, kind, endpoint.ClientAddress).WaitForLog("upgrade finalize")
		}
		if grantees, _ := journal.readSections(); len(grantees) > 0 {
			t.Fatalf("%v were granted a lock at cluster version 4", grantees)
		}
	}
	finalizeUpgrade(t, c)
	for _, journal := range journals {
		journal.waitForAllWorkers()
	}
}

// Applications can be upgraded before their host's proxy.
func TestLocksOfThisReleaseThroughPreviousProxy(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	c.ProxyCommandPrefix = previousRelease.getCommandPrefix(t)
	journal, proxy := newLockJournal(t, "job", 40), c.StartProxy()
	for _, kind := range workerKinds {
		journal.startWorker(currentRelease, kind, proxy.ClientAddress)
	}
	journal.waitForAllWorkers()
}
