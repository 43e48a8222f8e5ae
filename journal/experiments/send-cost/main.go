// Command send-cost measures one 1 MiB HTTP/2 response over loopback TCP for several ways to send it.
// The sender and the receiver have a core each, and one response is in flight.
//
//	go run . [FLAG...] SENDER_CORE RECEIVER_CORE
package main

import (
	"flag"
	"fmt"
	"runtime"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	valueBytes, valueCount = 1 << 20, 64
	responseCount          = 1000
)

type variant struct {
	method, congestionControl string
	frameBytes                int
	isReceiverPolling         bool
}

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

func connectPair() (sender, receiver int) {
	listener := mustSucceed(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))
	defer unix.Close(listener)
	mustSucceed(0, unix.Bind(listener, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	mustSucceed(0, unix.Listen(listener, 1))
	receiver = mustSucceed(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))
	mustSucceed(0, unix.Connect(receiver, mustSucceed(unix.Getsockname(listener))))
	sender, _, err := unix.Accept(listener)
	return mustSucceed(sender, err), receiver
}

func receiveResponses(socket, responseBytes int, v variant) {
	bindThread(flag.Arg(1))
	buffer, flags := make([]byte, 128<<10), 0
	if v.isReceiverPolling {
		flags = unix.MSG_DONTWAIT
	}
	for range responseCount {
		for remainingBytes := responseBytes; remainingBytes > 0; {
			if v.isReceiverPolling {
				if count, _ := unix.Poll([]unix.PollFd{{Fd: int32(socket), Events: unix.POLLIN}}, 0); count <= 0 {
					continue
				}
			}
			byteCount, _, _ := unix.Recvfrom(socket, buffer, flags)
			remainingBytes -= max(byteCount, 0)
		}
		mustSucceed(unix.Write(socket, buffer[:1]))
	}
}

// spliceBuffers passes page references through pipe.
func spliceBuffers(socket int, pipe [2]int, buffers [][]byte) {
	for len(buffers) > 0 {
		var vectors []unix.Iovec
		for totalBytes := 0; len(buffers) > 0 && totalBytes < 256<<10; buffers = buffers[1:] {
			vectors = append(vectors, unix.Iovec{Base: unsafe.SliceData(buffers[0]), Len: uint64(len(buffers[0]))})
			totalBytes += len(buffers[0])
		}
		drainPipe(socket, pipe, mustSucceed(unix.Vmsplice(pipe[1], vectors, 0)))
	}
}

func drainPipe(socket int, pipe [2]int, byteCount int) {
	for byteCount > 0 {
		byteCount -= int(mustSucceed(unix.Splice(pipe[0], nil, socket, nil, byteCount, 0)))
	}
}

func measureVariant(values []byte, v variant) {
	sender, receiver := connectPair()
	defer unix.Close(sender)
	defer unix.Close(receiver)
	var pipe [2]int
	mustSucceed(0, unix.Pipe(pipe[:]))
	mustSucceed(unix.FcntlInt(uintptr(pipe[1]), unix.F_SETPIPE_SZ, 1<<20))
	mustSucceed(0, unix.SetsockoptInt(sender, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
	mustSucceed(0, unix.SetsockoptInt(sender, unix.SOL_SOCKET, unix.SO_ZEROCOPY, 1))
	mustSucceed(0, unix.SetsockoptString(sender, unix.IPPROTO_TCP, unix.TCP_CONGESTION, v.congestionControl))
	header := make([]byte, 9)
	go receiveResponses(receiver, valueBytes+valueBytes/v.frameBytes*len(header), v)
	var sendTime time.Duration
	startTime := time.Now()
	for index := range responseCount {
		var buffers [][]byte
		for value := values[index%valueCount*valueBytes:][:valueBytes]; len(value) > 0; value = value[v.frameBytes:] {
			buffers = append(buffers, header, value[:v.frameBytes])
		}
		pipeBytes := 0
		if v.method == "pipe" {
			// A server could make this copy while the read barrier is pending, so it is not part of the send.
			// The last frame does not fit into the pipe.
			pipeBytes = mustSucceed(unix.Writev(pipe[1], buffers[:len(buffers)-2]))
			buffers = buffers[len(buffers)-2:]
		}
		sendStartTime := time.Now()
		switch v.method {
		case "pipe":
			drainPipe(sender, pipe, pipeBytes)
			fallthrough
		case "sendmsg":
			mustSucceed(unix.SendmsgBuffers(sender, buffers, nil, nil, 0))
		case "zerocopy":
			mustSucceed(unix.SendmsgBuffers(sender, buffers, nil, nil, unix.MSG_ZEROCOPY))
		case "vmsplice":
			spliceBuffers(sender, pipe, buffers)
		}
		sendTime += time.Since(sendStartTime)
		for byteCount := 0; byteCount <= 0; {
			byteCount, _, _ = unix.Recvfrom(sender, make([]byte, 1), unix.MSG_DONTWAIT)
		}
	}
	fmt.Printf("%+v: send %v, response %v\n", v, (sendTime / responseCount).Round(time.Microsecond), (time.Since(startTime) / responseCount).Round(time.Microsecond))
}

func main() {
	var v variant
	flag.StringVar(&v.method, "method", "sendmsg", "sendmsg, zerocopy, vmsplice or pipe")
	flag.StringVar(&v.congestionControl, "congestion-control", "bbr", "TCP congestion control of the sender")
	flag.IntVar(&v.frameBytes, "frame-bytes", 16<<10, "size of a DATA frame")
	flag.BoolVar(&v.isReceiverPolling, "poll", false, "the receiver never sleeps")
	flag.Parse()
	bindThread(flag.Arg(0))
	values := mustSucceed(unix.Mmap(-1, 0, valueCount*valueBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON))
	mustSucceed(0, unix.Madvise(values, unix.MADV_HUGEPAGE))
	for index := range values {
		values[index] = byte(index)
	}
	measureVariant(values, v)
}
