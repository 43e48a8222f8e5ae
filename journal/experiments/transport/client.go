package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"quorate/internal/clock"
	"quorate/internal/rpc"
)

var (
	isMeasuring atomic.Bool
	isStarted   atomic.Bool
)

// recorder collects the latencies of one client thread.
type recorder struct {
	mutex     sync.Mutex
	latencies []time.Duration
}

func (r *recorder) record(startTime time.Duration) {
	if isMeasuring.Load() {
		r.mutex.Lock()
		r.latencies = append(r.latencies, clock.ReadMonotonic()-startTime)
		r.mutex.Unlock()
	}
}

func getClientTLS() *tls.Config {
	if !*useTLS {
		return nil
	}
	return &tls.Config{InsecureSkipVerify: true}
}

// driver is one thread's connections. With -rate 0, each response starts the next call.
type driver interface {
	startCall(connectionIndex int, startTime time.Duration)
	poll(timeout time.Duration)
}

func runDriver(d driver, connectionCount int) {
	for !isStarted.Load() {
		d.poll(time.Millisecond)
	}
	if *rate == 0 {
		for index := range connectionCount * *depth {
			d.startCall(index%connectionCount, clock.ReadMonotonic())
		}
		for {
			d.poll(time.Second)
		}
	}
	meanInterval := float64(time.Second) * float64(*threadCount) / float64(*rate)
	for nextTime := clock.ReadMonotonic(); ; d.poll(nextTime - clock.ReadMonotonic()) {
		for now := clock.ReadMonotonic(); nextTime <= now; nextTime += time.Duration(rand.ExpFloat64() * meanInterval) {
			d.startCall(rand.IntN(connectionCount), now)
		}
	}
}

func checkResponse(response, request []byte, err error) {
	if !isFinished.Load() && (err != nil || !bytes.Equal(response, request)) {
		panic(err)
	}
}

type nativeDriver struct {
	*recorder
	poller    *rpc.Poller
	batch     rpc.Batch
	conns     []*rpc.ClientConn
	method    *rpc.Method
	request   []byte
	freeCalls []*nativeCall
}

type nativeCall struct {
	driver          *nativeDriver
	connectionIndex int
	startTime       time.Duration
}

func newNativeDriver(address string, connectionCount int, r *recorder) driver {
	d := &nativeDriver{recorder: r, poller: must(rpc.NewPoller()), method: rpc.NewMethod("/bench/Echo"), request: make([]byte, *messageBytes)}
	for range connectionCount {
		conn := must(rpc.Dial(context.Background(), address, rpc.ClientOptions{TLSConfig: getClientTLS(), Poller: d.poller}))
		for range *idleStreamCount {
			conn.OpenStream(&d.batch, rpc.NewMethod("/bench/Idle"), idleReceiver{})
		}
		d.conns = append(d.conns, conn)
	}
	return d
}

func (d *nativeDriver) startCall(connectionIndex int, startTime time.Duration) {
	if len(d.freeCalls) == 0 {
		d.freeCalls = append(d.freeCalls, &nativeCall{driver: d})
	}
	call := d.freeCalls[len(d.freeCalls)-1]
	d.freeCalls = d.freeCalls[:len(d.freeCalls)-1]
	call.connectionIndex, call.startTime = connectionIndex, startTime
	d.conns[connectionIndex].Call(&d.batch, d.method, d.request, call)
}

func (d *nativeDriver) poll(timeout time.Duration) {
	d.batch.Flush()
	d.poller.Poll(&d.batch, timeout)
}

func (c *nativeCall) HandleResponse(_ *rpc.Batch, response []byte, err error) {
	checkResponse(response, c.driver.request, err)
	c.driver.record(c.startTime)
	c.driver.freeCalls = append(c.driver.freeCalls, c)
	if *rate == 0 {
		c.driver.startCall(c.connectionIndex, clock.ReadMonotonic())
	}
}

// echoDriver sends its start time as the message.
type echoDriver struct {
	*recorder
	epollDescriptor int
	descriptors     []int
	events          [64]unix.EpollEvent
	buffer          []byte
}

func newEchoDriver(address string, connectionCount int, r *recorder) driver {
	d := &echoDriver{recorder: r, epollDescriptor: must(unix.EpollCreate1(0)), buffer: make([]byte, *messageBytes)}
	for range connectionCount {
		d.descriptors = append(d.descriptors, addToEpoll(d.epollDescriptor, must(net.Dial("tcp", address))))
	}
	return d
}

func (d *echoDriver) send(descriptor int, startTime time.Duration) {
	*(*time.Duration)(unsafe.Pointer(&d.buffer[0])) = startTime
	transfer(unix.SYS_SENDTO, descriptor, d.buffer)
}

func (d *echoDriver) startCall(connectionIndex int, startTime time.Duration) {
	d.send(d.descriptors[connectionIndex], startTime)
}

func (d *echoDriver) poll(timeout time.Duration) {
	timespec := unix.NsecToTimespec(int64(max(timeout, 0)))
	eventCount, _, _ := unix.Syscall6(unix.SYS_EPOLL_PWAIT2, uintptr(d.epollDescriptor), uintptr(unsafe.Pointer(&d.events)), 64, uintptr(unsafe.Pointer(&timespec)), 0, 0)
	for _, event := range d.events[:max(int(eventCount), 0)] {
		transfer(unix.SYS_RECVFROM, int(event.Fd), d.buffer)
		d.record(*(*time.Duration)(unsafe.Pointer(&d.buffer[0])))
		if *rate == 0 {
			d.send(int(event.Fd), clock.ReadMonotonic())
		}
	}
}

type grpcGoDriver struct {
	*recorder
	conns   []*grpc.ClientConn
	request []byte
}

func newGRPCGoDriver(address string, connectionCount int, r *recorder) driver {
	d := &grpcGoDriver{recorder: r, request: make([]byte, *messageBytes)}
	transportCredentials := insecure.NewCredentials()
	if *useTLS {
		transportCredentials = credentials.NewTLS(getClientTLS())
	}
	for range connectionCount {
		conn := must(grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(transportCredentials), grpc.WithNoProxy(), grpc.WithDefaultCallOptions(grpc.ForceCodec(bytesCodec{}))))
		conn.Connect()
		for range *idleStreamCount {
			must(conn.NewStream(context.Background(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/bench/Idle"))
		}
		d.conns = append(d.conns, conn)
	}
	return d
}

func (d *grpcGoDriver) startCall(connectionIndex int, startTime time.Duration) {
	go func() {
		for isFirst := true; isFirst || *rate == 0; isFirst, startTime = false, clock.ReadMonotonic() {
			ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
			var response []byte
			err := d.conns[connectionIndex].Invoke(ctx, "/bench/Echo", &d.request, &response)
			cancel()
			checkResponse(response, d.request, err)
			d.record(startTime)
		}
	}()
}

func (d *grpcGoDriver) poll(timeout time.Duration) { time.Sleep(timeout) }

// runProbe times an ordinary goroutine of the server, which stands for a Raft peer's reader.
func runProbe(address string, r *recorder) {
	conn, buffer := must(net.Dial("tcp", address)), make([]byte, 1)
	for ; ; time.Sleep(2 * time.Millisecond) {
		startTime := clock.ReadMonotonic()
		conn.Write(buffer)
		conn.Read(buffer)
		r.record(startTime)
	}
}
