package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/storage/vfs"
)

const (
	// partDirectoryName holds the files that are being written.
	partDirectoryName = ".quorate-incomplete"
	// maxPartIdleTime tells the file of a dead writer from that of a concurrent one.
	maxPartIdleTime = time.Hour
	// namesPerRead keeps a long listing from exceeding fileTimeout.
	namesPerRead = 4096
)

// directoryStore has a file per object. Its file system must support hard links.
// The group of root gets the permissions for every object that it has for root, so that several users can share a store.
type directoryStore struct {
	root string
}

func (d directoryStore) CreateObject(ctx context.Context, name string, content []byte) error {
	return d.writeObject(ctx, name, bytes.NewReader(content), os.Link)
}

func (d directoryStore) WriteObject(ctx context.Context, name string, content io.Reader, _ int64) error {
	return d.writeObject(ctx, name, content, os.Rename)
}

func (d directoryStore) writeObject(ctx context.Context, name string, content io.Reader, publishFile func(oldPath, newPath string) error) error {
	_, err := runFileCall(ctx, func(ctx context.Context, timer *clock.ProgressTimer) (struct{}, error) {
		return struct{}{}, d.writeFile(ctx, name, untimedReader{content, timer}, publishFile)
	})
	return d.addPath(name, err)
}

// addPath names the file in a timeout, as the errors of the system calls do.
func (d directoryStore) addPath(name string, err error) error {
	if _, isStalled := errors.AsType[*clock.StallError](err); isStalled {
		return fmt.Errorf("%s: %w", filepath.Join(d.root, name), err)
	}
	return err
}

func (d directoryStore) writeFile(ctx context.Context, name string, content io.Reader, publishFile func(oldPath, newPath string) error) error {
	groupMode, err := d.prepareRoot()
	if err != nil {
		return err
	}
	path := filepath.Join(d.root, name)
	partDirectory := filepath.Join(d.root, partDirectoryName)
	if err := errors.Join(makeDirectory(partDirectory, groupMode), makeDirectory(filepath.Dir(path), groupMode)); err != nil {
		return err
	}
	partPath := filepath.Join(partDirectory, filepath.Base(path)+"."+rand.Text())
	file, err := os.OpenFile(partPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600|groupMode&0o040)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	addGroupMode(partPath, groupMode&0o040)
	if _, err := io.Copy(vfs.NewWritebackWriter(file), content); err != nil {
		return err
	}
	// An abandoned write must not replace a later one.
	if err := cmp.Or(file.Sync(), ctx.Err()); err != nil {
		return err
	}
	if err := publishFile(file.Name(), path); err != nil {
		return err
	}
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}

// prepareRoot returns the permissions of root's group. A root that it creates gives the group none.
func (d directoryStore) prepareRoot() (groupMode fs.FileMode, _ error) {
	info, err := os.Stat(d.root)
	if err != nil {
		return 0, vfs.OS.MakeDirectory(d.root)
	}
	return info.Mode() & 0o070, nil
}

func makeDirectory(path string, groupMode fs.FileMode) error {
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := os.Mkdir(path, 0o700|groupMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	addGroupMode(path, groupMode)
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}

// addGroupMode adds what the umask has removed. It ignores a failure, which must not stop a backup:
// only the owner can change a mode, and some mounts have none.
func addGroupMode(path string, groupMode fs.FileMode) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() != fs.ModeSymlink && info.Mode()&groupMode != groupMode {
		_ = os.Chmod(path, info.Mode()|groupMode)
	}
}

// ShareObjects needs the setgid bit on root, by which the operator has chosen its group.
// A subdirectory follows its files, so that an interrupted call is repeated.
func (d directoryStore) ShareObjects(ctx context.Context, names ...string) error {
	_, err := runFileCall(ctx, func(_ context.Context, timer *clock.ProgressTimer) (struct{}, error) {
		root, err := os.Stat(d.root)
		if err != nil || root.Mode()&fs.ModeSetgid == 0 {
			return struct{}{}, err
		}
		for _, name := range names {
			path, groupMode := filepath.Join(d.root, name), root.Mode()&0o070
			if info, err := os.Lstat(path); err != nil || !info.IsDir() {
				groupMode &= 0o040
			} else if info.Mode()&groupMode != groupMode {
				fileNames, err := d.readNames(name, "", timer)
				if err != nil {
					return struct{}{}, err
				}
				for _, fileName := range fileNames {
					addGroupMode(filepath.Join(path, fileName), groupMode&0o040)
					timer.RecordProgress()
				}
			}
			addGroupMode(path, groupMode)
		}
		return struct{}{}, nil
	})
	return d.addPath("", err)
}

