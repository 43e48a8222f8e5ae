package proxy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

const recordBytes = int(unsafe.Sizeof(batchrpc.WriteRecord{}))

// getRecordPath names the file of the batchrpc.WriteRecord. It prefers the socket's directory, which a new container
// shares. The file must be on tmpfs, because a store into the mapping of a stalled or failed disk stops the process.
func (o *Options) getRecordPath() string {
	var fileSystem unix.Statfs_t
	if filepath.IsAbs(o.SocketPath) && unix.Statfs(filepath.Dir(o.SocketPath), &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC {
		return o.SocketPath + ".session"
	}
	return fmt.Sprintf("/dev/shm/quorate-proxy-%d-%x.session", os.Geteuid(), o.SocketName)
}

// inheritWrites orders this process's calls after the writes of the former one. The caller must be the only process that accepts clients.
func (p *Proxy) inheritWrites(isReplacement bool) {
	path := p.options.getRecordPath()
	pending, readErr := takeOverRecordFile(path)
	record, createErr := createRecordFile(path, pending)
	if err := errors.Join(readErr, createErr); err != nil {
		p.options.Logger.Warn("cannot use the session file, so a restart orders only the writes of each user", "path", path, "error", err)
	}
	if createErr != nil {
		record = new(batchrpc.WriteRecord)
	}
	p.routing.executor.Post(rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
		p.session.InheritWrites(flushQueue, record, pending, isReplacement || pending != batchrpc.PendingWrites{})
	}))
}

func takeOverRecordFile(path string) (pending batchrpc.PendingWrites, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return pending, nil
	} else if err != nil {
		return pending, err
	}
	defer file.Close()
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return pending, err
	}
	if int(status.Uid) != os.Geteuid() || status.Size != int64(recordBytes) {
		return pending, fmt.Errorf("the file has owner %d and %d bytes, expected %d and %d", status.Uid, status.Size, os.Geteuid(), recordBytes)
	}
	record, err := mapRecord(file)
	if err != nil {
		return pending, err
	}
	return record.TakeOver(), nil
}

// createRecordFile replaces the file atomically, so that pending also survives a kill of this process.
func createRecordFile(path string, pending batchrpc.PendingWrites) (record *batchrpc.WriteRecord, err error) {
	file, err := os.CreateTemp(filepath.Split(path))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Unlike Truncate, Write allocates the page, so a full file system causes no SIGBUS.
	if _, err = file.Write(make([]byte, recordBytes)); err == nil {
		record, err = mapRecord(file)
	}
	if err == nil {
		record.StoreWrites(pending)
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
	}
	return record, err
}

// mapRecord returns a mapping that lasts as long as the process.
func mapRecord(file *os.File) (*batchrpc.WriteRecord, error) {
	address, err := unix.MmapPtr(int(file.Fd()), 0, nil, uintptr(recordBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mmap %s: %w", file.Name(), err)
	}
	return (*batchrpc.WriteRecord)(address), nil
}
