package peer

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"quorate/internal/raft"
	"quorate/internal/transport/netaddr"
)

const (
	// preamble ends with the protocol version.
	preamble      = "QUORATE-PEER\x01"
	maxHelloBytes = 1 << 20
)

type purpose string

const (
	purposeFrames    purpose = "frames"
	purposeSnapshot  purpose = "snapshot"
	purposeDiscovery purpose = "discovery"
	// purposeControl carries the frames of SendControl.
	purposeControl purpose = "control"
	// purposeSnapshotFetch is purposeSnapshot, dialed by the receiver.
	purposeSnapshotFetch purpose = "snapshotFetch"
	// purposeConfirmation is a discovery whose response follows a read barrier.
	purposeConfirmation purpose = "confirmation"
	// purposeReport is a discovery whose response has a Report.
	purposeReport purpose = "report"
	// purposeDiskCheck is a discovery whose response follows a synced write, or has a Refusal.
	purposeDiskCheck purpose = "diskCheck"
)

func (p purpose) isQuery() bool {
	return p == purposeDiscovery || p == purposeConfirmation || p == purposeReport || p == purposeDiskCheck
}

// hello describes its sender.
type hello struct {
	// Identity has a zero ClusterID while the sender has none. Its Membership is committed.
	raft.Identity
	// ProcessID is random, and tells two processes of one member apart.
	ProcessID uint64 `json:"processID,omitempty"`
	// AppliedIndex tells which of two peers has the newer Membership.
	AppliedIndex uint64 `json:"appliedIndex"`
	// Log is absent until the sender has read it. The receiver then assumes an empty log with Membership.
	Log raft.LogSummary `json:"log,omitzero"`
	// IsLoading means that the sender has restarted and not yet read its log, so Membership is the one with which it joined.
	IsLoading bool `json:"isLoading,omitempty"`
	// Seeds, ClientAddress and HasData are the sender's Options.
	Seeds         raft.Membership `json:"seeds"`
	ClientAddress string          `json:"clientAddress"`
	HasData       bool            `json:"hasData,omitempty"`
	// Sightings are the clusters that a sender without an identity has seen. Release 0.5 omits and ignores them.
	Sightings []announcedSighting `json:"sightings,omitempty"`
	// SupportedVersion is the sender's newest cluster version. Release 0.1 omits it.
	SupportedVersion uint32 `json:"supportedVersion,omitempty"`
	// Release 0.4 needs these two, which are always true.
	SupportsLengthChecksum bool `json:"supportsLengthChecksum,omitempty"`
	SupportsSnapshotFetch  bool `json:"supportsSnapshotFetch,omitempty"`

	// Purpose and Target are set by the side that dials.
	Purpose purpose       `json:"purpose,omitempty"`
	Target  raft.MemberID `json:"target,omitempty"`

	// The remaining fields are set by the side that accepts. IsConfirmed means that a read barrier preceded Membership.
	IsConfirmed       bool   `json:"isConfirmed,omitempty"`
	Refusal           string `json:"refusal,omitempty"`
	IsReceiverRemoved bool   `json:"isReceiverRemoved,omitempty"`
	// Tasks answers purposeDiscovery.
	Tasks []string `json:"tasks,omitempty"`
	// Report is opaque to the transport.
	Report json.RawMessage `json:"report,omitempty"`
}

func writeHello(stream io.Writer, message hello) error {
	payload, err := json.Marshal(message)
	if err != nil {
		return err
	}
	_, err = stream.Write(appendFrame([]byte(preamble), kindHello, payload))
	return err
}

func readHello(stream io.Reader) (hello, error) {
	message := hello{SupportedVersion: 1}
	actual := make([]byte, len(preamble))
	if _, err := io.ReadFull(stream, actual); err != nil {
		return message, fmt.Errorf("read preamble: %w", err)
	}
	if string(actual) != preamble {
		return message, fmt.Errorf("preamble is %q, expected %q: not a peer port, another protocol version, or TLS on one side only", actual, preamble)
	}
	payload, err := readFrameOfKind(stream, kindHello, maxHelloBytes)
	if err != nil {
		return message, fmt.Errorf("read hello: %w", err)
	}
	err = json.Unmarshal(payload, &message)
	if message.Log.Membership == nil {
		message.Log.Membership = message.Membership
	}
	return message, err
}

func (t *Transport) buildHello() hello {
	t.mutex.Lock()
	identity, handler := t.identity, t.handler
	t.mutex.Unlock()
	message := hello{Identity: identity, ProcessID: t.processID, Seeds: t.options.Seeds, ClientAddress: t.options.ClientAddress, HasData: t.options.HasData}
	message.Name, message.IsLoading = t.options.Name, handler == nil && t.options.Identity.ClusterID != 0
	message.SupportedVersion, message.SupportsLengthChecksum, message.SupportsSnapshotFetch = t.options.SupportedVersion, true, true
	if identity.ClusterID == 0 {
		message.Sightings = t.discovery.listOwnSightings()
	}
	if handler != nil {
		message.Membership, message.AppliedIndex = handler.GetMembership()
		message.Log = handler.SummarizeLog()
	}
	return message
}

// passReadBarrier reports whether the handler's membership now holds every change that committed before the call.
func (t *Transport) passReadBarrier() bool {
	t.mutex.Lock()
	handler := t.handler
	t.mutex.Unlock()
	ctx, cancel := context.WithTimeout(t.ctx, t.options.Timeout)
	defer cancel()
	return handler != nil && handler.WaitForReadBarrier(ctx) == nil
}

