package fsm

import (
	"testing"
	"time"

	"quorate/internal/state/auth"
)

func TestSnapshotKeepsUnexpiredTokenExtensions(t *testing.T) {
	source, restored := New(), New()
	source.RaiseVersion(VersionSessions)
	short := auth.Claims{Identity: auth.Identity{Name: "alice", CredentialVersion: 3}, Expiry: time.Second}
	long := auth.Claims{Identity: short.Identity, Expiry: 2 * time.Second}
	otherUser := auth.Claims{Identity: auth.Identity{Name: "bob", CredentialVersion: 3}, Expiry: long.Expiry}
	source.BeginEntry(1, 1, time.Second)
	source.Apply(BuildTokenExtensionCommand(short, time.Minute), nil)
	source.Apply(BuildTokenExtensionCommand(long, time.Hour), nil)
	source.Apply(BuildTokenExtensionCommand(long, time.Minute), nil)
	source.BeginEntry(2, 1, 2*time.Minute)
	if err := restored.Restore(source.Capture().BuildImage()); err != nil {
		t.Fatal(err)
	}
	for claims, expected := range map[auth.Claims]time.Duration{short: short.Expiry, long: time.Hour + time.Second, otherUser: otherUser.Expiry} {
		if expiry := restored.GetTokenExpiry(claims); expiry != expected {
			t.Errorf("expiry of %+v is %v, expected %v", claims, expiry, expected)
		}
	}
}
