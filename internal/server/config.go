package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"time"

	"quorate/internal/raft"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/certs"
	"quorate/internal/transport/listener"
	"quorate/internal/transport/netaddr"
	"quorate/internal/transport/peer"
	"quorate/internal/wire"
)

const (
	minElectionTimeout = 50 * time.Millisecond
	maxElectionTimeout = time.Minute
	// minSpareDelayFactor times the election timeout exceeds the time that a peer needs to reconnect.
	minSpareDelayFactor = 3
)

// Config holds the flags of `quorate serve`, which docs/configuration.md describes.
type Config struct {
	Name             string
	DataDirectory    string
	WitnessDirectory string
	Zone, LeaderZone string
	// IsSpare lets this learner replace a voter that has been dead for SpareDelay.
	IsSpare    bool
	SpareDelay time.Duration
	// AmbiguousContenders is empty or fsm.AmbiguousAsData. It applies only to data below cluster version 4.
	AmbiguousContenders fsm.AmbiguousChoice

	ListenClient    string
	ListenPeer      string
	ListenHealth    string
	AdvertiseClient string
	// Cluster holds NAME=HOST:PORT entries. If it is empty, the replica is its own cluster.
	Cluster []string

	Security     listener.Security
	PeerTLS      certs.Files
	AllowedHosts []string

	ElectionTimeout time.Duration
	UseLeaderLease  bool
	RequestLimits   wire.RequestLimits
	// The next four sizes get defaults if they are zero.
	MemoryLimitBytes      int64
	HistoryBytes          int64
	QuotaBytes            int64
	SnapshotLogBytes      int64
	WatchStallTimeout     time.Duration
	WatchProgressInterval time.Duration
	TokenTTL              time.Duration
	EnablePprof           bool
	// PinThreads binds the request loops to cores, which halves their p99 under load. See journal/threading.md.
	PinThreads bool

	Logger *slog.Logger
}

// validateFlags also removes the schemes of the listen addresses: the TLS flags alone decide about TLS.
func (c *Config) validateFlags() error {
	c.ListenClient, c.ListenPeer = netaddr.StripScheme(c.ListenClient), netaddr.StripScheme(c.ListenPeer)
	if err := peer.ValidateName(c.Name); err != nil {
		return fmt.Errorf("--name: %w", err)
	}
	switch {
	case c.DataDirectory == "":
		return errors.New("--data-dir is empty")
	case c.WitnessDirectory != "" && isInsideDirectory(c.WitnessDirectory, c.DataDirectory):
		return errors.New("--witness-dir is inside --data-dir, so an old copy of the data directory would pass as current")
	case c.ElectionTimeout < minElectionTimeout || c.ElectionTimeout > maxElectionTimeout:
		return fmt.Errorf("--election-timeout is %v, expected %v to %v", c.ElectionTimeout, minElectionTimeout, maxElectionTimeout)
	case c.IsSpare && c.SpareDelay < c.getMinSpareDelay():
		return fmt.Errorf("--spare-delay is %v, expected at least %v", c.SpareDelay, c.getMinSpareDelay())
	case c.LeaderZone != "" && c.Zone == "":
		return errors.New("--leader-zone is set, so this replica needs a --zone")
	case c.WatchStallTimeout <= 0 || c.WatchProgressInterval <= 0 || c.TokenTTL <= 0:
		return errors.New("--watch-stall-timeout, --watch-progress-interval and --auth-token-ttl must be positive")
	case c.PeerTLS.IsEnabled() && c.PeerTLS.TrustedCA == "":
		return errors.New("peer TLS is always mutual, so it needs --peer-trusted-ca-file")
	}
	if err := c.RequestLimits.ValidateFlags(); err != nil {
		return err
	}
	if err := c.Security.CheckExposure(c.ListenClient); err != nil && !c.requiresAuth() {
		return fmt.Errorf("--listen-client: %w", err)
	}
	peerSecurity := listener.Security{TLS: c.PeerTLS, IsInsecure: c.Security.IsInsecure}
	if err := peerSecurity.CheckExposure(c.ListenPeer); err != nil {
		return fmt.Errorf("--listen-peer: %w", err)
	}
	return nil
}

func (c *Config) getMinSpareDelay() time.Duration {
	return minSpareDelayFactor * max(c.ElectionTimeout, time.Second)
}

// requiresAuth reports whether only passwords protect the client port from other machines.
func (c *Config) requiresAuth() bool {
	return c.Security.TLS.IsEnabled() && errors.Is(c.Security.CheckExposure(c.ListenClient), listener.ErrExposed)
}

func isInsideDirectory(path, directory string) bool {
	path, pathErr := filepath.Abs(path)
	directory, directoryErr := filepath.Abs(directory)
	relativePath, err := filepath.Rel(directory, path)
	return errors.Join(pathErr, directoryErr, err) == nil && filepath.IsLocal(relativePath)
}

// buildPeerOptions returns the transport's options without an identity or TLS.
func (c *Config) buildPeerOptions() (peer.Options, error) {
	options := peer.Options{Name: c.Name, Timeout: max(c.ElectionTimeout, time.Second), Logger: c.Logger}
	options.RequiresSameUser = !c.PeerTLS.IsEnabled() && !c.Security.IsInsecure
	entries := c.Cluster
	if len(entries) == 0 {
		entries = []string{c.Name + "=" + replaceUnspecifiedHost(c.ListenPeer, "127.0.0.1:")}
	}
	var err error
	if options.Seeds, err = peer.ParseSeeds(entries); err != nil {
		return options, fmt.Errorf("--cluster: %w", err)
	}
	index := slices.IndexFunc(options.Seeds, func(seed raft.Member) bool { return seed.Name == c.Name })
	if index < 0 {
		return options, fmt.Errorf("--cluster has no entry for --name %q", c.Name)
	}
	options.PeerAddress = options.Seeds[index].PeerAddress
	options.ClientAddress = cmp.Or(netaddr.StripScheme(c.AdvertiseClient), replaceUnspecifiedHost(c.ListenClient, options.PeerAddress))
	if err := netaddr.ValidateAddress(options.ClientAddress); err != nil {
		return options, fmt.Errorf("--advertise-client or --listen-client: %w", err)
	}
	return options, nil
}

// replaceUnspecifiedHost gives a wildcard address the host of fallback.
func replaceUnspecifiedHost(address, fallback string) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil || (host != "" && !net.ParseIP(host).IsUnspecified()) {
		return address
	}
	host, _, _ = net.SplitHostPort(fallback)
	return net.JoinHostPort(host, port)
}
