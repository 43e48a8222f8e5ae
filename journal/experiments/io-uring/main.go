// Command io-uring measures the CPU time of an echo server per request, with epoll and with io_uring.
// The server has one core. Each client core keeps 256 requests in flight, on ever other connections.
//
//	go run . SERVER_CORE CLIENT_CORE...
package main

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	connectionCount, requestBytes, burstCount = 9216, 128, 256
	runDuration                               = time.Second
	// These are from linux/io_uring.h.
	operationSend, operationReceive = 26, 27
	setupFlags                      = 1<<12 | 1<<13 | 1<<16 // SINGLE_ISSUER, DEFER_TASKRUN, NO_SQARRAY
	receivePollFirst                = 1
	ringEntryCount                  = 32768
)

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func bindThread(core string) {
	runtime.LockOSThread()
	var set unix.CPUSet
	set.Set(mustSucceed(strconv.Atoi(core)))
	mustSucceed(0, unix.SchedSetaffinity(0, &set))
}

type submission struct {
	operation, _  uint8
	transferFlags uint16
	descriptor    int32
	_, address    uint64
	length, flags uint32
	userData      uint64
	_             [3]uint64
}

type completion struct {
	userData  uint64
	result, _ int32
}

type ring struct {
	descriptor                                     uintptr
	submissionTail, completionHead, completionTail *uint32
	submissions                                    []submission
	completions                                    []completion
	queuedCount                                    uint32
}

func newRing() *ring {
	parameters := [30]uint32{2: setupFlags}
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, ringEntryCount, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		panic(errno)
	}
	mapMemory := func(offset int64, byteCount int) unsafe.Pointer {
		return unsafe.Pointer(&mustSucceed(unix.Mmap(int(descriptor), offset, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))[0])
	}
	base := mapMemory(0, int(parameters[25]+16*parameters[1]))
	getField := func(index int) unsafe.Pointer { return unsafe.Add(base, parameters[index]) }
	return &ring{
		descriptor: descriptor, submissionTail: (*uint32)(getField(11)), completionHead: (*uint32)(getField(20)), completionTail: (*uint32)(getField(21)),
		submissions: unsafe.Slice((*submission)(mapMemory(0x10000000, 64*ringEntryCount)), ringEntryCount),
		completions: unsafe.Slice((*completion)(getField(25)), parameters[1]),
	}
}

var buffers [2*connectionCount + 64][requestBytes]byte

func (r *ring) queueTransfer(operation uint8, transferFlags uint16, socket int32) {
	r.submissions[(*r.submissionTail+r.queuedCount)%ringEntryCount] = submission{
		operation: operation, transferFlags: transferFlags, descriptor: socket, length: requestBytes, flags: unix.MSG_NOSIGNAL,
		address: uint64(uintptr(unsafe.Pointer(&buffers[socket]))), userData: uint64(operation)<<32 | uint64(socket),
	}
	r.queuedCount++
}

// submitTransfers waits for a completion, and calls handleInput for each socket that has received a request.
func (r *ring) submitTransfers(handleInput func(socket int32)) {
	atomic.AddUint32(r.submissionTail, r.queuedCount)
	_, _, _ = unix.Syscall6(unix.SYS_IO_URING_ENTER, r.descriptor, uintptr(r.queuedCount), 1, 1, 0, 0)
	for r.queuedCount = 0; *r.completionHead != atomic.LoadUint32(r.completionTail); atomic.AddUint32(r.completionHead, 1) {
		if next := r.completions[int(*r.completionHead)%len(r.completions)]; next.userData>>32 == operationReceive && next.result == requestBytes {
			handleInput(int32(next.userData))
		}
	}
}

func readThreadTime() time.Duration {
	var timespec unix.Timespec
	mustSucceed(0, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &timespec))
	return time.Duration(timespec.Nano())
}

func serveRequests(variant string, sockets []int) {
	r, epoll, events := newRing(), mustSucceed(unix.EpollCreate1(0)), make([]unix.EpollEvent, 64)
	for _, socket := range sockets {
		if variant == "io_uring alone" {
			r.queueTransfer(operationReceive, receivePollFirst, int32(socket))
		} else {
			mustSucceed(0, unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(socket)}))
		}
	}
	requestCount, startTime, startCPUTime := 0, time.Now(), readThreadTime()
	queueResponse := func(socket int32) {
		requestCount++
		if r.queueTransfer(operationSend, 0, socket); variant == "io_uring alone" {
			r.queueTransfer(operationReceive, receivePollFirst, socket)
		}
	}
	for time.Since(startTime) < runDuration {
		if variant == "io_uring alone" {
			r.submitTransfers(queueResponse)
			continue
		}
		eventCount, _ := unix.EpollWait(epoll, events, 10)
		for _, event := range events[:max(eventCount, 0)] {
			if variant == "epoll and io_uring" {
				r.queueTransfer(operationReceive, 0, event.Fd)
				continue
			}
			for _, trap := range []uintptr{unix.SYS_RECVFROM, unix.SYS_SENDTO} {
				_, _, _ = unix.RawSyscall6(trap, uintptr(event.Fd), uintptr(unsafe.Pointer(&buffers[event.Fd])), requestBytes, unix.MSG_DONTWAIT, 0, 0)
			}
			requestCount++
		}
		for r.queuedCount > 0 {
			r.submitTransfers(queueResponse)
		}
	}
	fmt.Printf("%-20s %7d requests, %v of CPU each\n", variant, requestCount, (readThreadTime()-startCPUTime)/time.Duration(requestCount))
}

func sendRequests(sockets []int) {
	for buffer := make([]byte, requestBytes); ; {
		for burst := range slices.Chunk(sockets, burstCount) {
			for _, socket := range burst {
				_ = unix.Send(socket, buffer, unix.MSG_NOSIGNAL)
			}
			for _, socket := range burst {
				if byteCount, _ := unix.Read(socket, buffer); byteCount <= 0 {
					return
				}
			}
		}
	}
}

func measureVariant(variant string, clientCores []string) {
	listener := mustSucceed(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))
	mustSucceed(0, unix.Bind(listener, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	mustSucceed(0, unix.Listen(listener, 1))
	var clientSockets, serverSockets []int
	for range connectionCount {
		client := mustSucceed(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))
		mustSucceed(0, unix.Connect(client, mustSucceed(unix.Getsockname(listener))))
		server, _, err := unix.Accept(listener)
		clientSockets, serverSockets = append(clientSockets, client), append(serverSockets, mustSucceed(server, err))
	}
	var clients sync.WaitGroup
	for index, core := range clientCores {
		clients.Go(func() {
			bindThread(core)
			sendRequests(clientSockets[index*connectionCount/len(clientCores) : (index+1)*connectionCount/len(clientCores)])
		})
	}
	serveRequests(variant, serverSockets)
	for _, socket := range clientSockets {
		_ = unix.Shutdown(socket, unix.SHUT_RDWR)
	}
	clients.Wait()
	for _, socket := range slices.Concat(clientSockets, serverSockets, []int{listener}) {
		_ = unix.Close(socket)
	}
}

func main() {
	bindThread(os.Args[1])
	for range 3 {
		for _, variant := range []string{"epoll", "epoll and io_uring", "io_uring alone"} {
			measureVariant(variant, os.Args[2:])
		}
	}
}
