package launcher

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"quorate/internal/transport/certs"
)

const readyRequestTimeout = 5 * time.Second

// Member holds what differs between the command lines of a cluster's replicas.
type Member struct {
	Name                       string
	ClientAddress, PeerAddress string
	DataDirectory              string
	ServerFiles, PeerFiles     certs.Files
}

// FormatMemberName returns the name of the replica at index.
func FormatMemberName(index int) string { return fmt.Sprintf("n%d", index+1) }

// FormatSeeds returns the value of --cluster. scheme precedes each peer address.
func FormatSeeds(members []Member, scheme string) string {
	seeds := make([]string, len(members))
	for index, member := range members {
		seeds[index] = member.Name + "=" + scheme + member.PeerAddress
	}
	return strings.Join(seeds, ",")
}

// BuildServeArguments returns the arguments of quorate, except --cluster.
func (m Member) BuildServeArguments() []string {
	arguments := []string{"serve", "--name", m.Name, "--data-dir", m.DataDirectory, "--listen-client", m.ClientAddress, "--listen-peer", m.PeerAddress}
	return slices.Concat(arguments, BuildListenerFlags("--", m.ServerFiles), BuildListenerFlags("--peer-", m.PeerFiles))
}

// BuildListenerFlags returns the flags that enable mutual TLS on a port of quorate or etcd. prefix is "--" or "--peer-".
func BuildListenerFlags(prefix string, files certs.Files) []string {
	if !files.IsEnabled() {
		return nil
	}
	return []string{prefix + "cert-file", files.Certificate, prefix + "key-file", files.Key, prefix + "trusted-ca-file", files.TrustedCA}
}

// BuildClientFlags returns the flags that connect a proxy or a client command to endpoints.
func BuildClientFlags(endpoints []string, files certs.Files) []string {
	flags := []string{"--endpoints", strings.Join(endpoints, ",")}
	if files.IsEnabled() {
		flags = append(flags, "--cacert", files.TrustedCA, "--cert", files.Certificate, "--key", files.Key)
	}
	return flags
}

// SplitNetwork returns the arguments of net.Dial and net.Listen for HOST:PORT or unix:PATH.
func SplitNetwork(address string) (network, target string) {
	if path, isUnix := strings.CutPrefix(address, "unix:"); isUnix {
		return "unix", path
	}
	return "tcp", address
}

// FetchPage returns the body of a successful GET of path from a client port. tlsConfig is nil for plaintext.
func FetchPage(ctx context.Context, address, path string, tlsConfig *tls.Config) ([]byte, error) {
	scheme := "http://"
	if tlsConfig != nil {
		scheme = "https://"
	}
	network, target := SplitNetwork(address)
	if network == "unix" {
		address = "localhost"
	}
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, network, target)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Client{Transport: &http.Transport{DialContext: dial, TLSClientConfig: tlsConfig, DisableKeepAlives: true}}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s: %s", request.URL, response.Status, body)
	}
	return body, err
}

// CheckReady returns nil if GET /readyz answers 200.
func CheckReady(ctx context.Context, address string, tlsConfig *tls.Config) error {
	ctx, cancel := context.WithTimeout(ctx, readyRequestTimeout)
	defer cancel()
	_, err := FetchPage(ctx, address, "/readyz", tlsConfig)
	return err
}
