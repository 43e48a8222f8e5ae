// Package backup saves a cluster's state to a file, and starts a new cluster from a file,
// from a surviving data directory or from a running etcd.
package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/replica"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/datadir"
	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/vfs"
	"quorate/internal/storage/wal"
)

// ProgressFunc receives the amount of work done, and its total.
type ProgressFunc func(done, total int64)

// SaveFile downloads a backup and returns its size. The file appears at
// path only when it is complete and durable, and has passed its checksum.
func SaveFile(ctx context.Context, client pb.MaintenanceClient, path string, reportProgress ProgressFunc) (size int64, err error) {
	err = writeAtomically(path, func(file *os.File) (err error) {
		size, err = DownloadBackup(ctx, client, vfs.NewWritebackWriter(file), reportProgress)
		return err
	})
	return size, err
}

// writeAtomically creates path only if writeContent succeeds.
func writeAtomically(path string, writeContent func(*os.File) error) error {
	// The rename would replace a pipe, a device or a link such as /dev/stdout, instead of writing to it.
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file, but has the mode %v: name a file, or pass - to `snapshot save` for the standard output", path, info.Mode())
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.part")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := writeContent(file); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}

type progressReader struct {
	source         io.Reader
	done, total    int64
	reportProgress ProgressFunc
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	r.done += int64(byteCount)
	r.reportProgress(r.done, r.total)
	return byteCount, err
}

// LoadFile verifies a backup file, and returns its snapshot and the state that it holds.
func LoadFile(path string, reportProgress ProgressFunc) (*snapshot.Snapshot, *fsm.Machine, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, nil, err
	}
	reader := bufio.NewReader(&progressReader{source: file, total: info.Size(), reportProgress: reportProgress})
	saved, err := snapshot.Read(reader)
	if err != nil {
		return nil, nil, fmt.Errorf("%s is not an intact Quorate backup: %w", path, err)
	}
	if _, err := reader.ReadByte(); err == nil {
		return nil, nil, fmt.Errorf("%s: %w: bytes follow the checksum", path, snapshot.ErrDamaged)
	}
	machine := fsm.New()
	return saved, machine, machine.Restore(saved.Image)
}

const dataLossAdvice = "use another member's directory or a backup, or pass --accept-data-loss to read it anyway"

// LoadDataDirectory is LoadFile for a stopped replica. The result includes log entries that may not have committed.
func LoadDataDirectory(path string, acceptsDataLoss bool) (*snapshot.Snapshot, *fsm.Machine, error) {
	directory, err := datadir.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer directory.Close()
	// Reading would create both.
	_, walErr := os.Stat(filepath.Join(path, replica.WALDirectoryName))
	_, snapshotErr := os.Stat(filepath.Join(path, replica.SnapshotDirectoryName))
	if errors.Is(walErr, fs.ErrNotExist) && errors.Is(snapshotErr, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("data directory %s holds no data: it has neither %s/ nor %s/",
			path, replica.WALDirectoryName, replica.SnapshotDirectoryName)
	}
	if _, err := os.Stat(filepath.Join(path, datadir.DivergenceMarkerName)); err == nil && !acceptsDataLoss {
		return nil, nil, fmt.Errorf("the state in %s differed from the majority's; %s", path, dataLossAdvice)
	}
	witness, err := wal.InspectWitness(path)
	if err != nil {
		return nil, nil, err
	}
	saved, err := replica.ReadDataDirectory(vfs.OS, path, witness, acceptsDataLoss)
	if errors.Is(err, replica.ErrDataLoss) {
		return nil, nil, fmt.Errorf("%w; %s", err, dataLossAdvice)
	} else if err != nil {
		return nil, nil, err
	}
	machine := fsm.New()
	if err := machine.Restore(saved.Image); err != nil {
		return nil, nil, err
	}
	// The data is intact without its identity. The caller can tell from the ancestors that it lacks one.
	if identity, err := directory.LoadIdentity(); err == nil {
		machine.AddAncestors(identity.ClusterID)
	}
	return saved, machine, nil
}
