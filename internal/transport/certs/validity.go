package certs

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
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

// ReadClientCertificates returns the certificates of a PEM file without their CAs.
// It fails if there is none, or if no client can use one of them.
func ReadClientCertificates(path string) ([]*x509.Certificate, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	parsed, err := parseCertificates(content)
	if err != nil {
		return nil, err
	}
	certificates := slices.DeleteFunc(slices.Clone(parsed), func(certificate *x509.Certificate) bool {
		return certificate.IsCA && (!slices.Contains(certificate.ExtKeyUsage, x509.ExtKeyUsageClientAuth) ||
			isIssuerOfOther(certificate, parsed))
	})
	if len(certificates) == 0 {
		return nil, errors.New("it is a CA: remove it from the --trusted-ca-file instead")
	}
	for _, certificate := range certificates {
		if slices.Equal(certificate.ExtKeyUsage, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}) {
			return nil, fmt.Errorf("the certificate of %q is valid only for servers", certificate.Subject.CommonName)
		}
	}
	return certificates, nil
}

func isIssuerOfOther(authority *x509.Certificate, certificates []*x509.Certificate) bool {
	return slices.ContainsFunc(certificates, func(other *x509.Certificate) bool {
		return !other.Equal(authority) && other.CheckSignatureFrom(authority) == nil
	})
}

// CanServePeerPort reports whether a client's certificate is also valid for a server at some host, as a peer's is.
func CanServePeerPort(certificate *x509.Certificate) bool {
	usages := certificate.ExtKeyUsage
	return len(certificate.DNSNames)+len(certificate.IPAddresses) > 0 && (len(usages) == 0 ||
		slices.Contains(usages, x509.ExtKeyUsageServerAuth) || slices.Contains(usages, x509.ExtKeyUsageAny))
}
