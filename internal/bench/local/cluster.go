package local

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.uber.org/zap"

	"quorate/internal/bench/driver"
)

const (
	readyTimeout      = time.Minute
	readyPollInterval = 50 * time.Millisecond
)

// ClusterConfig describes a cluster on loopback.
type ClusterConfig struct {
	System       System
	ReplicaCount int
	// ServerCores is divided evenly among the replicas.
	ServerCores Cores
	// UseTLS protects the client ports with a self-signed certificate.
	UseTLS bool

	ProxyCount int
	ProxyFlags []string
	// ProxyCores is shared by all proxies.
	ProxyCores Cores

	// DataParent holds the replicas' data until Stop. LogPrefix starts the paths of the log files, which remain.
	DataParent, LogPrefix string
}

// Cluster is a running set of replicas and proxies.
type Cluster struct {
	// CertificatePath is empty without TLS.
	CertificatePath   string
	replicas, proxies []*server
	dataDirectory     string
}

// StartCluster starts the processes and waits until each is ready.
func StartCluster(ctx context.Context, config ClusterConfig) (*Cluster, error) {
	if config.ProxyCount > 0 && (config.System.Kind != Quorate || config.UseTLS) {
		return nil, fmt.Errorf("system %s: proxies need Quorate without TLS", config.System.Name)
	}
	dataDirectory, err := os.MkdirTemp(config.DataParent, "quorate-bench-data-")
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{dataDirectory: dataDirectory}
	if err := cluster.startProcesses(ctx, &config); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) startProcesses(ctx context.Context, config *ClusterConfig) error {
	count := config.ReplicaCount
	addresses, err := findFreeAddresses(2*count + config.ProxyCount)
	if err != nil {
		return err
	}
	settings := replicaSettings{peerAddresses: addresses[count : 2*count]}
	var tlsConfig *tls.Config
	if config.UseTLS {
		const validYears = 1
		info, err := transport.SelfCert(zap.NewNop(), filepath.Join(c.dataDirectory, "tls"), addresses[:1], validYears)
		if err != nil {
			return fmt.Errorf("create certificate: %w", err)
		}
		settings.certificatePath, settings.keyPath, c.CertificatePath = info.CertFile, info.KeyFile, info.CertFile
		if tlsConfig, err = (transport.TLSInfo{TrustedCAFile: info.CertFile}).ClientConfig(); err != nil {
			return err
		}
	}
	for index, address := range addresses[:count] {
		name := getReplicaName(index)
		settings.index, settings.clientAddress, settings.dataDirectory = index, address, filepath.Join(c.dataDirectory, name)
		replica, err := startServer(config.System.buildCommandLine(settings), address, config.LogPrefix+name+".log", config.ServerCores.GetPart(index, count))
		if err != nil {
			return err
		}
		c.replicas = append(c.replicas, replica)
	}
	probe := newReadinessProbe(tlsConfig)
	if config.System.Kind == Echo {
		probe = probeConnection
	}
	if err := waitUntilReady(ctx, c.replicas, probe); err != nil {
		return err
	}
	for index, address := range addresses[2*count:] {
		commandLine := slices.Concat([]string{config.System.Path, "proxy", "--listen", address, "--endpoints", strings.Join(addresses[:count], ",")}, config.ProxyFlags)
		proxy, err := startServer(commandLine, address, fmt.Sprintf("%sproxy%d.log", config.LogPrefix, index+1), config.ProxyCores)
		if err != nil {
			return err
		}
		c.proxies = append(c.proxies, proxy)
	}
	return waitUntilReady(ctx, c.proxies, probeConnection)
}

func newReadinessProbe(tlsConfig *tls.Config) func(address string) error {
	scheme := "http://"
	if tlsConfig != nil {
		scheme = "https://"
	}
	client := &http.Client{Timeout: time.Second, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	return func(address string) error {
		response, err := client.Get(scheme + address + "/readyz")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("/readyz answered %s", response.Status)
		}
		return nil
	}
}

func probeConnection(address string) error {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	return connection.Close()
}

func waitUntilReady(ctx context.Context, servers []*server, probe func(address string) error) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for _, s := range servers {
		for err := probe(s.address); err != nil; err = probe(s.address) {
			if exitErr := checkServers(servers); exitErr != nil {
				return exitErr
			}
			if !driver.SleepUnlessDone(ctx, readyPollInterval) {
				return fmt.Errorf("%s is not ready: %w", s.address, err)
			}
		}
	}
	return nil
}

func checkServers(servers []*server) error {
	var errs []error
	for _, s := range servers {
		errs = append(errs, s.checkRunning())
	}
	return errors.Join(errs...)
}

// CheckRunning returns an error if any process has exited.
func (c *Cluster) CheckRunning() error {
	return checkServers(slices.Concat(c.replicas, c.proxies))
}

// GetEndpoints returns the addresses that clients use: those of the proxies, if there are any.
func (c *Cluster) GetEndpoints() (addresses []string) {
	servers := c.replicas
	if len(c.proxies) > 0 {
		servers = c.proxies
	}
	for _, s := range servers {
		addresses = append(addresses, s.address)
	}
	return addresses
}

// GetPIDs returns the process IDs of the replicas and of the proxies.
func (c *Cluster) GetPIDs() (replicaPIDs, proxyPIDs []int) {
	var pids []int
	for _, s := range slices.Concat(c.replicas, c.proxies) {
		pids = append(pids, s.command.Process.Pid)
	}
	return pids[:len(c.replicas)], pids[len(c.replicas):]
}

// Stop kills the processes and removes their data.
func (c *Cluster) Stop() {
	servers := slices.Concat(c.replicas, c.proxies)
	for _, s := range servers {
		_ = s.command.Process.Kill()
	}
	for _, s := range servers {
		<-s.exited
	}
	_ = os.RemoveAll(c.dataDirectory)
}
