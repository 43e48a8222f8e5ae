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

	"golang.org/x/sys/unix"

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
	// IsAtStandbySite is that of route.Router, and refers to StandbyEndpoints.
	IsAtStandbySite  bool     `json:"is_at_standby_site"`
	StandbyEndpoints []string `json:"standby_endpoints,omitempty"`
}

// clusterIDs is the part of savedState that --replace also passes to the successor.
type clusterIDs struct {
	// ClusterID and FormerClusterID are those of route.Router. ClusterID is 0 if no process has used a cluster.
	ClusterID       uint64 `json:"cluster_id,string"`
	FormerClusterID uint64 `json:"former_cluster_id,string"`
	// ConfiguredClusterID is the latest value of --cluster-id, or 0.
	ConfiguredClusterID uint64 `json:"configured_cluster_id,string"`
}

// createStateDirectory must precede a change of the umask. A directory that is only unwritable is no error,
// because a proxy must also start after a disk error, or as another user than its image expects.
func (c *Config) createStateDirectory() error {
	if c.StateDirectory == "" {
		c.StateDirectory = DefaultStateDirectory
		_ = vfs.OS.MakeDirectory(c.StateDirectory) // The first write reports a failure.
		return nil
	}
	err := vfs.OS.MakeDirectory(c.StateDirectory)
	if info, statErr := os.Stat(c.StateDirectory); err != nil && (statErr != nil || !info.IsDir()) {
		return fmt.Errorf("--state-dir %s is not a directory: %w", c.StateDirectory, err)
	}
	return nil
}

// statePaths are the two locations of a savedState. The volatile file is on tmpfs. It is written only if the durable
// one cannot be, and is removed by each write of that one, so it is the newer one whenever it exists.
type statePaths struct{ durablePath, volatilePath string }

// getStatePaths names the files after the listener's address, so that proxies can share a directory.
func (c *Config) getStatePaths(address net.Addr) statePaths {
	name := url.QueryEscape(cmp.Or(c.SocketPath, address.String()))
	// The limit of a file name is 255 bytes.
	const maxNameBytes = 200
	return statePaths{
		durablePath:  filepath.Join(c.StateDirectory, name[max(len(name)-maxNameBytes, 0):]+".json"),
		volatilePath: strings.TrimSuffix(c.getRecordPath(), ".session") + ".json",
	}
}

// readState returns the newer state and the path of its file. The state is zero if neither file exists.
func (p statePaths) readState() (state savedState, path string, err error) {
	if p.hasVolatileFile() {
		if state, err = readStateFile(p.volatilePath); err != nil || state.ClusterID != 0 {
			return state, p.volatilePath, err
		}
	}
	if isClosedToUser(filepath.Dir(p.durablePath)) {
		return state, p.durablePath, nil
	}
	state, err = readStateFile(p.durablePath)
	return state, p.durablePath, err
}

// hasVolatileFile ignores another user's file, which anyone can create in /dev/shm, but not in place of this user's.
func (p statePaths) hasVolatileFile() bool {
	info, err := os.Lstat(p.volatilePath)
	return err == nil && hasTrustedOwner(info)
}

func hasTrustedOwner(info fs.FileInfo) bool {
	return getOwner(info) == os.Geteuid() || getOwner(info) == 0
}

// isClosedToUser reports whether other users' permissions keep this one from directory, which thus has no file of its own.
func isClosedToUser(directory string) bool {
	info, err := os.Stat(directory)
	if err != nil {
		return errors.Is(err, fs.ErrPermission)
	}
	return getOwner(info) != os.Geteuid() && errors.Is(unix.Access(directory, unix.X_OK), fs.ErrPermission)
}

func getOwner(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }

// writeDurableState leaves no volatile file, unless it returns an error.
func (p statePaths) writeDurableState(state savedState) error {
	if err := writeStateFile(p.durablePath, state); err != nil {
		return err
	}
	if p.hasVolatileFile() {
		return os.Remove(p.volatilePath)
	}
	return nil
}

// readStateFile returns the zero state if path does not exist.
func readStateFile(path string) (state savedState, err error) {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return state, nil
	} else if err != nil {
		return state, err
	}
	if !hasTrustedOwner(info) {
		return state, fmt.Errorf("the file has owner %d, expected %d", getOwner(info), os.Geteuid())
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
