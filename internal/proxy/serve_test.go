package proxy

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/platform/budget"
	"quorate/internal/testutil"
)

func TestNameFollowsSocketDirectory(t *testing.T) {
	deriveSocketName := func(directory string) [16]byte {
		var options Options
		testutil.RequireNoError(t, options.deriveNames(&net.UnixAddr{Net: "unix", Name: filepath.Join(directory, "socket")}))
		return options.SocketName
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

func TestOutputBudgetFitsMemoryLimit(t *testing.T) {
	for limitBytes, expectedBytes := range map[int64]int{320 << 20: 32 << 20, 64 << 30: budget.DefaultLimitBytes} {
		if actualBytes := newOutputBudget(limitBytes).GetLimitBytes(); actualBytes != expectedBytes {
			t.Errorf("the budget under a limit of %d bytes is %d, expected %d", limitBytes, actualBytes, expectedBytes)
		}
	}
}
