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
	loadCredentials func() credentials
}

type credentials struct {
	// certificates and trustedCAs are the last valid ones.
	certificates []tls.Certificate
	trustedCAs   *x509.CertPool
	// chain and authorities are their parsed forms.
	chain, authorities []*x509.Certificate
	// contents is what the files held at the last read, and err why that is invalid.
	contents [][]byte
	err      error
}

// Open loads files, which must name a certificate and its key.
func Open(files Files, logger *slog.Logger) (*Store, error) {
	if files.Certificate == "" || files.Key == "" {
		return nil, errors.New("TLS needs both a certificate file and a key file")
	}
	initial, _ := files.reloadCredentials(credentials{})
	if initial.err != nil {
		return nil, initial.err
	}
	return &Store{NewReloader(initial, func(previous credentials) credentials {
		current, hasChanged := files.reloadCredentials(previous)
		if hasChanged && current.err != nil {
			logger.Error("cannot reload TLS files; the previous ones stay in use", "error", current.err)
		} else if hasChanged {
			logger.Info("reloaded TLS files", "certificate", files.Certificate, "notAfter", current.certificates[0].Leaf.NotAfter)
		}
		return current
	})}, nil
}

// reloadCredentials keeps the previous credentials if the new ones are invalid, as
// they are between the replacement of a certificate and that of its key.
func (f Files) reloadCredentials(previous credentials) (current credentials, hasChanged bool) {
	contents, err := f.readContents()
	if slices.EqualFunc(contents, previous.contents, bytes.Equal) {
		return previous, false
	}
	if err == nil {
		current, err = f.parseContents(contents)
	}
	if err != nil {
		current = previous
	}
	current.contents, current.err = contents, err
	return current, true
}

func (c credentials) buildClientConfig(serverName string) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, Certificates: c.certificates, RootCAs: c.trustedCAs, ServerName: serverName}
}

// BuildClientConfig returns the configuration for one connection to serverName.
func (s *Store) BuildClientConfig(serverName string) *tls.Config {
	return s.loadCredentials().buildClientConfig(serverName)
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
			loaded := s.loadCredentials()
			config := &tls.Config{MinVersion: tls.VersionTLS12, Certificates: loaded.certificates}
			// A resumed TLS session would outlive the CA that verified it.
			config.SessionTicketsDisabled = true
			config.VerifyConnection = verifyConnection
			if loaded.trustedCAs != nil {
				config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, loaded.trustedCAs
			}
			return config, nil
		},
	}
}
