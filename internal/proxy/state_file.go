package proxy

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"quorate/internal/storage/vfs"
)

// DefaultStateDirectory is relative to the working directory, as a replica's default data directory is.
const DefaultStateDirectory = "quorate-proxy"

// savedState is what a proxy knows about its cluster after a restart. Its file has the JSON encoding.
type savedState struct {
	clusterIDs
	// MemberAddresses are the members that the proxy has discovered through Endpoints.
	Endpoints       []string `json:"endpoints"`
	MemberAddresses []string `json:"member_addresses"`
}

// clusterIDs is the part of savedState that --replace also passes to the successor.
type clusterIDs struct {
	// ClusterID and FormerClusterID are those of route.Router. ClusterID is 0 if no process has used a cluster.
	ClusterID       uint64 `json:"cluster_id,string"`
	FormerClusterID uint64 `json:"former_cluster_id,string"`
	// ConfiguredClusterID is the latest value of --cluster-id, or 0.
	ConfiguredClusterID uint64 `json:"configured_cluster_id,string"`
}

// createStateDirectory must precede a change of the umask. It clears the default c.StateDirectory if that is unusable.
func (c *Config) createStateDirectory() error {
	directory := cmp.Or(c.StateDirectory, DefaultStateDirectory)
	err := vfs.OS.MakeDirectory(directory)
	if err == nil {
		const writeAndSearch = 0o3
		err = syscall.Access(directory, writeAndSearch)
	}
	switch {
	case err == nil:
		c.StateDirectory = directory
	case c.StateDirectory != "":
		return fmt.Errorf("--state-dir %s is not a writable directory: %w", directory, err)
	default:
		c.Logger.Warn("cannot write the default --state-dir, so a reboot makes this proxy accept any cluster",
			"path", directory, "error", err)
	}
	return nil
}

// getStatePath names the file after the listener's address, so that proxies can share a directory.
func (c *Config) getStatePath(address net.Addr) string {
	if c.StateDirectory == "" {
		return strings.TrimSuffix(c.getRecordPath(), ".session") + ".json"
	}
	name := url.QueryEscape(cmp.Or(c.SocketPath, address.String()))
	// The limit of a file name is 255 bytes.
	const maxNameBytes = 200
	return filepath.Join(c.StateDirectory, name[max(len(name)-maxNameBytes, 0):]+".json")
}

// readStateFile returns the zero state if path does not exist.
func readStateFile(path string) (state savedState, err error) {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return state, nil
	} else if err != nil {
		return state, err
	}
	// Every user can create the file in /dev/shm.
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != os.Geteuid() && owner != 0 {
		return state, fmt.Errorf("the file has owner %d, expected %d", owner, os.Geteuid())
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return state, err
	}
	if err := json.Unmarshal(content, &state); err != nil {
		return savedState{}, err
	}
	if state.ClusterID == 0 {
		return savedState{}, errors.New("the file has no cluster_id")
	}
	return state, nil
}

// writeStateFile replaces path atomically and durably. Its temporary file has a unique name, because two processes
// overlap during --replace, and because the directory may be /dev/shm.
func writeStateFile(path string, state savedState) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(state), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}
