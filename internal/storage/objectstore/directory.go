package objectstore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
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
)

// directoryStore has a file per object. Its file system must support hard links.
type directoryStore struct {
	root string
}

func (d directoryStore) CreateObject(_ context.Context, name string, content []byte) error {
	return d.writeFile(name, bytes.NewReader(content), os.Link)
}

func (d directoryStore) WriteObject(_ context.Context, name string, content io.Reader, _ int64) error {
	return d.writeFile(name, content, os.Rename)
}

func (d directoryStore) writeFile(name string, content io.Reader, publishFile func(oldPath, newPath string) error) error {
	path := filepath.Join(d.root, name)
	partDirectory := filepath.Join(d.root, partDirectoryName)
	if err := errors.Join(makeDirectory(partDirectory), makeDirectory(filepath.Dir(path))); err != nil {
		return err
	}
	file, err := os.CreateTemp(partDirectory, filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if _, err := io.Copy(vfs.NewWritebackWriter(file), content); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := publishFile(file.Name(), path); err != nil {
		return err
	}
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}

func makeDirectory(path string) error {
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	return vfs.OS.MakeDirectory(path)
}

func (d directoryStore) OpenObject(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(filepath.Join(d.root, name))
}

func (d directoryStore) ListObjects(_ context.Context, directory, afterName string) ([]string, error) {
	file, err := os.Open(filepath.Join(d.root, directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	names, err := file.Readdirnames(0)
	names = slices.DeleteFunc(names, func(name string) bool { return name <= afterName })
	slices.Sort(names)
	return names, err
}

// RemoveObjects also removes the files that dead writers have left.
func (d directoryStore) RemoveObjects(ctx context.Context, names []string) error {
	partNames, err := d.ListObjects(ctx, partDirectoryName, "")
	if err != nil {
		return err
	}
	var abandonedNames []string
	for _, partName := range partNames {
		name := filepath.Join(partDirectoryName, partName)
		info, err := os.Stat(filepath.Join(d.root, name))
		if err == nil && clock.ReadWallTime().Sub(info.ModTime()) > maxPartIdleTime {
			abandonedNames = append(abandonedNames, name)
		}
	}
	for _, name := range append(abandonedNames, names...) {
		if err := os.Remove(filepath.Join(d.root, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
