package watchsim

import (
	"testing"

	"quorate/internal/service/watch"
)

func TestRefusedEarlyCreateReleasesWatchLimit(t *testing.T) {
	limits := watch.GetDefaultLimits(1 << 30)
	limits.WatchesPerProcess = limits.SerialCreateCount + 1
	w := newWorld(t, 1, limits)
	target := w.addReplica().node
	c := w.openResumingClient(target)
	w.blockBarriers()
	w.model.revokePermission("user")
	c.resumeWatch(protectedKey, "")
	c.expectUnansweredCount(t, 0)
	w.releaseBarriers()
	last := w.openResumingClient(target).resumeWatch("c", "")
	w.settleWork()
	last.expectOpen(t, 0)
}