// limitHandshake closes c unless the returned timer is stopped in time.
func (t *Transport) limitHandshake(c *connection) *time.Timer {
	// TLS, the hellos and a read barrier take a round trip each.
	timeout := 3 * t.options.Timeout
	return time.AfterFunc(timeout, func() { c.cancel(fmt.Errorf("handshake exceeded %v", timeout)) })
}

// dialPeer connects to address and exchanges hellos. Unless purpose is a query,
// the peer must be the member target of this replica's cluster.
func (t *Transport) dialPeer(address string, purpose purpose, target raft.MemberID) (*connection, error) {
	address = netaddr.StripScheme(address)
	conn, err := t.dialTCP(address, target)
	if err != nil {
		return nil, err
	}
	c := newConnection(t.ctx, conn)
	defer t.limitHandshake(c).Stop()
	if t.options.BuildClientTLS != nil {
		host, _, _ := net.SplitHostPort(address)
		if err := c.stream.StartTLS(c.ctx, t.options.BuildClientTLS(host), tls.Client); err != nil {
			c.cancel(err)
			return nil, context.Cause(c.ctx)
		}
	}
	local := t.buildHello()
	local.Purpose, local.Target = purpose, target
	if err = writeHello(c.stream, local); err == nil {
		c.remote, err = readHello(c.stream)
	}
	if err == nil {
		err = checkRelease(c.remote)
	}
	if err == nil && !purpose.isQuery() {
		err = t.checkResponse(local, c.remote)
	}
	if err != nil {
		c.cancel(err)
		return nil, context.Cause(c.ctx)
	}
	return c, nil
}

func (t *Transport) checkResponse(local, remote hello) error {
	switch {
	case remote.ClusterID == local.ClusterID && remote.IsReceiverRemoved:
		return t.checkRemovalNotice(remote)
	case remote.Refusal != "":
		return fmt.Errorf("refused by the peer: %s", remote.Refusal)
	}
	return t.adoptPromise(remote)
}

// checkRemovalNotice reports the removal only if remote has applied more than this replica, and everything up to
// its commit bound. A peer that has revived an earlier membership would otherwise stop the current members.
func (t *Transport) checkRemovalNotice(remote hello) error {
	local := t.buildHello()
	if remote.AppliedIndex <= local.AppliedIndex || local.Log.CommitBound.IsAbove(remote.AppliedIndex, remote.Log.LastTerm) {
		return fmt.Errorf("%q does not know this member, but its membership at index %d is not newer than this replica's", remote.Name, remote.AppliedIndex)
	}
	t.handler.ReportRemoved()
	return errors.New("this member was removed")
}

// acceptPeer exchanges hellos on an incoming connection.
func (t *Transport) acceptPeer(c *connection, acceptTLS func() error) (err error) {
	defer t.limitHandshake(c).Stop()
	if err := errors.Join(t.checkDialingUser(c.stream.Conn), acceptTLS()); err != nil {
		return err
	}
	if c.remote, err = readHello(c.stream); err != nil {
		return err
	}
	isConfirmed := c.remote.Purpose == purposeConfirmation && t.passReadBarrier()
	refusal := t.adoptPromise(c.remote)
	if c.remote.Purpose == purposeDiskCheck {
		refusal = errors.Join(refusal, t.checkDisk())
	}
	local := t.buildHello()
	local.IsConfirmed = isConfirmed
	if c.remote.Purpose == purposeDiscovery {
		local.Tasks = t.options.Progress.DescribeTasks()
	}
	if buildReport := t.buildReport.Load(); buildReport != nil && c.remote.Purpose == purposeReport {
		local.Report = (*buildReport)()
	}
	if !c.remote.Purpose.isQuery() {
		if refusal = errors.Join(t.checkRequest(c.remote), refusal); refusal == nil {
			refusal = t.checkSoleProcess(local, c.remote)
		}
	}
	if refusal != nil {
		local.Refusal, local.IsReceiverRemoved = refusal.Error(), errors.Is(refusal, errMemberRemoved)
	}
	return errors.Join(refusal, writeHello(c.stream, local))
}

var (
	errNotStarted    = errors.New("replica is starting")
	errMemberRemoved = errors.New("member was removed from the cluster")
)

// checkRequest decides whether remote may send frames or a snapshot. A member that
// the local membership lacks is accepted, because that membership may be stale.
func (t *Transport) checkRequest(remote hello) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.identity.ClusterID == 0:
		t.discovery.RecordCaller(remote)
		return errNotStarted
	case remote.ClusterID != t.identity.ClusterID:
		return fmt.Errorf("cluster ID of %q is %x, expected %x", remote.Name, remote.ClusterID, t.identity.ClusterID)
	case t.removedIDs[remote.MemberID]:
		return errMemberRemoved
	case remote.Target != t.identity.MemberID:
		return fmt.Errorf("%q dialed member %x, but reached member %x", remote.Name, remote.Target, t.identity.MemberID)
	case remote.MemberID == 0 || remote.MemberID == t.identity.MemberID:
		return fmt.Errorf("%q has the invalid member ID %x", remote.Name, remote.MemberID)
	case !slices.Contains([]purpose{purposeFrames, purposeControl, purposeSnapshot, purposeSnapshotFetch}, remote.Purpose):
		return fmt.Errorf("unknown connection purpose %q", remote.Purpose)
	case t.handler == nil:
		return errNotStarted
	}
	return nil
}
