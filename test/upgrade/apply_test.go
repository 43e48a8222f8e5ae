package upgrade

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"hash"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/proto"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/state/mvcc"
	"quorate/internal/testutil"
)

// releasedVersion is the newest cluster version that has been released. Its digests never change.
const releasedVersion = fsm.VersionCoordination

// version6Scenarios follow coordinationScenarios from cluster version 6.
var version6Scenarios = []applyScenario{
	{"tenures", (*logRecorder).applyTenureScenario},
	{"copies", (*logRecorder).applyCopyScenario},
	{"queues under quotas", (*logRecorder).applyQueueQuotaScenario},
	{"reserve of the quota", (*logRecorder).applyReserveScenario},
	{"lease owners", (*logRecorder).applyLeaseOwnerScenario},
	{"holder TTLs", (*logRecorder).applyHolderTTLScenario},
	{"overload", (*logRecorder).applyOverloadScenario},
	{"waiters from before auth", (*logRecorder).applyAnonymousWaiterScenario},
	{"waiters of one name before a mutex", (*logRecorder).applyDeadlockedWaiterScenario},
	{"full session pools", (*logRecorder).applySessionPoolScenario},
}

var shouldUpdate = flag.Bool("update", false, "rewrite the apply digests of unreleased cluster versions")

// TestApplyMatchesRecordedDigests fails on any change to how the scenarios' entries apply.
func TestApplyMatchesRecordedDigests(t *testing.T) {
	for version := fsm.VersionInitial; version <= fsm.NewestVersion; version++ {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) {
			t.Parallel()
			var actual strings.Builder
			scenarios := applyScenarios
			if version >= fsm.VersionCoordination {
				scenarios = slices.Concat(applyScenarios, coordinationScenarios)
			}
			if version >= fsm.VersionTenures {
				scenarios = slices.Concat(scenarios, version6Scenarios)
			}
			for _, scenario := range scenarios {
				log := &logRecorder{t: t, machine: fsm.New(), digest: sha256.New(), random: rand.New(rand.NewPCG(1, 2)), recordedRevision: 1}
				log.machine.RaiseVersion(version)
				scenario.run(log)
				fmt.Fprintf(&actual, "%s: revision %d, %d refusals, state hash %016x, digest %x\n",
					scenario.name, log.machine.GetStore().GetRevision(), log.refusalCount, log.machine.GetHash(), log.digest.Sum(nil)[:8])
			}
			path := fmt.Sprintf("testdata/apply-version%d.txt", version)
			remedy := "make the change depend on a newer cluster version"
			if version > releasedVersion {
				remedy = "if that is intended, run `go test ./test/upgrade -run Digests -update`"
				if *shouldUpdate {
					testutil.RequireNoError(t, os.WriteFile(path, []byte(actual.String()), 0o600))
				}
			}
			expected, err := os.ReadFile(path)
			testutil.RequireNoError(t, err)
			if difference := cmp.Diff(strings.Split(string(expected), "\n"), strings.Split(actual.String(), "\n")); difference != "" {
				t.Errorf("entries of cluster version %d apply differently; %s (-expected +actual):\n%s", version, remedy, difference)
			}
		})
	}
}

// logRecorder applies entries, and digests each command's outcome and every event.
type logRecorder struct {
	t       *testing.T
	machine *fsm.Machine
	digest  hash.Hash
	random  *rand.Rand
	caller  auth.Identity

	index            uint64
	recordedRevision int64
	refusalCount     int
}

func (l *logRecorder) beginEntry(elapsed time.Duration) {
	l.index++
	l.machine.BeginEntry(l.index, 1, l.machine.GetLogTime()+elapsed)
	leaseCount, _ := l.machine.GetLeaseCounts()
	fmt.Fprintln(l.digest, l.index, l.machine.GetStore().GetRevision(), leaseCount)
}

func (l *logRecorder) encodeRequest(request proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(request)
	testutil.RequireNoError(l.t, err)
	return encoded
}

func (l *logRecorder) applyRequest(kind command.Kind, request proto.Message) {
	l.applyEncoded(kind, l.encodeRequest(request))
}

func (l *logRecorder) applyEncoded(kind command.Kind, request []byte) {
	l.applyCommand(command.Append(nil, kind, l.caller, request))
}

func (l *logRecorder) applyCommand(command []byte) (response []byte) {
	var result fsm.Result
	l.machine.Apply(command, &result)
	result.Deferred.Close()
	if result.Err != nil {
		l.refusalCount++
	}
	fmt.Fprintln(l.digest, result.Revision, result.Err != nil)
	return result.Response
}

// recordState digests the state hash and the events since the last call. It completes a pending range delete.
func (l *logRecorder) recordState() {
	fmt.Fprintln(l.digest, l.machine.GetHash(), l.machine.GetStore().GetCompactRevision())
	revision := l.machine.GetStore().GetRevision()
	if revision == l.recordedRevision {
		return
	}
	testutil.RequireNoError(l.t, l.machine.GetStore().ReadHistory(l.recordedRevision+1, revision, nil, func(event *mvcc.Event) bool {
		fmt.Fprintln(l.digest, string(event.Key), len(event.Value), event.CreateRevision, event.ModRevision, event.Version, event.Lease)
		return true
	}))
	l.recordedRevision = revision
}
