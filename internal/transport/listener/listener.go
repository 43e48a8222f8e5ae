package listener

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"quorate/internal/transport/certs"
	"quorate/internal/transport/netaddr"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

// Security is the protection of one listener.
type Security struct {
	TLS certs.Files
	// IsInsecure permits a non-loopback address without authenticated TLS.
	IsInsecure bool
}

// ErrExposed is the refusal of CheckExposure.
var ErrExposed = errors.New("not a loopback address: it needs TLS with a trusted CA (see `quorate tls`), or --insecure")

// CheckExposure refuses an address that other machines could use without a certificate.
func (s Security) CheckExposure(address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("address is %q, expected HOST:PORT", address)
	}
	if s.IsInsecure || s.TLS.TrustedCA != "" || IsLoopback(host) {
		return nil
	}
	return fmt.Errorf("%s is %w", address, ErrExposed)
}

// BuildTLSConfig returns a client port's configuration, which reloads its files, or nil for plaintext.
func (s Security) BuildTLSConfig(logger *slog.Logger) (*tls.Config, error) {
	if !s.TLS.IsEnabled() {
		return nil, nil
	}
	store, err := certs.Open(s.TLS, logger)
	if err != nil {
		return nil, err
	}
	return store.BuildServerConfig(), nil
}

// IsLoopback reports whether host is localhost or a loopback IP address.
func IsLoopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// guardHTTP keeps web pages of other origins away from next.
//
// A browser names the page in Origin, so a request with another origin is refused. With DNS rebinding,
// a page has the same origin, but Host holds its author's domain. So over plaintext, Host must be an IP
// address, localhost or one of allowedHosts (HOST or HOST:PORT). Over TLS, the certificate limits the names.
func guardHTTP(next http.Handler, allowedHosts []string) http.Handler {
	isAllowed := func(host string) bool {
		return net.ParseIP(host) != nil || IsLoopback(host) || slices.ContainsFunc(allowedHosts, func(allowed string) bool {
			return strings.EqualFold(host, getHostName(netaddr.StripScheme(strings.TrimSpace(allowed))))
		})
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if origin := request.Header.Get("Origin"); origin != "" {
			if parsed, err := url.Parse(origin); err != nil || !strings.EqualFold(parsed.Host, request.Host) {
				http.Error(writer, fmt.Sprintf("cross-origin request from %q refused", origin), http.StatusForbidden)
				return
			}
		}
		if host := getHostName(request.Host); request.TLS == nil && host != "" && !isAllowed(host) {
			http.Error(writer, fmt.Sprintf("host %q refused: use an IP address, or add the name to --allowed-hosts", host), http.StatusMisdirectedRequest)
			return
		}
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		next.ServeHTTP(writer, request)
	})
}

// limitBodyWait ends the wait for a body that does not arrive, whether next or net/http reads it. next may change the deadline.
func limitBodyWait(next http.Handler, timeout time.Duration) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isGRPC := request.ProtoMajor == 2 && rpc.IsGRPCContentType(request.Header.Get("Content-Type")); request.ContentLength != 0 && !isGRPC {
			// net/http clears the deadline at the end of the body. An error means that the connection has closed.
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(timeout)) //nolint:forbidigo // The deadline has a monotonic reading.
		}
		next.ServeHTTP(writer, request)
	})
}

func getHostName(hostPort string) string {
	return (&url.URL{Host: hostPort}).Hostname()
}

// GetSocketPath returns the file of unix:PATH. It returns "" for any other address, and for an abstract socket, which every local user can reach.
func GetSocketPath(address string) string {
	path, isUnix := strings.CutPrefix(address, "unix:")
	if path = strings.TrimPrefix(path, "//"); !isUnix || strings.IndexAny(path, "@\x00") == 0 {
		return ""
	}
	return path
}

// Listen opens HOST:PORT or unix:PATH. It replaces a Unix socket that a killed process left behind, and no other file.
func (s Security) Listen(address string) (net.Listener, error) {
	path, isUnix := strings.CutPrefix(address, "unix:")
	if !isUnix {
		address = netaddr.StripScheme(address)
		if err := s.CheckExposure(address); err != nil {
			return nil, err
		}
		return reactor.ListenTCP(address)
	}
	path = strings.TrimPrefix(path, "//")
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if conn, err := net.Dial("unix", path); err == nil {
			_ = conn.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			// If the removal fails, Listen reports that the address is in use.
			_ = os.Remove(path)
		}
	}
	return net.Listen("unix", path)
}
