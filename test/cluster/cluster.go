package cluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"quorate/internal/launcher"
	"quorate/internal/testutil"
	"quorate/internal/transport/certs"
)

// Every process has an address of its own, so the ports are fixed. They lie below the ephemeral range.
const (
	ClientPort = 12379
	PeerPort   = 12380
)

// Options configures a Cluster.
type Options struct {
	// ReplicaCount defaults to 3.
	ReplicaCount int
	// Flags are appended to every `quorate serve`.
	Flags []string
	// Environment holds NAME=VALUE entries for every replica.
	Environment []string
	// UseTLS enables mutual TLS on both ports. Clients get a certificate for the user root.
	UseTLS bool
	// GetHost returns the IP address of replica index. The default is a random loopback address.
	GetHost func(index int) string
	// GetCommandPrefix returns the Process.CommandPrefix of replica index.
	GetCommandPrefix func(index int) []string
}

// Cluster is a set of replicas. Only the test's goroutine may add to it.
type Cluster struct {
	Replicas []*Replica
	// Certificates issues further certificates if TLS is enabled.
	Certificates certs.Generator
	// ProxyCommandPrefix is the Process.CommandPrefix of the proxies that start next.
	ProxyCommandPrefix []string
	// ProxyHost is the IP address of the proxy that starts next. The default is a new loopback address.
	ProxyHost string

	t       testing.TB
	options Options
	// subnet is the first three numbers of the cluster's loopback addresses.
	subnet     string
	hostCount  int
	proxyCount int
}

// Endpoint is a process with a client port.
type Endpoint struct {
	*Process
	Host          string
	ClientAddress string
	cluster       *Cluster
}

// Replica is a `quorate serve` process.
type Replica struct {
	Endpoint
	PeerAddress      string
	DataDirectory    string
	WitnessDirectory string
}

// Start starts a cluster and waits until every replica is ready.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := New(t, options)
	c.StartAll()
	return c
}

// ReserveSubnet returns a loopback subnet that no other cluster, in any process, has until the test ends.
// With a shared address, one test's clients would reach another's cluster.
func ReserveSubnet(t testing.TB) string {
	const maxAttemptCount = 100
	for attempt := 1; ; attempt++ {
		subnet := fmt.Sprintf("127.%d.%d", 1+rand.IntN(254), rand.IntN(256))
		reservation, err := net.Listen("tcp", net.JoinHostPort(subnet+".254", strconv.Itoa(PeerPort)))
		if errors.Is(err, syscall.EADDRINUSE) && attempt < maxAttemptCount {
			continue
		}
		if err != nil {
			t.Fatalf("reserve subnet %s: %v", subnet, err)
		}
		t.Cleanup(func() { reservation.Close() })
		return subnet
	}
}

// New returns a cluster whose replicas have not started.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, options: options, subnet: ReserveSubnet(t)}
	if options.UseTLS {
		c.Certificates = certs.Generator{Directory: t.TempDir(), Now: time.Now(), Validity: 24 * time.Hour}
		c.requireFiles(c.Certificates.IssueClient("root"))
	}
	for index := range cmp.Or(options.ReplicaCount, 3) {
		c.Replicas = append(c.Replicas, c.newReplica(launcher.FormatMemberName(index)))
	}
	for _, replica := range c.Replicas {
		replica.Arguments = append(replica.Arguments, "--cluster", c.FormatSeeds())
	}
	return c
}

// StartAll starts the stopped replicas and waits until every replica is ready.
func (c *Cluster) StartAll() {
	c.t.Helper()
	for _, replica := range c.Replicas {
		if !replica.IsRunning() {
			replica.Start()
		}
	}
	for _, replica := range c.Replicas {
		replica.WaitUntilReady()
	}
}

// AddReplica appends a stopped replica on a new address. It changes no membership.
func (c *Cluster) AddReplica(name string) *Replica {
	replica := c.newReplica(name)
	c.Replicas = slices.DeleteFunc(slices.Clone(c.Replicas), func(other *Replica) bool { return other.Name == name })
	c.Replicas = append(c.Replicas, replica)
	replica.Arguments = append(replica.Arguments, "--cluster", c.FormatSeeds())
	return replica
}

// FormatSeeds returns the value of --cluster for the current Replicas.
func (c *Cluster) FormatSeeds() string {
	var members []launcher.Member
	for _, replica := range c.Replicas {
		members = append(members, launcher.Member{Name: replica.Name, PeerAddress: replica.PeerAddress})
	}
	return launcher.FormatSeeds(members, "")
}

func (c *Cluster) newEndpoint(name, host string, arguments ...string) Endpoint {
	endpoint := Endpoint{
		Process:       NewProcess(c.t, name, arguments...),
		Host:          host,
		ClientAddress: net.JoinHostPort(host, strconv.Itoa(ClientPort)),
		cluster:       c,
	}
	if c.options.UseTLS {
		files := c.requireFiles(c.Certificates.IssueServer(c.getCertificateName(name, host), []string{host}))
		endpoint.Arguments = append(endpoint.Arguments, launcher.BuildListenerFlags("--", files)...)
	} else if !net.ParseIP(host).IsLoopback() {
		endpoint.Arguments = append(endpoint.Arguments, "--insecure")
	}
	return endpoint
}

