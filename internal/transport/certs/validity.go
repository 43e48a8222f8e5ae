package certs

import (
	"crypto/x509"
	"errors"
	"os"
	"slices"
)

// ReadExpiringCertificates returns the certificate of the chain that expires first, and the trusted CA that expires
// last, because a bundle keeps an old CA during a rotation. Either is nil if its file holds no certificate.
func (f Files) ReadExpiringCertificates() (own, trustedCA *x509.Certificate) {
	if chain := readCertificatesByExpiry(f.Certificate); len(chain) > 0 {
		own = chain[0]
	}
	if authorities := readCertificatesByExpiry(f.TrustedCA); len(authorities) > 0 {
		trustedCA = authorities[len(authorities)-1]
	}
	return own, trustedCA
}

func readCertificatesByExpiry(path string) (certificates []*x509.Certificate) {
	// A Store logs a file that is unreadable or invalid.
	content, _ := os.ReadFile(path)
	certificates, _ = parseCertificates(content)
	slices.SortFunc(certificates, func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) })
	return certificates
}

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
