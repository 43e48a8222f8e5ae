package binding

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/metadata"

	"quorate/internal/transport/rpc"
)

// savedBinding is the file of one watched lease, from which the successor of this process continues the watch.
// An outdated one is harmless: only the kernel reports an exit, and apply checks Binding.
type savedBinding struct {
	LeaseID  int64         `json:"lease"`
	Binding  uint64        `json:"binding"`
	CallerID int32         `json:"caller"`
	TTL      time.Duration `json:"ttl"`
	// Metadata has the caller's auth token.
	Metadata metadata.MD `json:"metadata"`
	// Namespace is the PID namespace of the IDs of Processes.
	Namespace string         `json:"namespace"`
	Processes []localProcess `json:"processes"`
}

func readNamespace() (string, error) { return os.Readlink("/proc/self/ns/pid") }

// checkPrivateDirectory keeps other users from reading tokens, and from planting bindings.
func checkPrivateDirectory(path string) error {
	var status unix.Stat_t
	if err := unix.Lstat(path, &status); err != nil {
		return err
	}
	if int(status.Uid) != os.Geteuid() || status.Mode&unix.S_IFMT != unix.S_IFDIR || status.Mode&0o077 != 0 {
		return fmt.Errorf("%s has owner %d and mode %o, expected a private directory of user %d",
			path, status.Uid, status.Mode, os.Geteuid())
	}
	return nil
}

// RestoreBindings continues the watches that earlier processes have saved in directory, which should be on tmpfs,
// and saves those of this process there.
func (s *Service) RestoreBindings(directory string) {
	s.mutex.Lock()
	s.directory = directory
	s.mutex.Unlock()
	if checkPrivateDirectory(directory) != nil {
		return
	}
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if err := s.restoreBinding(path); err != nil {
			s.logger.Warn("cannot restore a binding, so its lease may last for its TTL", "path", path, "error", err)
			_ = os.Remove(path)
		}
	}
}

func (s *Service) restoreBinding(path string) error {
	var saved savedBinding
	content, readErr := os.ReadFile(path)
	namespace, namespaceErr := readNamespace()
	if err := errors.Join(readErr, namespaceErr, json.Unmarshal(content, &saved)); err != nil {
		return err
	}
	if saved.Namespace != namespace || len(saved.Processes) == 0 {
		return fmt.Errorf("it has %d processes in namespace %s, expected some in %s", len(saved.Processes), saved.Namespace, namespace)
	}
	processes, err := reopenProcesses(saved.Processes)
	if err != nil {
		return err
	}
	bound := &boundLease{caller: rpc.NewCallInfo(saved.Metadata, nil), ttl: saved.TTL, processes: saved.Processes}
	return s.startWatch(leaseKey{saved.LeaseID, saved.Binding, saved.CallerID}, bound, processes)
}

func (s *Service) formatPathLocked(key leaseKey) string {
	return filepath.Join(s.directory, fmt.Sprintf("%x-%x-%d", uint64(key.leaseID), key.binding, key.callerID))
}

// saveBinding omits a caller with TLS, whose identity a file cannot hold. After an error, a restart forgets the binding
// until its next repetition.
func (s *Service) saveBinding(key leaseKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	bound := s.leases[key]
	if s.directory == "" || bound == nil || bound.caller.GetTLSState() != nil {
		return
	}
	_ = os.Mkdir(s.directory, 0o700)
	namespace, err := readNamespace()
	if err != nil || checkPrivateDirectory(s.directory) != nil {
		return
	}
	content, _ := json.Marshal(savedBinding{
		LeaseID: key.leaseID, Binding: key.binding, CallerID: key.callerID, TTL: bound.ttl,
		Metadata: selectToken(bound.caller), Namespace: namespace, Processes: bound.processes,
	})
	_ = os.WriteFile(s.formatPathLocked(key), content, 0o600)
}

// selectToken returns the metadata that authenticates caller.
func selectToken(caller rpc.CallInfo) metadata.MD {
	selected := metadata.MD{}
	for _, key := range []string{rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger} {
		if caller.HasMetadata(key) {
			selected.Set(key, caller.GetMetadata(key))
		}
	}
	return selected
}

// removeSavedBindingLocked keeps the file if the watch ends with this process.
func (s *Service) removeSavedBindingLocked(key leaseKey) {
	if s.directory != "" && s.ctx.Err() == nil && checkPrivateDirectory(s.directory) == nil {
		_ = os.Remove(s.formatPathLocked(key))
	}
}
