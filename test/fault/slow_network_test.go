package fault

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/testutil"
)

var tunnelCount atomic.Int32

func (n *network) runOnHost(host, input, commandLine string) {
	n.t.Helper()
	runCommand(n.t, input, append(buildNamespacePrefix(host), strings.Fields(commandLine)...)...)
}

// limitOutput gives host a link of kilobitsPerSecond, whose queue holds 200 ms.
func (n *network) limitOutput(host string, kilobitsPerSecond int) (removeLimit func()) {
	n.runOnHost(host, "", fmt.Sprintf("tc qdisc add dev eth0 root tbf rate %dkbit burst 4k latency 200ms", kilobitsPerSecond))
	return func() { n.runOnHost(host, "", "tc qdisc del dev eth0 root") }
}

// delayOutput makes each packet of host arrive late by delay. Not every kernel has netem, so the host's route leads
// into a TUN device, and this process copies each packet to a second one in the bridge's namespace.
func (n *network) delayOutput(host string, delay time.Duration) (removeDelay func()) {
	source, destination := createTunnel(n.t), createTunnel(n.t)
	runCommand(n.t, fmt.Sprintf("link set %s netns %s\nlink set %s up\n", source.Name(), host, destination.Name()), "ip", "-batch", "-")
	// The reverse path of these packets is the bridge, which only the loose filter accepts.
	testutil.RequireNoError(n.t, os.WriteFile("/proc/sys/net/ipv4/conf/"+destination.Name()+"/rp_filter", []byte("2"), 0))
	runCommand(n.t, "", "ip", "address", "add", n.getClientHost(), "dev", destination.Name())
	n.runOnHost(host, fmt.Sprintf("link set %s up\nroute prepend %s/24 dev %[1]s src %[3]s\n", source.Name(), n.getHost(-1), host), "ip -batch -")

	type packet struct {
		content []byte
		dueTime time.Time
	}
	queue := make(chan packet, 1<<14)
	go func() {
		defer close(queue)
		for buffer := make([]byte, 1<<16); ; {
			byteCount, err := source.Read(buffer)
			if err != nil {
				return
			}
			queue <- packet{bytes.Clone(buffer[:byteCount]), time.Now().Add(delay)}
		}
	}()
	go func() {
		defer destination.Close()
		for delayed := range queue {
			time.Sleep(time.Until(delayed.dueTime))
			_, _ = destination.Write(delayed.content)
		}
	}()
	return func() { testutil.RequireNoError(n.t, source.Close()) }
}

// createTunnel returns a file with the name of a new TUN device. Closing it removes the device and its routes.
func createTunnel(t testing.TB) *os.File {
	descriptor := testutil.RequireResult(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0))(t)
	request := testutil.RequireResult(unix.NewIfreq(fmt.Sprint("tun", tunnelCount.Add(1))))(t)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	testutil.RequireNoError(t, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	return os.NewFile(uintptr(descriptor), request.Name())
}
