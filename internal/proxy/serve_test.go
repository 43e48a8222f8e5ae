package proxy

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/testutil"
)

func TestNameFollowsSocketDirectory(t *testing.T) {
	deriveSocketName := func(directory string) [16]byte {
		name, _, err := deriveNames(&net.UnixAddr{Net: "unix", Name: filepath.Join(directory, "socket")})
		testutil.RequireNoError(t, err)
		return name
	}
	directory, otherDirectory := t.TempDir(), t.TempDir()
	alias := filepath.Join(otherDirectory, "alias")
	testutil.RequireNoError(t, os.Symlink(directory, alias))
	if deriveSocketName(alias) != deriveSocketName(directory) {
		t.Error("two paths of one socket give different names")
	}
	if deriveSocketName(otherDirectory) == deriveSocketName(directory) {
		t.Error("two sockets give the same name")
	}
}
