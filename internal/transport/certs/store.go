// Package certs generates TLS certificates and reloads them from files.
package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
)

// Files names PEM files. The zero value means plaintext.
type Files struct {
	Certificate string
	Key         string
	// TrustedCA verifies the other side. A server that has it requires client certificates.
	TrustedCA string
}

// IsEnabled reports whether any file is named.
func (f Files) IsEnabled() bool { return f != Files{} }

// Store holds the content of Files. It reads them for every handshake and parses
// them when they have changed, so a rotation needs neither a restart nor a signal.
type Store struct {
	files           Files
	loadCredentials func() credentials
	// contents is what the files held at the last read, whether or not it was valid. It and current belong to reloadFiles.
	contents [][]byte
	current  credentials
}

type credentials struct {
	certificate tls.Certificate
	trustedCAs  *x509.CertPool
}

// Open loads files, which must name a certificate and its key.
func Open(files Files, logger *slog.Logger) (*Store, error) {
	if files.Certificate == "" || files.Key == "" {
		return nil, errors.New("TLS needs both a certificate file and a key file")
	}
	store := &Store{files: files}
	if _, err := store.reloadFiles(); err != nil {
		return nil, err
	}
	store.loadCredentials = NewReloader(store.current, func(credentials) credentials {
		if hasChanged, err := store.reloadFiles(); err != nil {
			logger.Error("cannot reload TLS files; the previous ones stay in use", "error", err)
		} else if hasChanged {
			logger.Info("reloaded TLS files", "certificate", files.Certificate, "notAfter", store.current.certificate.Leaf.NotAfter)
		}
		return store.current
	})
	return store, nil
}

// reloadFiles keeps the previous credentials if the new ones are invalid, as
// they are between the replacement of a certificate and that of its key.
func (s *Store) reloadFiles() (hasChanged bool, err error) {
	contents, err := s.files.readContents()
	if slices.EqualFunc(contents, s.contents, bytes.Equal) {
		return false, nil
	}
	s.contents = contents
	if err != nil {
		return false, err
	}
	certificate, trustedCAs, err := s.files.parseContents(contents)
	if err != nil {
		return false, err
	}
	s.current = credentials{certificate, trustedCAs}
	return true, nil
}

// buildConfig returns the part of a configuration that both sides share, and the trusted CAs.
func (s *Store) buildConfig() (*tls.Config, *x509.CertPool) {
	loaded := s.loadCredentials()
	return &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{loaded.certificate}}, loaded.trustedCAs
}

// BuildClientConfig returns the configuration for one connection to serverName.
func (s *Store) BuildClientConfig(serverName string) *tls.Config {
	config, trustedCAs := s.buildConfig()
	config.ServerName, config.RootCAs = serverName, trustedCAs
	return config
}

// BuildServerConfig returns the configuration of a client port.
func (s *Store) BuildServerConfig() *tls.Config { return s.buildReloadingConfig(nil) }

// BuildPeerServerConfig returns the configuration of a peer port. It accepts only certificates
// that are valid for servers too, so that a client of a shared CA cannot pose as a replica.
func (s *Store) BuildPeerServerConfig() *tls.Config {
	return s.buildReloadingConfig(func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return errors.New("peer sent no certificate")
		}
		leaf := state.PeerCertificates[0]
		if !slices.Contains(leaf.ExtKeyUsage, x509.ExtKeyUsageServerAuth) {
			return fmt.Errorf("peer certificate %q lacks the serverAuth extended key usage", leaf.Subject.CommonName)
		}
		return nil
	})
}

func (s *Store) buildReloadingConfig(verifyConnection func(tls.ConnectionState) error) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			config, trustedCAs := s.buildConfig()
			// A resumed TLS session would outlive the CA that verified it.
			config.SessionTicketsDisabled = true
			config.VerifyConnection = verifyConnection
			if trustedCAs != nil {
				config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, trustedCAs
			}
			return config, nil
		},
	}
}
