package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
)

// floorFileName holds a floorRecord and its CRC-32, in little-endian order. It is apart from
// the WAL, so that damage to the log does not lower it. The first release ignores the file.
const floorFileName = "floor"

type floorRecord struct {
	ClusterID uint64
	Floor     raft.Floor
}

// loadFloor returns zero if the file is missing, damaged or of another cluster. The next message from a peer replaces it.
func loadFloor(config *Config) (raft.Floor, error) {
	content, err := vfs.ReadFile(config.FS, filepath.Join(config.DataDirectory, floorFileName), nil)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return raft.Floor{}, fmt.Errorf("read floor: %w", err)
	}
	var record floorRecord
	recordBytes := binary.Size(record)
	if len(content) < recordBytes+crc32.Size || binary.LittleEndian.Uint32(content[recordBytes:]) != crc32.ChecksumIEEE(content[:recordBytes]) {
		return raft.Floor{}, nil
	}
	if _, err := binary.Decode(content, binary.LittleEndian, &record); err != nil || record.ClusterID != config.ClusterID {
		return raft.Floor{}, err
	}
	return record.Floor, nil
}

func saveFloor(config *Config, floor raft.Floor) error {
	content, err := binary.Append(nil, binary.LittleEndian, floorRecord{config.ClusterID, floor})
	if err != nil {
		return err
	}
	content = binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
	return vfs.ReplaceFile(config.FS, filepath.Join(config.DataDirectory, floorFileName), content)
}
