package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/eventloop"
	"quorate/internal/platform/progress"
	"quorate/internal/raft"
	"quorate/internal/transport/listener"
)

// ticksPerTimeout is the number of liveness checks per Options.Timeout.
const ticksPerTimeout = 10

// handshakeCoreCount bounds the incoming TLS handshakes that compute at once. A dialer needs no certificate to start one.
const handshakeCoreCount = 2

// Handler is the replica as the transport sees it. Its methods are called concurrently.
type Handler interface {
	// ReceiveFrame may keep frame only if it has at least raft.MinSharedDataBytes.
	ReceiveFrame(from raft.MemberID, frame []byte)
	// ReceiveSnapshot consumes one snapshot stream.
	ReceiveSnapshot(from raft.MemberID, header []byte, stream io.Reader) error
	// ReportPeerDown means that the connection closed and the peer's host refused a new one.
	ReportPeerDown(id raft.MemberID)
	// ReportPeerConnected means that Send uses another connection, so earlier frames may be lost.
	ReportPeerConnected(id raft.MemberID)
	// ReportPeerLoss gives the share of the recent packets to the peer that were lost, whenever that changes.
	ReportPeerLoss(id raft.MemberID, lossRatio float64)
	// ReportRemoved means that a peer has confirmed this member's removal.
	ReportRemoved()
	// GetMembership returns the committed membership, and the applied index.
	GetMembership() (raft.Membership, uint64)
	SummarizeLog() raft.LogSummary
	// WaitForReadBarrier returns once everything that committed before the call is applied.
	WaitForReadBarrier(ctx context.Context) error
}

// Options configures a Transport.
type Options struct {
	// SupportedVersion is the newest cluster version of this release.
	SupportedVersion uint32
	// Identity is the zero value if the data directory has none.
	Identity raft.Identity
	// SaveIdentity must be atomic and durable.
	SaveIdentity func(raft.Identity) error
	// HasData means that the data directory holds a log, a snapshot or an identity. No new cluster may take it over.
	HasData bool
	// Name, PeerAddress and ClientAddress describe this replica.
	Name          string
	PeerAddress   string
	ClientAddress string
	// Seeds holds the names and peer addresses that discovery starts from, this replica's included.
	Seeds raft.Membership
	// FormerCluster holds the voters of the cluster that this replica was in before it lost its disk.
	// FormerClusterPath is the file that lists them.
	FormerCluster     raft.Sighting
	FormerClusterPath string
	// Sightings is the latest argument of SaveSightings, which must be atomic and durable, and writes SightingsPath.
	Sightings     []raft.Sighting
	SaveSightings func([]raft.Sighting) error
	SightingsPath string
	// Progress, if set, has the tasks that FetchTasks returns to other members.
	Progress *progress.Tracker
	// Timeout is the silence after which a connection is closed.
	Timeout time.Duration
	// RequiresSameUser refuses the local processes of users other than this one and root. It protects a plaintext port on loopback.
	RequiresSameUser bool
	// ServerTLS and BuildClientTLS are nil for plaintext.
	ServerTLS      *tls.Config
	BuildClientTLS func(serverName string) *tls.Config
	Logger         *slog.Logger
}

// Transport connects one replica to its peers. It implements replica.Transport.
type Transport struct {
	options   Options
	listener  net.Listener
	processID uint64
	ctx       context.Context
	cancel    context.CancelFunc
	// goroutines holds every goroutine that may call the handler.
	goroutines sync.WaitGroup
	refusalLog rate.Sometimes
	receivers  receiverSet
	discovery  *Discovery
	// buildReport is the argument of SetReportSource.
	buildReport atomic.Pointer[func() json.RawMessage]

	// links is replaced under mutex and never modified, so that Send takes no shared lock.
	links atomic.Pointer[map[raft.MemberID]*link]

	// promiseMutex orders the saves of promises. It is taken before mutex.
	promiseMutex sync.Mutex

	mutex    sync.Mutex
	identity raft.Identity
	// handler is set once, before any link exists.
	handler    Handler
	membership raft.Membership
	removedIDs map[raft.MemberID]bool
	// supportedVersions holds the SupportedVersion of the latest hello of each member.
	supportedVersions map[raft.MemberID]uint32
	incomingSnapshot  *connection
}

// NewTransport takes ownership of listener. Until Start, it only answers discovery.
func NewTransport(listener net.Listener, options Options) (*Transport, error) {
	epoll, err := eventloop.NewEpoll()
	if err != nil {
		return nil, err
	}
	t := &Transport{
		receivers:         receiverSet{epoll: epoll, byToken: map[int32]*receiver{}},
		options:           options,
		listener:          listener,
		processID:         max(rand.Uint64(), 1),
		refusalLog:        rate.Sometimes{Interval: 10 * time.Second},
		identity:          options.Identity,
		removedIDs:        map[raft.MemberID]bool{},
		supportedVersions: map[raft.MemberID]uint32{},
	}
	t.discovery = NewDiscovery(&t.options, t.queryForDiscovery)
	t.links.Store(&map[raft.MemberID]*link{})
	t.ctx, t.cancel = context.WithCancel(context.Background())
	// Poll and Interrupt may overlap Close.
	runtime.AddCleanup(t, eventloop.Epoll.Close, epoll)
	t.goroutines.Go(t.acceptConnections)
	return t, nil
}

// Start connects to the members, whose frames Poll delivers to handler. The transport must have an identity.
func (t *Transport) Start(handler Handler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.handler = handler
	if t.membership == nil {
		t.membership = t.identity.Membership
	}
	t.updateLinks()
	t.goroutines.Go(t.checkConnections)
	for _, seed := range t.options.Seeds {
		if seed.PeerAddress != t.options.PeerAddress {
			t.goroutines.Go(func() { t.probeFormerSeed(seed.PeerAddress) })
		}
	}
}

