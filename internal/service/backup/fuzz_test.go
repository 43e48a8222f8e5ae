package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/snapshot"
	"quorate/internal/testutil"
)

// FuzzLoadFile requires that only the intact file loads.
func FuzzLoadFile(f *testing.F) {
	saved := fsm.New()
	saved.Apply(command.Append(nil, command.KindPut, auth.Identity{}, []byte("\x0a\x03key\x12\x05value")), nil)
	var intact bytes.Buffer
	testutil.RequireNoError(f, snapshot.Write(&intact, &snapshot.Snapshot{Image: saved.Capture().BuildImage()}))
	f.Add(uint16(0), []byte{}, uint16(0))
	f.Add(uint16(12), []byte{0xff, 0xff, 0xff, 0x7f}, uint16(4))
	f.Add(uint16(intact.Len()), []byte{0}, uint16(0))
	path := filepath.Join(f.TempDir(), "backup")
	f.Fuzz(func(t *testing.T, offset uint16, inserted []byte, removedBytes uint16) {
		content := append(bytes.Clone(intact.Bytes()[:min(int(offset), intact.Len())]), inserted...)
		content = append(content, intact.Bytes()[min(int(offset)+int(removedBytes), intact.Len()):]...)
		testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
		_, loaded, err := LoadFile(path, func(int64, int64) {})
		if isIntact := bytes.Equal(content, intact.Bytes()); (err == nil) != isIntact {
			t.Fatalf("error is %v for a file with isIntact=%v", err, isIntact)
		}
		if err == nil && loaded.GetHash() != saved.GetHash() {
			t.Fatalf("state hash is %x, expected %x", loaded.GetHash(), saved.GetHash())
		}
	})
}
