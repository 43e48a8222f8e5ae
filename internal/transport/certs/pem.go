package certs

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"regexp"
)

var (
	boundaryPattern         = regexp.MustCompile(`\s*(-----(?:BEGIN|END) [A-Z0-9 ]+-----)\s*`)
	certificateStartPattern = regexp.MustCompile(`BEGIN [A-Z0-9 ]*CERTIFICATE`)
)

// readContents returns the content of the certificate, key and CA files. That of a file without a name is nil.
func (f Files) readContents() (contents [][]byte, err error) {
	contents = make([][]byte, 3)
	for index, path := range []string{f.Certificate, f.Key, f.TrustedCA} {
		if path != "" {
			var readErr error
			contents[index], readErr = os.ReadFile(path)
			err = cmp.Or(err, readErr)
		}
	}
	return contents, err
}

// parseContents parses a result of readContents.
func (f Files) parseContents(contents [][]byte) (parsed credentials, err error) {
	if f.Certificate != "" {
		parsed.certificates = make([]tls.Certificate, 1)
		if parsed.chain, err = parseCertificates(contents[0]); err == nil {
			parsed.certificates[0], err = tls.X509KeyPair(normalizePEM(contents[0]), normalizePEM(contents[1]))
		}
		if err != nil {
			return parsed, fmt.Errorf("load %s and %s: %w", f.Certificate, f.Key, err)
		}
	}
	if f.TrustedCA != "" {
		if parsed.authorities, err = parseCertificates(contents[2]); err != nil {
			return parsed, fmt.Errorf("load %s: %w", f.TrustedCA, err)
		}
		parsed.trustedCAs = x509.NewCertPool()
		for _, authority := range parsed.authorities {
			parsed.trustedCAs.AddCert(authority)
		}
	}
	return parsed, nil
}

// normalizePEM puts each boundary on a line of its own. Package pem silently skips a block that
// follows a byte order mark, indentation or a missing newline, which concatenated files often have.
func normalizePEM(content []byte) []byte {
	return boundaryPattern.ReplaceAll(bytes.ReplaceAll(content, []byte("\uFEFF"), nil), []byte("\n$1\n"))
}

// parseCertificates returns every certificate of a PEM file, or an error if there is none or one is damaged.
func parseCertificates(content []byte) (certificates []*x509.Certificate, err error) {
	for block, remaining := pem.Decode(normalizePEM(content)); block != nil; block, remaining = pem.Decode(remaining) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("certificate %d: %w", len(certificates)+1, err)
		}
		certificates = append(certificates, certificate)
	}
	switch expectedCount := len(certificateStartPattern.FindAllIndex(content, -1)); {
	case expectedCount == 0:
		return nil, errors.New("the file holds no PEM certificate")
	case len(certificates) < expectedCount:
		return nil, fmt.Errorf("only %d of the %d certificates are valid PEM blocks of the type CERTIFICATE", len(certificates), expectedCount)
	}
	return certificates, nil
}
