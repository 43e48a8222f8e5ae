package replica

import (
	"cmp"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
	"quorate/internal/state/fsm"
	"quorate/internal/state/mvcc"
	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/vfs"
	"quorate/internal/storage/wal"
)

// Defaults of Config.
const (
	DefaultHistoryBytes          = 1 << 30
	DefaultSnapshotLogBytes      = 128 << 20
	DefaultMaxInflightBytes      = 8 << 20
	DefaultRetainedLogBytes      = 32 << 20
	DefaultMaxHistoryExcessBytes = 8 << 20
)

// Transport carries frames and snapshots to other replicas.
type Transport interface {
	// Send must not block or keep frame. It may drop it.
	Send(to raft.MemberID, frame []byte)
	// SendControl is Send for a short frame that does not wait for the frames of the other methods.
	SendControl(to raft.MemberID, frame []byte)
	// SendInBackground is Send for a frame of about byteCount bytes that any goroutine may build later. It keeps the order.
	SendInBackground(to raft.MemberID, byteCount int, mayCompress bool, encodeParts func(buffer []byte) [][]byte)
	// SendSnapshot transfers s in the background and then calls done.
	SendSnapshot(to raft.MemberID, header []byte, s *snapshot.Outgoing, done func(error))
	// ResetConnection discards the frames of Send and SendInBackground that have not reached the member. It must not block.
	ResetConnection(to raft.MemberID)
	// IsUnreachable reports whether the path to the member has failed, as opposed to the member being slow.
	// It may need repeated calls to detect that, and must not block.
	IsUnreachable(id raft.MemberID) bool
	// SetMembership names the members to connect to.
	SetMembership(membership raft.Membership)
}

// Config holds the parameters of a Replica. Zero values of the fields after Transport select defaults.
type Config struct {
	ClusterID uint64
	MemberID  raft.MemberID
	// InitialMembership applies until the log or a snapshot defines one.
	InitialMembership raft.Membership
	// InitialCommitBound is the commit bound that the peers had when this replica joined or was found empty.
	InitialCommitBound raft.CommitBound
	FS                 vfs.FS
	DataDirectory      string
	Witness            wal.Witness
	Transport          Transport

	Clock  clock.Clock
	Random *rand.Rand
	Logger *slog.Logger
	// Store must be empty.
	Store *mvcc.Store

	// Zone is the failure domain of the replica, or "". The replica is a preferred leader if that is LeaderZone.
	Zone, LeaderZone string
	ElectionTimeout  time.Duration
	// UseLeaderLease saves the quorum round of reads. It is off by default because a hypervisor
	// that freezes every clock makes it unsafe; turn it on where that cannot happen and the
	// round trip between replicas dominates read latency. See journal/read-barrier.md.
	UseLeaderLease bool
	// HistoryBytes is the budget that automatic compaction enforces.
	HistoryBytes int64
	// QuotaBytes is the limit of the data. If it is positive, the leader replicates it and HistoryBytes as
	// fsm.MemoryLimits.
	QuotaBytes int64
	// MaxHistoryExcessBytes is the excess over HistoryBytes from which a compaction does not wait for the periodic task.
	MaxHistoryExcessBytes int64
	// SnapshotLogBytes is the WAL growth that triggers a snapshot, and so bounds the replay at restart.
	SnapshotLogBytes int64
	// RetainedLogBytes and MaxInflightBytes are described in raft.Config.
	RetainedLogBytes int64
	MaxInflightBytes int64
	// MaxPendingBytes bounds the commands of this replica that are not yet applied. It is limited to between 32 and 96 MiB.
	MaxPendingBytes int64
	// MaxStateBytes is the memory for the state and for the snapshots in transfer, which use the disk beyond it.
	MaxStateBytes int64
	// InstallReserveBytes is the memory beyond MaxStateBytes for a received snapshot.
	InstallReserveBytes int64
	WAL                 wal.Options
	Snapshots           snapshot.Options

	// ObserveSync, if set, receives the duration of every WAL write.
	ObserveSync func(time.Duration)
	// ObserveInstall, if set, is called when a received snapshot has replaced the state. It must not block.
	ObserveInstall func()
	// ObserveMembership, if set, is called after the membership or the commit bound has changed, before any message that follows from it.
	ObserveMembership func(raft.LogSummary)

	// HasNewerPeer, if set, reports whether a member runs a release with a later cluster version. It must not block.
	HasNewerPeer func(raft.Membership) bool

	// MinServedVersion is the cluster version below which IsVerified is false. Older logs still replay and commit.
	MinServedVersion fsm.Version
}

func (c *Config) applyDefaults() {
	if c.Clock == nil {
		c.Clock = clock.System{}
	}
	if c.Random == nil {
		c.Random = rand.New(systemRandomSource{})
	}
	c.Store = cmp.Or(c.Store, mvcc.New())
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, time.Second)
	c.HistoryBytes = cmp.Or(c.HistoryBytes, DefaultHistoryBytes)
	c.MaxHistoryExcessBytes = cmp.Or(c.MaxHistoryExcessBytes, DefaultMaxHistoryExcessBytes)
	c.SnapshotLogBytes = cmp.Or(c.SnapshotLogBytes, DefaultSnapshotLogBytes)
	c.RetainedLogBytes = cmp.Or(c.RetainedLogBytes, DefaultRetainedLogBytes)
	c.MaxInflightBytes = cmp.Or(c.MaxInflightBytes, DefaultMaxInflightBytes)
	c.MaxStateBytes = cmp.Or(c.MaxStateBytes, math.MaxInt64)
	c.MaxPendingBytes = cmp.Or(c.MaxPendingBytes, capacities[PriorityNormal])
}

// getRequestTimeout leaves room for two elections.
func (c *Config) getRequestTimeout() time.Duration { return 5*time.Second + 2*c.ElectionTimeout }

// systemRandomSource is the runtime's ChaCha8 generator, which the kernel seeds.
type systemRandomSource struct{}

func (systemRandomSource) Uint64() uint64 { return rand.Uint64() }
