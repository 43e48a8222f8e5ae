package overload

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const (
	packetBytes = 1500
	// maxReadBytes bounds the packets that a late relay copies with one system call.
	maxReadBytes = 20 * packetBytes
)

// narrowLink is a TCP relay whose connections share a rate limit in each direction.
type narrowLink struct {
	address             string
	requests, responses linkSchedule
}

// startNarrowLink starts without a limit. It listens on the host of server, which the server's certificate names.
func startNarrowLink(t *testing.T, server *cluster.Endpoint) *narrowLink {
	listener := testutil.RequireResult(net.Listen("tcp", net.JoinHostPort(server.Host, "0")))(t)
	t.Cleanup(func() { listener.Close() })
	link := &narrowLink{address: listener.Addr().String()}
	link.setRate(rate.Inf)
	go func() {
		for {
			clientSocket, err := listener.Accept()
			if err != nil {
				return
			}
			serverSocket, err := net.Dial("tcp", server.ClientAddress)
			if err != nil {
				clientSocket.Close()
				continue
			}
			go copyAtRate(t.Context(), serverSocket, clientSocket, &link.requests)
			go copyAtRate(t.Context(), clientSocket, serverSocket, &link.responses)
		}
	}()
	return link
}

func (l *narrowLink) setRate(bytesPerSecond rate.Limit) {
	l.requests.setRate(time.Now(), bytesPerSecond)
	l.responses.setRate(time.Now(), bytesPerSecond)
}

// linkSchedule assigns send times to the packets of one direction. While a connection has a backlog, they follow
// each other without a gap, even if the relay runs late. The capacity of a token bucket would instead depend on the
// scheduling delay of this process. An idle link accumulates the credit of one packet at most.
type linkSchedule struct {
	mutex          sync.Mutex
	bytesPerSecond rate.Limit
	lastSendTime   time.Time
	// backlogCount is the number of connections between startBacklog and endBacklog.
	backlogCount int
}

func (s *linkSchedule) setRate(now time.Time, bytesPerSecond rate.Limit) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.bytesPerSecond = bytesPerSecond
	s.lastSendTime = now
}

func (s *linkSchedule) getTransferDuration(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) * float64(time.Second) / float64(s.bytesPerSecond))
}

func (s *linkSchedule) startBacklog(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	earliestTime := now.Add(-s.getTransferDuration(packetBytes))
	if s.backlogCount == 0 && s.lastSendTime.Before(earliestTime) {
		s.lastSendTime = earliestTime
	}
	s.backlogCount++
}

func (s *linkSchedule) endBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.backlogCount--
}

// getReadLimit returns the size of the next read in a backlog: one packet, or a share of the overdue bytes.
func (s *linkSchedule) getReadLimit(now time.Time) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	overdueBytes := now.Sub(s.lastSendTime).Seconds() * float64(s.bytesPerSecond)
	return int(min(max(overdueBytes/float64(s.backlogCount), packetBytes), maxReadBytes))
}

// reserveSendTime returns a time in the past if the relay is late.
func (s *linkSchedule) reserveSendTime(byteCount int) time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastSendTime = s.lastSendTime.Add(s.getTransferDuration(byteCount))
	return s.lastSendTime
}

// isSocketReady reports whether socket has the poll event, without waiting for it.
func isSocketReady(socket net.Conn, event int16) (isReady bool) {
	rawSocket, err := socket.(*net.TCPConn).SyscallConn()
	if err != nil {
		return false
	}
	// A closed socket is not ready.
	_ = rawSocket.Control(func(descriptor uintptr) {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: event}}, 0)
		isReady = readyCount > 0
	})
	return isReady
}

func copyAtRate(ctx context.Context, destination, source net.Conn, schedule *linkSchedule) {
	defer destination.Close()
	buffer := make([]byte, maxReadBytes)
	hasBacklog := false
	defer func() {
		if hasBacklog {
			schedule.endBacklog()
		}
	}()
	for ctx.Err() == nil {
		readLimit := packetBytes
		if hasBacklog {
			readLimit = schedule.getReadLimit(time.Now())
		}
		byteCount, err := source.Read(buffer[:readLimit])
		if err != nil {
			return
		}
		if !hasBacklog {
			schedule.startBacklog(time.Now())
		}
		time.Sleep(time.Until(schedule.reserveSendTime(byteCount)))
		// The time for which a peer blocks the next Write or Read is idle time of the link.
		hasBacklog = isSocketReady(source, unix.POLLIN) && isSocketReady(destination, unix.POLLOUT)
		if !hasBacklog {
			schedule.endBacklog()
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil {
			return
		}
	}
}

func TestLinkScheduleCompensatesDelayButNotIdleTime(t *testing.T) {
	var schedule linkSchedule
	startTime := time.Now()
	requireSendOffset := func(expected time.Duration) {
		t.Helper()
		if offset := schedule.reserveSendTime(packetBytes).Sub(startTime); offset != expected {
			t.Fatalf("the packet is sent after %v, expected %v", offset, expected)
		}
	}
	schedule.setRate(startTime, packetBytes)
	schedule.startBacklog(startTime)
	requireSendOffset(time.Second)
	schedule.startBacklog(startTime.Add(time.Minute))
	requireSendOffset(2 * time.Second)
	schedule.endBacklog()
	schedule.endBacklog()
	schedule.startBacklog(startTime.Add(time.Hour))
	requireSendOffset(time.Hour)
	requireSendOffset(time.Hour + time.Second)
}
