package fsm

import (
	"reflect"
	"strings"
	"testing"
	"unsafe"

	"quorate/internal/state/session"
)

// TestDataBytesIncludeEveryTable finds the tables as the fields of Machine whose type is from another state package.
func TestDataBytesIncludeEveryTable(t *testing.T) {
	reasonsByOtherField := map[string]string{
		"store":           "its keys count as LiveBytes",
		"quotas":          "it has at most quota.MaxQuotaCount short prefixes",
		"tokenExtensions": "an entry ends with its token's TTL",
	}
	m := newNewestLockMachine(t)
	m.acquireLock("a", 1)
	m.joinQueue(newCallingProcess(1), "b", 2)
	m.applyRequest(buildSubmit("q", "x"))
	for secret := uint64(0); m.sessions.GetBytes() <= uncountedBytes; secret++ {
		m.sessions.RegisterRun(session.Run{Name: session.Name{byte(secret), byte(secret >> 8)}}, secret, "", 0)
	}
	m.setLogTime(0)
	expectedBytes := m.store.GetSizes().LiveBytes + m.GetAuthState().GetBytes() - uncountedBytes
	for field, value := range reflect.ValueOf(m.Machine).Elem().Fields() {
		table := reflect.NewAt(field.Type, unsafe.Pointer(value.UnsafeAddr()))
		if field.Type.Kind() == reflect.Pointer {
			table = table.Elem()
		}
		path := table.Type().Elem().PkgPath()
		if !strings.Contains(path, "/state/") || strings.HasSuffix(path, "/fsm") || reasonsByOtherField[field.Name] != "" {
			continue
		}
		sized, hasSize := reflect.TypeAssert[interface{ GetBytes() int64 }](table)
		if !hasSize || sized.GetBytes() == 0 {
			t.Fatalf("Machine.%s has no size: give it GetBytes, add that in publishTableBytes, and fill it here", field.Name)
		}
		expectedBytes += sized.GetBytes()
	}
	requireEqual(t, "the result of GetDataBytes", m.GetDataBytes(), expectedBytes)
}
