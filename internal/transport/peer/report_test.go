package peer

import (
	"log/slog"
	"slices"
	"testing"

	"quorate/internal/platform/progress"
	"quorate/internal/raft"
	"quorate/internal/testutil"
)

func TestLoadingMemberReportsItsTasks(t *testing.T) {
	nodes, membership := newNodes(t, 2)
	running, loading := nodes[0], nodes[1]
	loading.options.Identity = raft.Identity{ClusterID: testClusterID, MemberID: loading.member.ID, Membership: membership}
	loading.options.Progress = progress.NewTracker(slog.New(slog.DiscardHandler))
	loading.openTransport(t)
	running.startMember(t, testClusterID, membership)
	finished := loading.options.Progress.StartTask("finished", 0)
	task := loading.options.Progress.StartTask("reading", 8<<20)
	defer task.Finish()
	finished.Finish()
	task.AddBytes(2 << 20)
	expected := []string{"reading: 25% of 8 MiB"}
	if tasks := testutil.RequireResult(running.FetchTasks(loading.member))(t); !slices.Equal(tasks, expected) {
		t.Errorf("tasks are %q, expected %q", tasks, expected)
	}
}
