package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"runtime"
	"runtime/pprof"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"quorate/internal/rpc"
)

// runServer prints its two addresses, and then its resource usage for each line of input.
func runServer() {
	listener, probeListener := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	go serveGoroutineEcho(probeListener)
	var tlsConfig *tls.Config
	if *useTLS {
		certificateSource := httptest.NewTLSServer(nil)
		certificateSource.Close()
		tlsConfig = &tls.Config{Certificates: certificateSource.TLS.Certificates}
	}
	switch *serverKind {
	case "echo":
		go serveEpollEcho(listener)
	case "echo-goroutine":
		go serveGoroutineEcho(listener)
	case "grpc-go":
		go serveGRPCGo(listener, tlsConfig)
	default:
		router := rpc.NewRouter()
		router.HandleUnary("/bench/Echo", func(batch *rpc.Batch, call rpc.Call, request []byte) { call.Reply(batch, request) })
		router.HandleStream("/bench/Idle", func(*rpc.Batch, rpc.ServerStream) rpc.Receiver { return idleReceiver{} })
		go rpc.NewServer(router, rpc.ServerOptions{TLSConfig: tlsConfig, UseGRPCGo: *serverKind == "bridge"}).Serve(listener)
	}
	if *profilePath != "" {
		pprof.StartCPUProfile(must(os.Create(*profilePath)))
		defer pprof.StopCPUProfile()
	}
	fmt.Println(listener.Addr(), probeListener.Addr())
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		if input.Text() == "collect" {
			runtime.GC()
			runtime.GC()
		}
		current := readUsage()
		fmt.Println(current.cpuNanoseconds, current.allocationCount, current.memoryBytes)
	}
}

type usage struct{ cpuNanoseconds, allocationCount, memoryBytes int64 }

func readUsage() usage {
	var rusage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &rusage)
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return usage{rusage.Utime.Nano() + rusage.Stime.Nano(), int64(stats.Mallocs), int64(stats.HeapAlloc + stats.StackInuse)}
}

type idleReceiver struct{}

func (idleReceiver) HandleMessage(*rpc.Batch, []byte) {}
func (idleReceiver) HandleHalfClose(*rpc.Batch)       {}
func (idleReceiver) HandleWritable(*rpc.Batch)        {}
func (idleReceiver) HandleClose(*rpc.Batch, error)    {}

type bytesCodec struct{}

func (bytesCodec) Name() string                        { return "proto" }
func (bytesCodec) Marshal(message any) ([]byte, error) { return *message.(*[]byte), nil }
func (bytesCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = data
	return nil
}

func serveGRPCGo(listener net.Listener, tlsConfig *tls.Config) {
	options := []grpc.ServerOption{grpc.ForceServerCodec(bytesCodec{})}
	if tlsConfig != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(tlsConfig)))
	}
	server := grpc.NewServer(options...)
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "bench",
		Methods: []grpc.MethodDesc{{MethodName: "Echo", Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			var request []byte
			return &request, decode(&request)
		}}},
		Streams: []grpc.StreamDesc{{StreamName: "Idle", ClientStreams: true, ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
			return stream.RecvMsg(new([]byte))
		}}},
	}, nil)
	server.Serve(listener)
}

func serveGoroutineEcho(listener net.Listener) {
	for {
		conn := must(listener.Accept())
		go func() {
			buffer := make([]byte, 4096)
			for {
				byteCount, err := conn.Read(buffer)
				if err != nil {
					return
				}
				conn.Write(buffer[:byteCount])
			}
		}()
	}
}

// serveEpollEcho is the floor: one thread per core that blocks in epoll_wait, one read and one write.
func serveEpollEcho(listener net.Listener) {
	epollDescriptors := make([]int, runtime.NumCPU())
	runtime.GOMAXPROCS(len(epollDescriptors) + 2)
	for index := range epollDescriptors {
		epollDescriptors[index] = must(unix.EpollCreate1(0))
		go func() {
			events, buffer := make([]unix.EpollEvent, 64), make([]byte, 64<<10)
			for {
				eventCount, _ := unix.EpollWait(epollDescriptors[index], events, -1)
				for _, event := range events[:max(eventCount, 0)] {
					if byteCount := transfer(unix.SYS_RECVFROM, int(event.Fd), buffer); byteCount > 0 {
						transfer(unix.SYS_SENDTO, int(event.Fd), buffer[:byteCount])
					} else {
						unix.Close(int(event.Fd))
					}
				}
			}
		}()
	}
	for index := 0; ; index++ {
		addToEpoll(epollDescriptors[index%len(epollDescriptors)], must(listener.Accept()))
	}
}

func addToEpoll(epollDescriptor int, conn net.Conn) (descriptor int) {
	must(conn.(*net.TCPConn).SyscallConn()).Control(func(original uintptr) { descriptor = must(unix.Dup(int(original))) })
	conn.Close()
	unix.EpollCtl(epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)})
	return descriptor
}

func transfer(trap uintptr, descriptor int, buffer []byte) int {
	byteCount, _, _ := unix.RawSyscall6(trap, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), unix.MSG_NOSIGNAL, 0, 0)
	return int(byteCount)
}
