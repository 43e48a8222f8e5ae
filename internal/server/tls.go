package server

import (
	"fmt"
	"time"

	"quorate/internal/service/health"
	"quorate/internal/transport/certs"
)

// tlsFiles holds the loaded TLS files of one port.
type tlsFiles struct {
	store                   *certs.Store
	certificateFlag, caFlag string
}

// loadTLS sets clientTLS, the TLS of peerOptions, and tlsFiles.
func (s *server) loadTLS() error {
	if s.config.PeerTLS.IsEnabled() {
		store, err := certs.Open(s.config.PeerTLS, s.config.Logger)
		if err != nil {
			return fmt.Errorf("peer TLS: %w", err)
		}
		s.peerOptions.ServerTLS, s.peerOptions.BuildClientTLS = store.BuildPeerServerConfig(), store.BuildClientConfig
		s.tlsFiles = []tlsFiles{{store, "--peer-cert-file", "--peer-trusted-ca-file"}}
	}
	if s.config.Security.TLS.IsEnabled() {
		store, err := certs.Open(s.config.Security.TLS, s.config.Logger)
		if err != nil {
			return fmt.Errorf("client TLS: %w", err)
		}
		s.clientTLS = store.BuildServerConfig()
		s.tlsFiles = append([]tlsFiles{{store, "--cert-file", "--trusted-ca-file"}}, s.tlsFiles...)
	}
	return nil
}

// listCertificates describes the certificates that the next handshakes will use.
func (s *server) listCertificates() (described []health.Certificate) {
	now := time.Now() //nolint:forbidigo // TLS compares a certificate's validity with the wall time.
	for _, files := range s.tlsFiles {
		own, trustedCA, reloadErr := files.store.FindExpiringCertificates()
		description := health.DescribeCertificate(files.certificateFlag, own.NotBefore, own.NotAfter, now)
		if reloadErr != nil {
			description.ReloadError = reloadErr.Error()
		}
		if described = append(described, description); trustedCA != nil {
			described = append(described, health.DescribeCertificate(files.caFlag, trustedCA.NotBefore, trustedCA.NotAfter, now))
		}
	}
	return described
}
