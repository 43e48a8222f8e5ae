package upgrade

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"quorate/internal/service/api"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// release is a published commit, and the newest cluster version that it supports.
type release struct {
	commit  string
	version fsm.Version
	// buildBinary builds from git history, and returns the binary's path.
	buildBinary func() (string, error)
}

var (
	releases       = []release{newRelease("237f258", fsm.Version1), newRelease("5c152d4", fsm.Version2), newRelease("0f4185e", fsm.Version3)}
	buildDirectory = filepath.Join(os.TempDir(), "quorate-releases-"+rand.Text())
)

func TestMain(m *testing.M) {
	m.Run()
	os.RemoveAll(buildDirectory)
}

func newRelease(commit string, version fsm.Version) release {
	return release{commit, version, sync.OnceValues(func() (string, error) {
		const script = `mkdir -p "$1" && git -C ../.. archive "$0" | tar -x -C "$1" && go -C "$1" build -buildvcs=false ./cmd/quorate`
		directory := filepath.Join(buildDirectory, commit)
		if output, err := exec.Command("sh", "-c", script, commit, directory).CombinedOutput(); err != nil {
			return "", fmt.Errorf("build commit %s, which a shallow clone lacks: %w\n%s", commit, err, output)
		}
		return filepath.Join(directory, "quorate"), nil
	})}
}

func runForEachRelease(t *testing.T, run func(*testing.T, release)) {
	t.Parallel()
	for _, previous := range releases {
		t.Run(previous.commit, func(t *testing.T) {
			t.Parallel()
			run(t, previous)
		})
	}
}

// getCommandPrefix returns the Process.CommandPrefix that runs the release instead of the test binary.
func (r release) getCommandPrefix(t *testing.T) []string {
	return []string{"sh", "-c", `shift; exec "$0" "$@"`, testutil.RequireResult(r.buildBinary())(t)}
}

func (r release) startCluster(t *testing.T, options cluster.Options) *cluster.Cluster {
	options.GetCommandPrefix = func(int) []string { return r.getCommandPrefix(t) }
	c := cluster.Start(t, options)
	c.ProxyCommandPrefix = r.getCommandPrefix(t)
	return c
}

// waitForVersion waits until `quorate status` shows every member healthy and at the expected cluster version.
func waitForVersion(t *testing.T, c *cluster.Cluster, expected fsm.Version) {
	t.Helper()
	cluster.WaitUntil(t, fmt.Sprint("the cluster version is ", expected), func() error {
		output, err := c.RunQuorate("status", "--json")
		if err != nil {
			return err
		}
		var members []api.VersionInfo
		testutil.RequireNoError(t, json.Unmarshal([]byte(output), &members))
		for index := range c.Replicas {
			if members[index].ClusterVersion != expected || members[index].Release == "" {
				return fmt.Errorf("members are %+v", members)
			}
		}
		return nil
	})
}
