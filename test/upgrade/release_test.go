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

	"quorate/internal/service/admin"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// release is a version of Quorate, and the newest cluster version that it supports.
type release struct {
	name    string
	version fsm.Version
	// buildPrograms returns a directory with the binary quorate. From release 0.4 it also has lockworker and python/.
	buildPrograms func() (string, error)
}

var (
	// olderReleases cannot run beside this one, but their data must open.
	olderReleases = []release{
		newRelease("0.1", "237f258", fsm.VersionInitial),
		newRelease("0.2", "5c152d4", fsm.VersionSessions),
		newRelease("0.3", "0f4185e", fsm.VersionQuotas),
	}
	previousRelease = newRelease("0.4", "1a5c2a9d", fsm.VersionContenders)
	// coordinationRelease and previousRelease can run beside this one.
	coordinationRelease = newRelease("0.5", "5fa978d6", fsm.VersionCoordination)
	releases            = append(olderReleases, previousRelease, coordinationRelease)
	// currentRelease is the working tree.
	currentRelease = release{"0.6", fsm.NewestVersion, buildOnce("0.6",
		`go build -buildvcs=false -o "$0" ../../cmd/quorate ./testdata/lockworker && ln -s "$PWD/../../python" "$0"`)}

	buildDirectory = filepath.Join(os.TempDir(), "quorate-releases-"+rand.Text())
)

func TestMain(m *testing.M) {
	m.Run()
	os.RemoveAll(buildDirectory)
}

// newRelease builds from the git history, which a shallow clone lacks.
func newRelease(name, commit string, version fsm.Version) release {
	script := `git -C ../.. archive ` + commit + ` | tar -x -C "$0" && go -C "$0" build -buildvcs=false ./cmd/quorate`
	if version >= fsm.VersionContenders {
		script += ` && cp -r testdata/lockworker "$0/cmd" && go -C "$0" build -buildvcs=false ./cmd/lockworker`
	}
	return release{name, version, buildOnce(name, script)}
}

// buildOnce returns a release.buildPrograms that runs script with the output directory as $0.
func buildOnce(name, script string) func() (string, error) {
	return sync.OnceValues(func() (string, error) {
		outputDirectory := filepath.Join(buildDirectory, name)
		output, err := exec.Command("sh", "-c", `mkdir -p "$0" && `+script, outputDirectory).CombinedOutput()
		if err != nil {
			return "", fmt.Errorf("build release %s: %w\n%s", name, err, output)
		}
		return outputDirectory, nil
	})
}

func runForEachRelease(t *testing.T, selected []release, run func(*testing.T, release)) {
	t.Parallel()
	for _, earlier := range selected {
		t.Run(earlier.name, func(t *testing.T) {
			t.Parallel()
			run(t, earlier)
		})
	}
}

// getPath returns the path of a file of buildPrograms.
func (r release) getPath(t *testing.T, name string) string {
	return filepath.Join(testutil.RequireResult(r.buildPrograms())(t), name)
}

// getCommandPrefix returns the Process.CommandPrefix that runs the release instead of the test binary.
func (r release) getCommandPrefix(t *testing.T) []string {
	return []string{"sh", "-c", `shift; exec "$0" "$@"`, r.getPath(t, "quorate")}
}

func (r release) startCluster(t *testing.T, options cluster.Options) *cluster.Cluster {
	options.GetCommandPrefix = func(int) []string { return r.getCommandPrefix(t) }
	c := cluster.Start(t, options)
	c.ProxyCommandPrefix = r.getCommandPrefix(t)
	return c
}

// runQuorate is Cluster.RunQuorate with the release's own command.
func (r release) runQuorate(t *testing.T, c *cluster.Cluster, arguments ...string) ([]byte, error) {
	arguments = append(arguments, c.BuildClientFlags(c.GetEndpoints()...)...)
	output, err := cluster.BuildCommand(testutil.NewContext(t), r.getCommandPrefix(t), arguments...).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("release %s: %q: %w: %s", r.name, arguments, err, output)
	}
	return output, nil
}

// restartAll stops all replicas, and then starts them with commandPrefix, which is nil for this release.
func restartAll(c *cluster.Cluster, commandPrefix []string) {
	stopAll(c, commandPrefix)
	c.StartAll()
}

func stopAll(c *cluster.Cluster, nextCommandPrefix []string) {
	for _, replica := range c.Replicas {
		replica.Kill()
		replica.CommandPrefix = nextCommandPrefix
	}
}

func finalizeUpgrade(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	testutil.RequireResult(c.RunQuorate("upgrade", "finalize"))(t)
	waitForVersion(t, c, fsm.NewestVersion)
}

// waitForVersion waits until `quorate status` shows every member healthy and at the expected cluster version.
func waitForVersion(t *testing.T, c *cluster.Cluster, expected fsm.Version) {
	t.Helper()
	cluster.WaitUntil(t, fmt.Sprint("the cluster version is ", expected), func() error {
		output, err := c.RunQuorate("status", "--json")
		if err != nil {
			return err
		}
		var members []admin.VersionInfo
		testutil.RequireNoError(t, json.Unmarshal([]byte(output), &members))
		for index := range c.Replicas {
			if members[index].ClusterVersion != expected || members[index].Release == "" {
				return fmt.Errorf("members are %+v", members)
			}
		}
		return nil
	})
}
