package rpc

import (
	"strings"
	"testing"

	"golang.org/x/net/http/httpguts"
)

func FuzzStatusMessage(f *testing.F) {
	f.Add(" 100% é\n")
	f.Fuzz(func(t *testing.T, text string) {
		encoded := encodeStatusMessage(text)
		if !httpguts.ValidHeaderFieldValue(encoded) || encoded != strings.TrimSpace(encoded) || decodeStatusMessage(encoded) != strings.ToValidUTF8(text, "\uFFFD") {
			t.Fatalf("message %q is encoded as %q", text, encoded)
		}
	})
}
