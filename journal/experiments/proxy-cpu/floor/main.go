// floor THREAD_COUNT READ_INTERVAL FIRST_CORE measures the least CPU time of a rack proxy's side towards its hosts.
// 100 TLS connections each send 1,140 requests of 62 B per second, one per packet. The server only decrypts them,
// every READ_INTERVAL, and sends 300 B for each in one record per connection and writeInterval. It has no upstream and parses nothing.
// Run it with GODEBUG=asyncpreemptoff=1 and GOGC=off, so that no signal ends a sleep.
package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const (
	connectionCount, clientThreadCount = 100, 3
	requestsPerSecond                  = 114_000
	requestBytes, responseBytes        = 62, 300
	writeInterval, duration            = 4200 * time.Microsecond, 1500 * time.Millisecond
)

// rawConn bypasses the runtime's poller after the handshake.
type rawConn struct {
	net.Conn
	descriptor int
	// isReadable limits each event to one system call.
	isReadable bool
}

func (c *rawConn) transferBytes(trap uintptr, buffer []byte) (int, error) {
	byteCount, _, errno := syscall.RawSyscall6(trap, uintptr(c.descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}

func (c *rawConn) Read(buffer []byte) (int, error) {
	if c.descriptor == 0 {
		return c.Conn.Read(buffer)
	}
	if !c.isReadable {
		return 0, syscall.EAGAIN
	}
	byteCount, err := c.transferBytes(syscall.SYS_RECVFROM, buffer)
	c.isReadable = byteCount == len(buffer)
	return byteCount, err
}

func (c *rawConn) Write(buffer []byte) (int, error) {
	if c.descriptor == 0 {
		return c.Conn.Write(buffer)
	}
	return c.transferBytes(syscall.SYS_SENDTO, buffer)
}

func requireResult[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type thread struct {
	epoll       int
	connections []*tls.Conn
	inputBytes  [connectionCount]int
	buffer      [1 << 20]byte
}

func (t *thread) addConnection(conn *tls.Conn) {
	raw := conn.NetConn().(*rawConn)
	requireResult(raw.Conn.(*net.TCPConn).SyscallConn()).Control(func(descriptor uintptr) { raw.descriptor = requireResult(syscall.Dup(int(descriptor))) })
	if raw.Conn.Close(); t.epoll == 0 {
		t.epoll = requireResult(syscall.EpollCreate1(0))
	}
	const edgeTriggered = 1 << 31
	syscall.EpollCtl(t.epoll, syscall.EPOLL_CTL_ADD, raw.descriptor, &syscall.EpollEvent{Events: syscall.EPOLLIN | edgeTriggered, Fd: int32(len(t.connections))})
	t.connections = append(t.connections, conn)
}

func (t *thread) readConnections() {
	var events [connectionCount]syscall.EpollEvent
	eventCount, _ := syscall.EpollWait(t.epoll, events[:], 0)
	for _, event := range events[:max(eventCount, 0)] {
		conn := t.connections[event.Fd]
		conn.NetConn().(*rawConn).isReadable = true
		for err := error(nil); err == nil; {
			var byteCount int
			byteCount, err = conn.Read(t.buffer[:])
			t.inputBytes[event.Fd] += byteCount
		}
	}
}

// runLoop calls step every interval on core, and returns the thread's CPU time.
func runLoop(core int, interval time.Duration, step func(elapsed time.Duration)) time.Duration {
	runtime.LockOSThread()
	mask := uint64(1) << core
	syscall.RawSyscall(syscall.SYS_SCHED_SETAFFINITY, 0, 8, uintptr(unsafe.Pointer(&mask)))
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_THREAD, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	startCPUTime := readCPUTime()
	for startTime := time.Now(); time.Since(startTime) < duration; {
		step(time.Since(startTime))
		timeout := syscall.NsecToTimespec(int64(interval - time.Since(startTime)%interval))
		syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
	return readCPUTime() - startCPUTime
}

func main() {
	servers, clients := make([]thread, requireResult(strconv.Atoi(os.Args[1]))), make([]thread, clientThreadCount)
	readInterval, firstCore := requireResult(time.ParseDuration(os.Args[2])), requireResult(strconv.Atoi(os.Args[3]))
	config := &tls.Config{Certificates: httptest.NewTLSServer(nil).TLS.Certificates, InsecureSkipVerify: true, DynamicRecordSizingDisabled: true}
	selectReno := func(_, _ string, conn syscall.RawConn) error {
		return conn.Control(func(descriptor uintptr) {
			syscall.SetsockoptString(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "reno")
		})
	}
	listenConfig := &net.ListenConfig{Control: selectReno}
	listenConfig.SetMultipathTCP(false)
	listener := requireResult(listenConfig.Listen(context.Background(), "tcp", "127.0.0.1:0"))
	var group sync.WaitGroup
	for index := range connectionCount {
		client := tls.Client(&rawConn{Conn: requireResult((&net.Dialer{Control: selectReno}).Dial("tcp", listener.Addr().String()))}, config)
		server := tls.Server(&rawConn{Conn: requireResult(listener.Accept())}, config)
		group.Go(func() { requireResult(0, client.Handshake()) })
		requireResult(0, server.Handshake())
		group.Wait()
		clients[index%len(clients)].addConnection(client)
		servers[index%len(servers)].addConnection(server)
	}
	for index := range clients {
		t, sentCount := &clients[index], 0
		group.Go(func() {
			runLoop(firstCore+index, 100*time.Microsecond, func(elapsed time.Duration) {
				for t.readConnections(); sentCount < int(elapsed.Seconds()*requestsPerSecond/clientThreadCount); sentCount++ {
					requireResult(t.connections[rand.IntN(len(t.connections))].Write(t.buffer[:requestBytes]))
				}
			})
		})
	}
	var cpuTime, totalCount atomic.Int64
	for index := range servers {
		t, writeTime, answeredCount := &servers[index], time.Duration(0), 0
		group.Go(func() {
			cpuTime.Add(int64(runLoop(firstCore+clientThreadCount+index, readInterval, func(elapsed time.Duration) {
				if t.readConnections(); elapsed < writeTime {
					return
				}
				writeTime = elapsed.Truncate(writeInterval) + writeInterval
				for index, conn := range t.connections {
					if requestCount := t.inputBytes[index] / requestBytes; requestCount > 0 {
						requireResult(conn.Write(t.buffer[:requestCount*responseBytes]))
						t.inputBytes[index], answeredCount = 0, answeredCount+requestCount
					}
				}
			})))
			totalCount.Add(int64(answeredCount))
		})
	}
	group.Wait()
	fmt.Printf("%.1f µs at %.0fk/s; ", float64(cpuTime.Load())/1000/float64(totalCount.Load()), float64(totalCount.Load())/duration.Seconds()/1000)
}
