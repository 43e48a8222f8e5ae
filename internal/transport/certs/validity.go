package certs

import (
	"bytes"
	"crypto/x509"
	"errors"
	"os"
	"slices"
)

// FindExpiringCertificates describes the credentials that the next handshake will use. own is the certificate of the chain that expires first.
// trustedCA is nil if there is none. reloadErr is the reason why the files hold other credentials, which the next start would refuse.
func (s *Store) FindExpiringCertificates() (own, trustedCA *x509.Certificate, reloadErr error) {
	loaded := s.loadCredentials()
	// A bundle holds two CAs during a rotation. The one that signed this chain is in use, and otherwise the later one is assumed to be.
	authorities := slices.DeleteFunc(slices.Clone(loaded.authorities), func(authority *x509.Certificate) bool {
		return !slices.ContainsFunc(loaded.chain, func(signed *x509.Certificate) bool {
			return bytes.Equal(signed.RawIssuer, authority.RawSubject) && signed.CheckSignatureFrom(authority) == nil
		})
	})
	if len(authorities) == 0 {
		authorities = loaded.authorities
	}
	if len(authorities) > 0 {
		trustedCA = slices.MaxFunc(authorities, compareExpiry)
	}
	return slices.MinFunc(loaded.chain, compareExpiry), trustedCA, loaded.err
}

func readCertificatesByExpiry(path string) (certificates []*x509.Certificate) {
	// A file that is unreadable or invalid holds none.
	content, _ := os.ReadFile(path)
	certificates, _ = parseCertificates(content)
	slices.SortFunc(certificates, compareExpiry)
	return certificates
}

func compareExpiry(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) }

// ReadClientCertificate returns the first certificate of a PEM file, or an error if no client can use it.
func ReadClientCertificate(path string) (*x509.Certificate, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	chain, err := parseCertificates(content)
	switch {
	case err != nil:
		return nil, err
	case chain[0].IsCA && !slices.Contains(chain[0].ExtKeyUsage, x509.ExtKeyUsageClientAuth):
		return nil, errors.New("it is a CA: remove it from the --trusted-ca-file instead")
	case slices.Equal(chain[0].ExtKeyUsage, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}):
		return nil, errors.New("it is valid only for servers")
	}
	return chain[0], nil
}
