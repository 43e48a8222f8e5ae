package local

import (
	"context"
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"quorate/internal/launcher"
	"quorate/internal/transport/certs"
)

// ClusterConfig describes a cluster on loopback.
type ClusterConfig struct {
	System       System
	ReplicaCount int
	// ServerCores is divided evenly among the replicas.
	ServerCores Cores
	// UseTLS enables mutual TLS on the client and peer ports.
	UseTLS bool
	// UseLoopDisks gives each replica a file system of its own, which can be stalled. It needs root.
	UseLoopDisks bool
	// UserName is as for NewWorkspace.
	UserName string
	// DataParent holds the replicas' data until Stop. LogPrefix starts the paths of the log files, which remain.
	DataParent, LogPrefix string
}

// Cluster is a running set of replicas.
type Cluster struct {
	*Workspace
	Endpoints []string
	// CADirectory is empty without TLS.
	CADirectory   string
	dataDirectory string
	members       []launcher.Member
	tlsConfig     *tls.Config
	// mountPaths holds the mount point of each replica's loop disk, if they have any.
	mountPaths []string
}

// StartCluster starts the replicas and waits until each is ready.
func StartCluster(ctx context.Context, config ClusterConfig) (*Cluster, error) {
	workspace, err := NewWorkspace(config.UserName)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Workspace: workspace}
	if err := cluster.startReplicas(ctx, &config); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) startReplicas(ctx context.Context, config *ClusterConfig) error {
	count := config.ReplicaCount
	addresses, err := FindFreeAddresses(2 * count)
	if err != nil {
		return err
	}
	if c.dataDirectory, err = os.MkdirTemp(config.DataParent, "quorate-bench-data-"); err != nil {
		return err
	}
	c.Endpoints = addresses[:count]
	members := make([]launcher.Member, count)
	for index := range members {
		name := launcher.FormatMemberName(index)
		members[index] = launcher.Member{Name: name, ClientAddress: addresses[index], PeerAddress: addresses[count+index], DataDirectory: filepath.Join(c.dataDirectory, name)}
		if config.UseLoopDisks {
			mountPath := members[index].DataDirectory
			if err := mountLoopDisk(mountPath); err != nil {
				return err
			}
			c.mountPaths = append(c.mountPaths, mountPath)
			members[index].DataDirectory = filepath.Join(mountPath, "data")
		}
	}
	c.members = members
	if config.UseTLS {
		c.CADirectory = filepath.Join(c.Directory, "tls")
		generator := NewCertificateGenerator(c.CADirectory)
		c.tlsConfig, err = IssueClientConfig(generator, "root")
		for index := range members {
			err = errors.Join(err, IssueMemberFiles(generator, &members[index], "127.0.0.1"))
		}
	}
	if err := errors.Join(err, c.GrantAccess(c.Directory), c.GrantAccess(c.dataDirectory)); err != nil {
		return err
	}
	for index, member := range members {
		err := c.StartServer(Server{
			Name: member.Name, Address: member.ClientAddress, LogPath: config.LogPrefix + member.Name + ".log",
			CommandLine: config.System.BuildReplicaCommand(members, index), Cores: config.ServerCores.GetPart(index, count),
		})
		if err != nil {
			return err
		}
	}
	if config.System.Kind == Echo {
		return c.WaitUntilReady(ctx, c.Endpoints, CheckListening)
	}
	return c.WaitUntilReady(ctx, c.Endpoints, c.newReadyCheck(ctx))
}

// Stop kills the replicas and removes their data.
func (c *Cluster) Stop() {
	c.Close()
	for _, mountPath := range c.mountPaths {
		_ = syscall.Unmount(mountPath, syscall.MNT_DETACH)
	}
	_ = os.RemoveAll(c.dataDirectory)
}

// IssueMemberFiles sets the certificates of member, which is reached at host.
func IssueMemberFiles(generator certs.Generator, member *launcher.Member, host string) error {
	var serverErr, peerErr error
	member.ServerFiles, serverErr = generator.IssueServer(member.Name, []string{host})
	member.PeerFiles, peerErr = generator.IssuePeer(member.Name, []string{host})
	return errors.Join(serverErr, peerErr)
}

// IssueClientConfig issues the certificate of userName, and returns a configuration that presents it.
func IssueClientConfig(generator certs.Generator, userName string) (*tls.Config, error) {
	files, err := generator.IssueClient(userName)
	if err != nil {
		return nil, err
	}
	config, err := transport.TLSInfo{TrustedCAFile: files.TrustedCA}.ClientConfig()
	if err != nil {
		return nil, err
	}
	certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	config.Certificates = []tls.Certificate{certificate}
	return config, err
}
