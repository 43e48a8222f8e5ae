package datadir

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"quorate/internal/raft"
)

func createDirectory(t *testing.T) *Directory {
	t.Helper()
	directory, err := Create(filepath.Join(t.TempDir(), "data"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { directory.Close() })
	return directory
}

func TestLoadIdentityNeverReturnsAlteredIdentity(t *testing.T) {
	directory := createDirectory(t)
	if identity, err := directory.LoadIdentity(); err != nil || identity.ClusterID != 0 {
		t.Fatalf("empty directory gave %+v, %v", identity, err)
	}
	expected := raft.Identity{ClusterID: 1, MemberID: 2, Name: "<n1>", Membership: raft.Membership{{ID: 2, Name: "<n1>", PeerAddress: "host:1"}}}
	if err := directory.SaveIdentity(expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := directory.LoadIdentity(); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("identity is %+v, %v; expected %+v", actual, err, expected)
	}
	path := filepath.Join(directory.Path, identityFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for offset := range bytes.IndexByte(content, 0) {
		damaged := bytes.Clone(content)
		damaged[offset] ^= 1
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if actual, err := directory.LoadIdentity(); err == nil {
			t.Fatalf("damage at offset %d gave %+v, expected an error", offset, actual)
		}
	}
}

func TestOpenRefusesInterruptedRestore(t *testing.T) {
	directory, errInjected := createDirectory(t), errors.New("injected")
	if err := directory.Populate(func() error { return errInjected }); !errors.Is(err, errInjected) {
		t.Fatalf("error is %v, expected %v", err, errInjected)
	}
	directory.Close()
	if _, err := Open(directory.Path); err == nil || !strings.Contains(err.Error(), "interrupted restore") {
		t.Fatalf("error is %v, expected a refusal of the interrupted restore", err)
	}
}
