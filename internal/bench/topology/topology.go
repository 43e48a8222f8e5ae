// Package topology places one generator process's hosts in a deployment: it starts their rack and
// host proxies, gives each host an identity, and measures the servers.
package topology

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/local"
	"quorate/internal/transport/certs"
)

// Kind names the path from a worker to the replicas.
type Kind string

// The topologies.
const (
	// Direct has no proxy.
	Direct Kind = "direct"
	// Aggregated connects each host to a rack proxy.
	Aggregated Kind = "aggregated"
	// Deployed connects each worker to its host's proxy, and that to the rack proxies if there are any.
	Deployed Kind = "deployed"
)

// Login is how a host behind a proxy proves its identity.
type Login string

// The login methods.
const (
	// CertificateLogin makes a host proxy lend its certificate, and a host without one exchange its certificate for a token.
	CertificateLogin Login = "certificate"
	// PasswordLogin exchanges a password for a token.
	PasswordLogin Login = "password"
)

// AutomaticRackProxyCount selects one rack proxy per hostsPerRack hosts, at least one per process and at most maxRackProxyCount.
const AutomaticRackProxyCount = -1

const (
	hostsPerRack      = 100
	maxRackProxyCount = 100
)

// Config describes a deployment. Counts are totals over all processes.
type Config struct {
	Kind Kind
	// CADirectory is an output directory of `quorate tls`, or empty for plaintext.
	CADirectory string
	UsesAuth    bool
	Login       Login

	RackProxyCount int
	// RackProxy and HostProxy are "PATH [FLAG...]".
	RackProxy, HostProxy string
	// Machines is empty, or holds the address of each process's machine. The hosts of a process then use the rack proxies
	// of the next RackMachineCount machines.
	Machines         []string
	RackMachineCount int
	ProxyCores       local.Cores
	// UserName is as for local.NewWorkspace.
	UserName string
	// OutputPrefix, if set, starts the paths of the proxies' logs and of the profiles.
	OutputPrefix string
	// StoresProfiles takes a CPU profile of each replica and of the first proxy of each tier.
	StoresProfiles bool
}

// Validate checks the settings that do not depend on the workload.
func (c *Config) Validate(processCount int) error {
	switch {
	case !slices.Contains([]Kind{Direct, Aggregated, Deployed}, c.Kind):
		return fmt.Errorf("--topology is %q, expected %s, %s or %s", c.Kind, Direct, Aggregated, Deployed)
	case c.Login != CertificateLogin && c.Login != PasswordLogin:
		return fmt.Errorf("--login is %q, expected %s or %s", c.Login, CertificateLogin, PasswordLogin)
	case c.Kind == Direct && c.RackProxyCount > 0:
		return fmt.Errorf("--proxies is %d, but the direct topology has none", c.RackProxyCount)
	case c.RackProxyCount != AutomaticRackProxyCount && c.RackProxyCount < processCount && (c.RackProxyCount != 0 || c.Kind == Aggregated):
		return fmt.Errorf("--proxies is %d, expected at least one for each of the %d generator processes", c.RackProxyCount, processCount)
	case len(c.Machines) != 0 && len(c.Machines) != processCount:
		return fmt.Errorf("--machines has %d addresses, expected one for each of the %d generator processes", len(c.Machines), processCount)
	case len(c.Machines) != 0 && (c.RackMachineCount < 1 || c.RackMachineCount > processCount):
		return fmt.Errorf("--rack-machines is %d, expected 1 to %d", c.RackMachineCount, processCount)
	}
	return nil
}

func (c *Config) getRackProxyCount(hostCount, processCount int) int {
	switch {
	case c.Kind == Direct:
		return 0
	case c.RackProxyCount == AutomaticRackProxyCount:
		return max(1, min(hostCount/hostsPerRack, maxRackProxyCount)/processCount) * processCount
	}
	return c.RackProxyCount
}

// Deployment is one process's part of a topology.
type Deployment struct {
	*local.Workspace
	config  Config
	options *driver.Options
	// certificates has no Directory without TLS.
	certificates   certs.Generator
	rackProxyCount int
	profileTargets []profileTarget
}

// Deploy prepares this process's share of hostCount hosts. options names the replicas, and is changed to use the deployment.
func Deploy(ctx context.Context, config Config, hostCount int, options *driver.Options) (*Deployment, error) {
	if err := errors.Join(options.Validate(), config.Validate(options.ProcessCount)); err != nil {
		return nil, err
	}
	switch {
	case hostCount < options.ProcessCount:
		return nil, fmt.Errorf("the workload has %d hosts, expected at least one for each of the %d processes", hostCount, options.ProcessCount)
	case config.CADirectory == "" && (config.UsesAuth || config.Kind != Direct && options.TLSConfig != nil):
		return nil, errors.New("--auth, and proxies with TLS, need --ca-dir to issue certificates")
	case len(config.Machines) > 0 && !options.MergesResults:
		return nil, errors.New("--machines needs --merge, which keeps each process and its rack proxies until all have ended")
	case config.StoresProfiles && config.OutputPrefix == "":
		return nil, errors.New("--profile needs --output-prefix")
	}
	workspace, err := local.NewWorkspace(config.UserName)
	if err != nil {
		return nil, err
	}
	d := &Deployment{Workspace: workspace, config: config, options: options, rackProxyCount: config.getRackProxyCount(hostCount, options.ProcessCount)}
	options.Topology = d.describeTopology()
	if err := d.prepareHosts(ctx, hostCount); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func (d *Deployment) prepareHosts(ctx context.Context, hostCount int) error {
	options := d.options
	first, end := driver.GetProcessShare(hostCount, options.ProcessIndex, options.ProcessCount)
	options.ControlEndpoints, options.FirstHost, options.Hosts = options.Endpoints, first, make([]driver.Host, end-first)
	if d.config.CADirectory == "" {
		for index := range options.Hosts {
			options.Hosts[index].TLSConfig = options.TLSConfig
		}
	} else if err := d.issueHostCertificates(); err != nil {
		return fmt.Errorf("issue certificates: %w", err)
	}
	if d.config.UsesAuth {
		if err := d.createHostUsers(ctx); err != nil {
			return fmt.Errorf("create the hosts' users: %w", err)
		}
	}
	if d.rackProxyCount > 0 {
		if err := d.startRackProxies(ctx); err != nil {
			return fmt.Errorf("start rack proxies: %w", err)
		}
	}
	if d.config.Kind == Deployed {
		if err := d.startHostProxies(ctx); err != nil {
			return fmt.Errorf("start host proxies: %w", err)
		}
	}
	if len(d.Processes) > 0 {
		options.RestartProxies = d.restartProxies
		options.SharesCores = len(d.config.ProxyCores) == 0
	}
	options.Observers = append(options.Observers, d.observeProxyExits)
	if options.ProcessIndex == 0 && len(options.ServerPIDs) == 0 {
		options.Observers = append(options.Observers, d.observeReplicaMetrics)
	}
	if options.ProcessIndex == 0 && d.config.StoresProfiles {
		options.Observers = append(options.Observers, d.observeProfiles)
	}
	return nil
}

func (d *Deployment) describeTopology() string {
	parts := []string{string(d.config.Kind), "plaintext"}
	if d.config.CADirectory != "" {
		parts[1] = "mutual TLS"
	} else if d.options.TLSConfig != nil {
		parts[1] = "TLS"
	}
	if d.config.UsesAuth {
		parts = append(parts, "auth with a user per host")
	}
	return strings.Join(parts, ", ")
}
