package proxy

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/dns/dnsmessage"
	"google.golang.org/grpc"

	"quorate/internal/proxy"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// startNameServer makes every name resolve to hosts in this process, until isFailing is set.
func startNameServer(t *testing.T, hosts ...string) (isFailing *atomic.Bool) {
	isFailing = new(atomic.Bool)
	socket := testutil.RequireResult(net.ListenPacket("udp", "127.0.0.1:0"))(t)
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", socket.LocalAddr().String())
	}}
	t.Cleanup(func() { socket.Close() })
	go func() {
		buffer := make([]byte, 512)
		for size, client, err := socket.ReadFrom(buffer); err == nil; size, client, err = socket.ReadFrom(buffer) {
			var message dnsmessage.Message
			if message.Unpack(buffer[:size]) != nil {
				continue
			}
			message.Response, message.Authoritative = true, true
			for _, host := range hosts {
				if question := message.Questions[0]; question.Type == dnsmessage.TypeA && !isFailing.Load() {
					header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
					message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: netip.MustParseAddr(host).As4()}})
				}
			}
			if response, err := message.Pack(); err == nil {
				_, _ = socket.WriteTo(response, client)
			}
		}
	}()
	return isFailing
}

// The upstreams are proxies, so that no discovery of members can stand in for the name's other addresses.
func TestFailoverBetweenAddressesOfOneName(t *testing.T) {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	racks := []*cluster.Endpoint{c.StartProxy(), c.StartProxy()}
	isNameServerFailing := startNameServer(t, racks[0].Host, racks[1].Host)
	config := proxy.Config{Listen: "unix:" + filepath.Join(t.TempDir(), "socket"), StateDirectory: t.TempDir()}
	config.Endpoints, config.Logger = []string{fmt.Sprint("racks.test:", cluster.ClientPort)}, slog.New(slog.DiscardHandler)
	exit := make(chan error)
	go func() { exit <- proxy.Serve(t.Context(), config) }()
	t.Cleanup(func() { testutil.RequireNoError(t, <-exit) })
	kv := pb.NewKVClient(dialWithoutRetries(t, config.Listen))
	testutil.RequireResult(kv.Range(newContext(t), &pb.RangeRequest{Key: []byte("a")}, grpc.WaitForReady(true)))(t)
	for _, rack := range racks {
		rack.Pause()
		testutil.RequireResult(kv.Put(newContext(t), &pb.PutRequest{Key: []byte("a")}))(t)
		rack.Resume()
	}
	// Each failure makes the proxy resolve the name again.
	isNameServerFailing.Store(true)
	for _, rack := range slices.Repeat(racks, 2) {
		rack.Kill()
		time.Sleep(500 * time.Millisecond)
		testutil.RequireResult(kv.Put(newContext(t), &pb.PutRequest{Key: []byte("a")}))(t)
		rack.Start()
		rack.WaitUntilReady()
	}
}