// Close closes the listener first, so that a peer's redial is refused, and then every connection.
func (t *Transport) Close() {
	t.listener.Close()
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.goroutines.Wait()
}

// Send writes or copies frame, and never blocks. Without a connection it drops frame.
func (t *Transport) Send(to raft.MemberID, frame []byte) {
	if c := t.findActiveConnection(to); c != nil {
		c.sendFrame(kindData, frame)
	}
}

// SendControl is Send on a second connection, which carries only short frames. Until that is open it uses the first.
func (t *Transport) SendControl(to raft.MemberID, frame []byte) {
	if l := (*t.links.Load())[to]; l != nil {
		if c := cmp.Or(l.control.active.Load(), l.active.Load()); c != nil {
			c.sendFrame(kindData, frame)
		}
	}
}

// ResetConnection closes the connections of Send to the member, with their unsent frames. The link then dials again.
func (t *Transport) ResetConnection(to raft.MemberID) {
	if l := (*t.links.Load())[to]; l != nil {
		connections := l.listConnections()
		if l.isSilent() {
			// If the control connection outlasted two resets, both ends would infer a black hole.
			connections = l.listAllConnections()
		}
		for _, c := range connections {
			c.cancel(errors.New("a write has timed out before the peer accepted it"))
		}
	}
}

// findActiveConnection returns nil if there is no live connection to the member.
func (t *Transport) findActiveConnection(id raft.MemberID) *connection {
	if l := (*t.links.Load())[id]; l != nil {
		return l.active.Load()
	}
	return nil
}

// IsConnected reports whether a live connection to the member exists.
func (t *Transport) IsConnected(id raft.MemberID) bool {
	return t.findActiveConnection(id) != nil
}

// FindClientAddress returns the client address of this replica or of a connected member, and otherwise "".
func (t *Transport) FindClientAddress(id raft.MemberID) string {
	if c := t.findActiveConnection(id); c != nil {
		return c.remote.ClientAddress
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if id == t.identity.MemberID {
		return t.options.ClientAddress
	}
	return ""
}

// SetMembership sets the members to dial. It never blocks.
func (t *Transport) SetMembership(membership raft.Membership) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.membership = membership
	t.updateLinks()
}

// updateLinks requires mutex.
func (t *Transport) updateLinks() {
	if t.handler == nil {
		return
	}
	for _, member := range t.membership {
		if member.ID != t.identity.MemberID {
			t.ensureLink(member.ID)
		}
	}
}

// ensureLink requires mutex.
func (t *Transport) ensureLink(id raft.MemberID) *link {
	if l := (*t.links.Load())[id]; l != nil {
		return l
	}
	l := newLink(t, id, purposeFrames)
	l.control = newLink(t, id, purposeControl)
	links := maps.Clone(*t.links.Load())
	links[id] = l
	t.links.Store(&links)
	if t.ctx.Err() == nil {
		t.goroutines.Go(l.maintainConnection)
		t.goroutines.Go(l.maintainControlConnection)
	}
	return l
}

// findMember looks id up in the membership that the replica set last.
func (t *Transport) findMember(id raft.MemberID) (raft.Member, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.membership.FindMember(id)
}

// retireLink refuses the member from now on. Member IDs are never reused.
func (t *Transport) retireLink(id raft.MemberID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removedIDs[id] = true
	links := maps.Clone(*t.links.Load())
	delete(links, id)
	t.links.Store(&links)
}

func (t *Transport) acceptConnections() {
	limiter := listener.NewHandshakeLimiter(handshakeCoreCount)
	for {
		conn, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			// Usually the file descriptor limit, which is temporary.
			t.refusalLog.Do(func() { t.options.Logger.Warn("cannot accept a peer connection", "error", err) })
			time.Sleep(maxRedialDelay)
			continue
		}
		c, acceptTLS := newConnection(t.ctx, conn), func() error { return nil }
		if t.options.ServerTLS != nil {
			acceptTLS = limiter.AdmitConn(c.ctx, &c.stream, t.options.ServerTLS)
		}
		t.goroutines.Go(func() { t.serveIncoming(c, acceptTLS) })
	}
}

func (t *Transport) serveIncoming(c *connection, acceptTLS func() error) {
	defer c.cancel(nil)
	if err := t.acceptPeer(c, acceptTLS); err != nil {
		if !errors.Is(err, errNotStarted) && t.ctx.Err() == nil {
			t.refusalLog.Do(func() {
				t.options.Logger.Warn("refused a peer connection", "remoteAddress", c.stream.RemoteAddr().String(), "error", err)
			})
		}
		return
	}
	switch c.remote.Purpose {
	case purposeFrames, purposeControl:
		t.mutex.Lock()
		l := t.ensureLink(c.remote.MemberID)
		t.mutex.Unlock()
		if c.remote.Purpose == purposeControl {
			l = l.control
		}
		l.serveConnection(c, directionIncoming)
	case purposeSnapshot:
		t.receiveSnapshot(c)
	case purposeSnapshotFetch:
		t.serveSnapshotFetch(c)
	case purposeDiscovery, purposeConfirmation:
	}
}

func (t *Transport) checkConnections() {
	for clock.SleepUntilTick(t.ctx, t.options.Timeout/ticksPerTimeout) {
		for _, l := range *t.links.Load() {
			l.checkPartition()
			var lossRatio float64
			for _, c := range l.listAllConnections() {
				c.checkLiveness()
				lossRatio = max(lossRatio, c.measureLoss())
			}
			if lossRatio != l.lossRatio {
				l.lossRatio = lossRatio
				t.handler.ReportPeerLoss(l.id, lossRatio)
			}
		}
	}
}
