// Command transport measures an echo call against one server process. See journal/transport.md.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	isServer        = flag.Bool("serve", false, "run as the server process")
	serverKind      = flag.String("server", "native", "native, grpc-go, bridge (UseGRPCGo), echo or echo-goroutine")
	clientKind      = flag.String("client", "native", "native or grpc-go")
	serverCores     = flag.String("server-cores", "0-2", "CPU list of the server")
	connectionCount = flag.Int("connections", 600, "connection count")
	idleStreamCount = flag.Int("idle-streams", 0, "idle streams per connection")
	threadCount     = flag.Int("threads", 6, "client thread count")
	depth           = flag.Int("depth", 1, "outstanding calls per connection, with -rate 0")
	rate            = flag.Int("rate", 0, "Poisson arrivals per second; 0 saturates the server")
	messageBytes    = flag.Int("size", 64, "size of request and response")
	useTLS          = flag.Bool("tls", false, "use TLS")
	duration        = flag.Duration("duration", 2*time.Second, "measured time")
	profilePath     = flag.String("profile", "", "path of the server's CPU profile")

	isFinished atomic.Bool
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	if flag.Parse(); *isServer {
		runServer()
		return
	}
	server := exec.Command("taskset", append([]string{"-c", *serverCores, os.Args[0], "-serve"}, os.Args[1:]...)...)
	server.Stderr = os.Stderr
	input, output := must(server.StdinPipe()), bufio.NewReader(must(server.StdoutPipe()))
	must(0, server.Start())
	var address, probeAddress string
	must(fmt.Fscanln(output, &address, &probeAddress))
	readServerUsage := func(command string) (u usage) {
		fmt.Fprintln(input, command)
		must(fmt.Fscanln(output, &u.cpuNanoseconds, &u.allocationCount, &u.memoryBytes))
		return u
	}
	emptyUsage := readServerUsage("collect")

	newDriver := newNativeDriver
	if strings.HasPrefix(*serverKind, "echo") {
		newDriver = newEchoDriver
	} else if *clientKind == "grpc-go" {
		newDriver = newGRPCGoDriver
	}
	*threadCount = min(*threadCount, *connectionCount)
	recorders, probeRecorder := make([]*recorder, *threadCount), &recorder{}
	var waitGroup sync.WaitGroup
	for index := range recorders {
		recorders[index] = &recorder{latencies: make([]time.Duration, 0, 4<<20)}
		waitGroup.Go(func() {
			count := *connectionCount / *threadCount
			go runDriver(newDriver(address, count, recorders[index]), count)
		})
	}
	waitGroup.Wait()
	go runProbe(probeAddress, probeRecorder)
	isStarted.Store(true)
	time.Sleep(500 * time.Millisecond)

	serverBefore, clientBefore := readServerUsage("read"), readUsage()
	isMeasuring.Store(true)
	startTime := time.Now()
	time.Sleep(*duration)
	isMeasuring.Store(false)
	elapsed := time.Since(startTime)
	clientAfter, serverAfter := readUsage(), readServerUsage("read")
	memoryBytes := readServerUsage("collect").memoryBytes - emptyUsage.memoryBytes
	isFinished.Store(true)

	latencies, probeLatencies := mergeLatencies(recorders...), mergeLatencies(probeRecorder)
	callCount := float64(len(latencies))
	fmt.Printf("%8.0f calls/s  server %6.2f us %5.1f allocs  client %6.2f us  p50 %5d p99 %5d us  probe p50 %4d p99 %5d us  %6d B/conn\n",
		callCount/elapsed.Seconds(), float64(serverAfter.cpuNanoseconds-serverBefore.cpuNanoseconds)/1e3/callCount,
		float64(serverAfter.allocationCount-serverBefore.allocationCount)/callCount, float64(clientAfter.cpuNanoseconds-clientBefore.cpuNanoseconds)/1e3/callCount,
		getQuantile(latencies, 0.5), getQuantile(latencies, 0.99), getQuantile(probeLatencies, 0.5), getQuantile(probeLatencies, 0.99), memoryBytes/int64(*connectionCount))
	input.Close()
	server.Wait()
}

func mergeLatencies(recorders ...*recorder) (latencies []time.Duration) {
	for _, r := range recorders {
		r.mutex.Lock()
		latencies = append(latencies, r.latencies...)
		r.mutex.Unlock()
	}
	slices.Sort(latencies)
	return latencies
}

func getQuantile(sorted []time.Duration, quantile float64) int64 {
	if len(sorted) == 0 {
		return -1
	}
	return sorted[int(quantile*float64(len(sorted)))].Microseconds()
}