func (d directoryStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	content, err := openAbandonable(ctx, func() (io.ReadCloser, error) { return os.Open(filepath.Join(d.root, name)) })
	return content, d.addPath(name, err)
}

func (d directoryStore) ListObjects(ctx context.Context, directory, afterName string) ([]string, error) {
	names, err := runFileCall(ctx, func(_ context.Context, timer *clock.ProgressTimer) ([]string, error) {
		return d.readNames(directory, afterName, timer)
	})
	return names, d.addPath(directory, err)
}

func (d directoryStore) readNames(directory, afterName string, timer *clock.ProgressTimer) (names []string, _ error) {
	file, err := os.Open(filepath.Join(d.root, directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	for {
		page, err := file.Readdirnames(namesPerRead)
		if errors.Is(err, io.EOF) {
			slices.Sort(names)
			return names, nil
		} else if err != nil {
			return nil, err
		}
		timer.RecordProgress()
		names = append(names, slices.DeleteFunc(page, func(name string) bool { return name <= afterName })...)
	}
}

func (d directoryStore) VisitObjects(ctx context.Context, directory, afterName string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		names, err := d.ListObjects(ctx, directory, afterName)
		if err != nil {
			yield("", err)
		}
		for _, name := range names {
			if !yield(name, nil) {
				return
			}
		}
	}
}

func (d directoryStore) VisitVersions(ctx context.Context, directory, afterName string) iter.Seq2[ObjectVersion, error] {
	return func(yield func(ObjectVersion, error) bool) {
		names, err := d.ListObjects(ctx, directory, afterName)
		if err != nil {
			yield(ObjectVersion{}, err)
		}
		for _, name := range names {
			info, err := runFileCall(ctx, func(context.Context, *clock.ProgressTimer) (fs.FileInfo, error) {
				return os.Stat(filepath.Join(d.root, directory, name))
			})
			if errors.Is(err, fs.ErrNotExist) {
				continue
			} else if err != nil {
				yield(ObjectVersion{}, d.addPath(filepath.Join(directory, name), err))
				return
			}
			if !yield(ObjectVersion{Name: name, Version: fmt.Sprint(info.Size(), info.ModTime().UnixNano())}, nil) {
				return
			}
		}
	}
}

// RemoveObjects also removes the files that dead writers have left.
func (d directoryStore) RemoveObjects(ctx context.Context, names []string) error {
	_, err := runFileCall(ctx, func(ctx context.Context, timer *clock.ProgressTimer) (struct{}, error) {
		abandonedNames, err := d.listAbandonedParts(timer)
		if err != nil {
			return struct{}{}, err
		}
		for _, name := range append(abandonedNames, names...) {
			if err := ctx.Err(); err != nil {
				return struct{}{}, err
			}
			if err := os.Remove(filepath.Join(d.root, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return struct{}{}, err
			}
			timer.RecordProgress()
		}
		return struct{}{}, nil
	})
	return d.addPath("", err)
}

// listAbandonedParts may err after a jump of the wall clock. That only fails a write, which its caller repeats.
func (d directoryStore) listAbandonedParts(timer *clock.ProgressTimer) (names []string, _ error) {
	partNames, err := d.readNames(partDirectoryName, "", timer)
	for _, partName := range partNames {
		name := filepath.Join(partDirectoryName, partName)
		info, err := os.Stat(filepath.Join(d.root, name))
		if err == nil && clock.ReadWallTime().Sub(info.ModTime()) > maxPartIdleTime {
			names = append(names, name)
		}
	}
	return names, err
}
