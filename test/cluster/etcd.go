package cluster

import (
	"fmt"
	"testing"
)

// StartEtcd starts a one-member etcd on a random loopback address, and returns its client address when it is ready.
func StartEtcd(t testing.TB) string {
	t.Helper()
	host := ReserveSubnet(t) + ".1"
	address, peerURL := fmt.Sprintf("%s:%d", host, ClientPort), fmt.Sprintf("http://%s:%d", host, PeerPort)
	StartProgram(t, "etcd", BuildTool(t, "etcd"), "--data-dir", t.TempDir(), "--unsafe-no-fsync", "--bcrypt-cost", "4",
		"--listen-client-urls", "http://"+address, "--advertise-client-urls", "http://"+address,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default="+peerURL,
	).WaitForLog("serving client traffic")
	return address
}