func (c *Cluster) newReplica(name string) *Replica {
	index := c.hostCount
	c.hostCount++
	host := fmt.Sprintf("%s.%d", c.subnet, index+1)
	if c.options.GetHost != nil {
		host = c.options.GetHost(index)
	}
	directory := c.t.TempDir()
	member := launcher.Member{
		Name: name, DataDirectory: filepath.Join(directory, "data"),
		ClientAddress: net.JoinHostPort(host, strconv.Itoa(ClientPort)), PeerAddress: net.JoinHostPort(host, strconv.Itoa(PeerPort)),
	}
	if c.options.UseTLS {
		member.PeerFiles = c.requireFiles(c.Certificates.IssuePeer(c.getCertificateName(name, host), []string{host}))
	}
	// Cleanups run in reverse order, so this directory is removed after the process that writes to it is killed.
	witnessDirectory := testutil.MakeMemoryDirectory(c.t)
	r := &Replica{
		Endpoint:         c.newEndpoint(name, host, member.BuildServeArguments()...),
		PeerAddress:      member.PeerAddress,
		DataDirectory:    member.DataDirectory,
		WitnessDirectory: witnessDirectory,
	}
	r.Arguments = slices.Concat(r.Arguments, []string{"--witness-dir", r.WitnessDirectory}, c.options.Flags)
	r.Environment = slices.Clone(c.options.Environment)
	if c.options.GetCommandPrefix != nil {
		r.CommandPrefix = c.options.GetCommandPrefix(index)
	}
	return r
}

// StartProxy starts `quorate proxy` on loopback, connected to all replicas, and waits until it is ready.
func (c *Cluster) StartProxy(flags ...string) *Endpoint {
	c.t.Helper()
	return c.StartProxyTo(c.GetEndpoints(), flags...)
}

// StartProxyTo is StartProxy with chosen upstream endpoints, which may be proxies.
func (c *Cluster) StartProxyTo(endpoints []string, flags ...string) *Endpoint {
	c.t.Helper()
	c.proxyCount++
	proxy := c.newEndpoint(fmt.Sprintf("proxy%d", c.proxyCount), cmp.Or(c.ProxyHost, fmt.Sprintf("%s.%d", c.subnet, 100+c.proxyCount)), "proxy")
	proxy.Arguments = slices.Concat(proxy.Arguments, []string{"--listen", proxy.ClientAddress}, c.BuildClientFlags(endpoints...), flags)
	proxy.CommandPrefix = c.ProxyCommandPrefix
	// An inherited GOMAXPROCS would change the default of --cores, and so the number of upstream connections.
	proxy.Environment = []string{"GOMAXPROCS="}
	proxy.Start()
	proxy.WaitUntilReady()
	return &proxy
}

// getCertificateName keeps a replacement from overwriting the files of the replica whose name it takes.
func (c *Cluster) getCertificateName(name, host string) string {
	if slices.ContainsFunc(c.Replicas, func(replica *Replica) bool { return replica.Name == name }) {
		return name + "-" + host
	}
	return name
}

func (c *Cluster) requireFiles(files certs.Files, err error) certs.Files {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
	return files
}

// GetEndpoints returns the client addresses of all replicas.
func (c *Cluster) GetEndpoints() []string {
	var endpoints []string
	for _, replica := range c.Replicas {
		endpoints = append(endpoints, replica.ClientAddress)
	}
	return endpoints
}

// BuildTLSConfig returns the client configuration of a user whose certificate was issued, or nil without TLS.
func (c *Cluster) BuildTLSConfig(user string) *tls.Config {
	c.t.Helper()
	if !c.options.UseTLS {
		return nil
	}
	store, err := certs.Open(certs.GetClientFiles(c.Certificates.Directory, user), slog.Default())
	if err != nil {
		c.t.Fatal(err)
	}
	return store.BuildClientConfig("")
}

// WaitUntilReady waits until every running replica serves a linearizable read.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	for _, replica := range c.Replicas {
		if replica.IsRunning() {
			replica.WaitUntilReady()
		}
	}
}

// GetURL returns the URL of path on the client port.
func (e *Endpoint) GetURL(path string) string {
	if e.cluster.options.UseTLS {
		return "https://" + e.ClientAddress + path
	}
	return "http://" + e.ClientAddress + path
}

// NewHTTPClient returns a client with root's certificate that keeps no connection.
func (c *Cluster) NewHTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: c.BuildTLSConfig("root"), DisableKeepAlives: true}}
}

// CheckReady returns nil if GET /readyz answers 200.
func (e *Endpoint) CheckReady() error {
	return launcher.CheckReady(context.Background(), e.ClientAddress, e.cluster.BuildTLSConfig("root"))
}

// WaitUntilReady waits until CheckReady succeeds. It fails the test if the process exits.
func (e *Endpoint) WaitUntilReady() {
	e.t.Helper()
	WaitUntil(e.t, e.Name+" is ready", func() error {
		if !e.IsRunning() {
			e.t.Fatalf("%s is not running", e.Name)
		}
		return e.CheckReady()
	})
}

// WipeDisk deletes the data directory of a stopped replica.
func (r *Replica) WipeDisk() { r.removeDirectory(r.DataDirectory) }

// RemoveWitness deletes the witness of a stopped replica, as a reboot of its machine does.
func (r *Replica) RemoveWitness() { r.removeDirectory(r.WitnessDirectory) }

// CopyDisk copies the data directory of a stopped or paused replica, and returns the copy's path.
func (r *Replica) CopyDisk() string {
	path := filepath.Join(r.t.TempDir(), "disk")
	r.copyDirectory(r.DataDirectory, path)
	return path
}

// RestoreDisk replaces the data directory of a stopped replica with a result of CopyDisk.
func (r *Replica) RestoreDisk(path string) {
	r.WipeDisk()
	r.copyDirectory(path, r.DataDirectory)
}

func (r *Replica) removeDirectory(path string) {
	r.t.Helper()
	if err := os.RemoveAll(path); err != nil {
		r.t.Fatal(err)
	}
}

func (r *Replica) copyDirectory(source, destination string) {
	r.t.Helper()
	if err := os.CopyFS(destination, os.DirFS(source)); err != nil {
		r.t.Fatal(err)
	}
}
