package peer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/internal/raft"
	"quorate/internal/storage/snapshot"
)

const (
	// snapshotTimeoutFactor multiplies Options.Timeout for one step of a transfer.
	snapshotTimeoutFactor = 5
	snapshotStepBytes     = 256 << 10
	// peerFormatVersion is the first cluster version whose releases read snapshot.FormatPeer.
	peerFormatVersion = 5
)

// progressStream closes its connection when a transfer makes no progress for timeout.
type progressStream struct {
	connection *connection
	timer      *time.Timer
	timeout    time.Duration
}

func (t *Transport) newProgressStream(c *connection) *progressStream {
	timeout := snapshotTimeoutFactor * t.options.Timeout
	timer := time.AfterFunc(timeout, func() { c.cancel(fmt.Errorf("snapshot transfer made no progress for %v", timeout)) })
	return &progressStream{connection: c, timer: timer, timeout: timeout}
}

func (s *progressStream) Read(buffer []byte) (int, error) {
	s.timer.Reset(s.timeout)
	return s.connection.stream.Read(buffer)
}

func (s *progressStream) Write(data []byte) (int, error) {
	offset := 0
	for offset < len(data) {
		s.timer.Reset(s.timeout)
		byteCount, err := s.connection.stream.Write(data[offset:min(offset+snapshotStepBytes, len(data))])
		offset += byteCount
		if err != nil {
			return offset, err
		}
	}
	return offset, nil
}

// finishTransfer closes the connection, and returns the root cause if err is not nil.
func (s *progressStream) finishTransfer(err error) error {
	s.timer.Stop()
	s.connection.cancel(err)
	if err == nil {
		return nil
	}
	return context.Cause(s.connection.ctx)
}

// SendSnapshot transfers s on a connection of its own. It calls done once, on another
// goroutine; nil means that the peer received all of s and passed it to its replica.
func (t *Transport) SendSnapshot(to raft.MemberID, header []byte, s *snapshot.Outgoing, done func(error)) {
	headerFrame := appendFrame(nil, kindData, header)
	go func() { done(t.transferSnapshot(to, headerFrame, s)) }()
}

func (t *Transport) transferSnapshot(to raft.MemberID, headerFrame []byte, s *snapshot.Outgoing) error {
	l := (*t.links.Load())[to]
	if l == nil {
		return fmt.Errorf("member %x is unknown", to)
	}
	c, err := l.connectForSnapshot()
	if err != nil {
		return err
	}
	format := snapshot.FormatPeer
	if c.remote.SupportedVersion < peerFormatVersion {
		format = snapshot.FormatBackup
	}
	stream := t.newProgressStream(c)
	if _, err = stream.Write(headerFrame); err == nil {
		err = s.WriteStream(stream, format)
	}
	if err == nil {
		_, err = readFrameOfKind(stream, kindSnapshotReceived, 0)
	}
	return stream.finishTransfer(err)
}

// connectForSnapshot lets a peer that accepts no connection dial, as either side may for frames.
func (l *link) connectForSnapshot() (*connection, error) {
	t := l.transport
	c, err := t.dialPeer(l.getAddress(), purposeSnapshot, l.id)
	active := l.active.Load()
	if err == nil || active == nil {
		return c, err
	}
	active.sendFrame(kindSnapshotOffer, nil)
	select {
	case c := <-l.snapshotFetches:
		return c, nil
	case <-active.ctx.Done():
	case <-time.After(snapshotTimeoutFactor * t.options.Timeout):
	}
	return nil, err
}

// serveSnapshotFetch returns when the transfer on c has ended.
func (t *Transport) serveSnapshotFetch(c *connection) {
	if l := (*t.links.Load())[c.remote.MemberID]; l != nil {
		select {
		case l.snapshotFetches <- c:
			<-c.ctx.Done()
		case <-c.ctx.Done():
		case <-time.After(t.options.Timeout):
		}
	}
}

// startSnapshotFetch answers a kindSnapshotOffer. It does not block.
func (t *Transport) startSnapshotFetch(from raft.MemberID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	l := (*t.links.Load())[from]
	if l == nil || t.ctx.Err() != nil {
		return
	}
	t.goroutines.Go(func() {
		if c, err := t.dialPeer(l.getAddress(), purposeSnapshotFetch, from); err != nil {
			l.logger.Warn("cannot fetch snapshot", "error", err)
		} else {
			t.receiveSnapshot(c)
		}
	})
}

// receiveSnapshot cancels an earlier transfer, so that at most one snapshot is being buffered.
func (t *Transport) receiveSnapshot(c *connection) {
	t.mutex.Lock()
	if t.incomingSnapshot != nil {
		t.incomingSnapshot.cancel(errors.New("replaced by a newer snapshot transfer"))
	}
	t.incomingSnapshot = c
	t.mutex.Unlock()

	stream := t.newProgressStream(c)
	if err := stream.finishTransfer(t.deliverSnapshot(c.remote.MemberID, stream)); err != nil {
		t.options.Logger.Warn("cannot receive snapshot", "peer", c.remote.Name, "error", err)
	}
}

func (t *Transport) deliverSnapshot(from raft.MemberID, stream *progressStream) error {
	reader := bufio.NewReader(stream)
	header, err := readFrameOfKind(reader, kindData, maxHelloBytes)
	if err != nil {
		return err
	}
	if err := t.handler.ReceiveSnapshot(from, header, reader); err != nil {
		return err
	}
	_, err = stream.Write(appendFrame(nil, kindSnapshotReceived, nil))
	return err
}
