package topology

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/local"
	"quorate/internal/launcher"
)

// firstRackPort is the port of rack proxy 0 if other machines use it. The others follow.
const firstRackPort = 2400

// startRackProxies starts this process's share of the rack proxies, and makes its hosts use a share.
func (d *Deployment) startRackProxies(ctx context.Context) error {
	program, err := local.ParseProgram(d.config.RackProxy)
	if err != nil {
		return err
	}
	options := d.options
	first, end := driver.GetProcessShare(d.rackProxyCount, options.ProcessIndex, options.ProcessCount)
	var addresses []string
	if len(d.config.Machines) > 0 {
		addresses = d.listRackAddresses(options.ProcessIndex)
		options.Endpoints = nil
		for offset := range d.config.RackMachineCount {
			options.Endpoints = append(options.Endpoints, d.listRackAddresses((options.ProcessIndex+1+offset)%options.ProcessCount)...)
		}
	} else {
		if addresses, err = local.FindFreeAddresses(end - first); err != nil {
			return err
		}
		options.Endpoints = addresses
	}
	proxies := make([]local.Proxy, len(addresses))
	for index, address := range addresses {
		proxies[index] = local.Proxy{Name: fmt.Sprint("rack", first+index), Address: address, Endpoints: options.ControlEndpoints}
		if d.config.CADirectory != "" {
			host, _, _ := net.SplitHostPort(address)
			if proxies[index].ServerFiles, err = d.certificates.IssueServer(proxies[index].Name, []string{host}); err != nil {
				return err
			}
		}
	}
	if options.ProxyPIDs, err = d.startProxies(ctx, program, proxies); err != nil {
		return err
	}
	d.profileTargets = append(d.profileTargets, profileTarget{"rack-proxy", addresses[0], options.TLSConfig})
	for _, endpoint := range options.Endpoints {
		if err := d.WaitUntilReady(ctx, []string{endpoint}, local.CheckListening); err != nil {
			return err
		}
	}
	return nil
}

func (d *Deployment) listRackAddresses(processIndex int) (addresses []string) {
	first, end := driver.GetProcessShare(d.rackProxyCount, processIndex, d.options.ProcessCount)
	for index := first; index < end; index++ {
		addresses = append(addresses, net.JoinHostPort(d.config.Machines[processIndex], strconv.Itoa(firstRackPort+index)))
	}
	return addresses
}

// restartProxies is a rolling restart. It waits for /readyz of each rack proxy.
func (d *Deployment) restartProxies(ctx context.Context) error {
	return d.RestartServers(ctx, func(address string) error {
		if strings.HasPrefix(address, "unix:") {
			return local.CheckListening(address)
		}
		return launcher.CheckReady(ctx, address, d.options.TLSConfig)
	})
}

// startHostProxies starts a proxy for each host, on a Unix socket. etcd's proxy listens only on TCP.
func (d *Deployment) startHostProxies(ctx context.Context) error {
	program, err := local.ParseProgram(d.config.HostProxy)
	if err != nil {
		return err
	}
	hosts := d.options.Hosts
	addresses := make([]string, len(hosts))
	for offset := range addresses {
		addresses[offset] = "unix:" + filepath.Join(d.Directory, fmt.Sprint(offset, ".sock"))
	}
	if program.Kind == local.Etcd {
		if addresses, err = local.FindFreeAddresses(len(hosts)); err != nil {
			return err
		}
	}
	proxies := make([]local.Proxy, len(hosts))
	for offset, address := range addresses {
		proxies[offset] = local.Proxy{
			Name: d.formatUserName(offset), Address: address, Endpoints: d.options.Endpoints,
			LendsIdentity: d.config.UsesAuth && !d.usesPasswords(),
		}
		hosts[offset].Endpoint = address
		// A relay passes the worker's own TLS through.
		if program.Kind != local.Relay {
			hosts[offset].TLSConfig = nil
		}
	}
	d.profileTargets = append(d.profileTargets, profileTarget{"host-proxy", addresses[0], nil})
	d.options.HostProxyPIDs, err = d.startProxies(ctx, program, proxies)
	return err
}

// startProxies issues each proxy a client certificate in its name, starts them and waits until they listen.
func (d *Deployment) startProxies(ctx context.Context, program local.System, proxies []local.Proxy) (pids []int, err error) {
	issueCertificate := d.certificates.IssueClient
	if program.Kind == local.Etcd {
		issueCertificate = d.issueAnonymousCertificate
	}
	for index := 0; index < len(proxies) && d.config.CADirectory != ""; index++ {
		if proxies[index].ClientFiles, err = issueCertificate(proxies[index].Name); err != nil {
			return nil, err
		}
	}
	if err := d.GrantAccess(d.Directory); err != nil {
		return nil, err
	}
	var addresses []string
	for _, proxy := range proxies {
		addresses = append(addresses, proxy.Address)
		err := d.StartServer(local.Server{
			Name: proxy.Name, Address: proxy.Address,
			LogPath:     cmp.Or(d.config.OutputPrefix, d.Directory+"/") + proxy.Name + ".log",
			CommandLine: program.BuildProxyCommand(proxy), Cores: d.config.ProxyCores,
		})
		if err != nil {
			return nil, err
		}
	}
	return local.ListPIDs(d.Processes[len(d.Processes)-len(proxies):]), d.WaitUntilReady(ctx, addresses, local.CheckListening)
}
