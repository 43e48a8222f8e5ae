package reactor

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"quorate/internal/testutil"
)

// This test fails if a Go release renames a field of crypto/tls that findFootprint follows.
func TestFootprintCoversTLSState(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = "127.0.0.1"
	conn := Conn{Conn: testutil.RequireResult(net.Dial("tcp", server.Listener.Addr().String()))(t)}
	testutil.RequireNoError(t, conn.StartTLS(t.Context(), config, tls.Client))
	stream := testutil.RequireResult(conn.Detach())(t)
	defer stream.Close()
	f := stream.footprint
	for index, region := range []memoryRegion{f.session, f.conn, f.inputBuffer, f.readCipher[0], f.readCipher[1], f.writeCipher[0], f.writeCipher[1]} {
		if region.address == nil || region.sizeBytes == 0 {
			t.Errorf("region %d is empty", index)
		}
	}
}
