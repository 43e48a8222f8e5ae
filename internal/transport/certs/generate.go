package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	clientCAName = "ca"
	peerCAName   = "peer-ca"
	caValidity   = 20 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates.
	clockSkewAllowance = 24 * time.Hour
)

var (
	validName    = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]*$`)
	validDNSName = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_][A-Za-z0-9._-]*$`)
)

// Generator issues certificates into Directory. It has one CA for the client port and another for
// the peer port, so that no client or proxy can pose as a replica. It creates a CA only if it is absent.
type Generator struct {
	Directory string
	// Certificates are valid from Now for Validity.
	Now      time.Time
	Validity time.Duration
}

// GetServerFiles returns the files of the client port of the replica or proxy called name.
func GetServerFiles(directory, name string) Files {
	return getFiles(directory, name+"-server", clientCAName)
}

// GetPeerFiles returns the files of the peer port of the replica called name.
func GetPeerFiles(directory, name string) Files { return getFiles(directory, name+"-peer", peerCAName) }

// GetClientFiles returns the files of the user called name.
func GetClientFiles(directory, name string) Files {
	return getFiles(directory, name+"-client", clientCAName)
}

func getFiles(directory, baseName, caName string) Files {
	return Files{
		Certificate: filepath.Join(directory, baseName+".crt"),
		Key:         filepath.Join(directory, baseName+".key"),
		TrustedCA:   filepath.Join(directory, caName+".crt"),
	}
}

// IssueServer writes the certificate of a client port that is reached at hosts or on loopback.
func (g Generator) IssueServer(name string, hosts []string) (Files, error) {
	hosts = append(slices.Clone(hosts), "localhost", "127.0.0.1", "::1")
	files := GetServerFiles(g.Directory, name)
	return files, g.issueCertificate(files, clientCAName, name, hosts, x509.ExtKeyUsageServerAuth)
}

// IssuePeer writes the certificate of a peer port that is reached at hosts.
func (g Generator) IssuePeer(name string, hosts []string) (Files, error) {
	files := GetPeerFiles(g.Directory, name)
	return files, g.issueCertificate(files, peerCAName, name, hosts, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
}

// IssueClient writes a client certificate whose common name is the user's name.
func (g Generator) IssueClient(name string) (Files, error) {
	files := GetClientFiles(g.Directory, name)
	return files, g.issueCertificate(files, clientCAName, name, nil, x509.ExtKeyUsageClientAuth)
}

func (g Generator) issueCertificate(files Files, caName, name string, hosts []string, usages ...x509.ExtKeyUsage) error {
	if !validName.MatchString(name) {
		return fmt.Errorf("certificate name is %q, expected a match of %s", name, validName)
	}
	if g.Validity <= 0 {
		return fmt.Errorf("validity is %v, expected a positive duration", g.Validity)
	}
	template := g.buildTemplate(name, g.Validity)
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, usages
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if validDNSName.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return fmt.Errorf("host of %s is %q, expected an IP address or a DNS name, without a scheme or a port", name, host)
		}
	}
	ca, err := g.ensureCA(caName)
	if err != nil {
		return err
	}
	if err := g.archiveCertificate(files.Certificate); err != nil {
		return err
	}
	return writeCertificate(files, template, &ca)
}

// archiveCertificate keeps a copy of a client certificate that is about to be replaced, so that it can still be revoked.
func (g Generator) archiveCertificate(path string) error {
	name, isClient := strings.CutSuffix(filepath.Base(path), "-client.crt")
	chain := readCertificatesByExpiry(path)
	if !isClient || len(chain) == 0 {
		return nil
	}
	directory := filepath.Join(g.Directory, "replaced")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	fileName := fmt.Sprintf("%s-%s-%.4x.crt", name, g.Now.UTC().Format("20060102T150405Z"), chain[0].SerialNumber.Bytes())
	return os.WriteFile(filepath.Join(directory, fileName), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: chain[0].Raw}), 0o644)
}

func (g Generator) ensureCA(name string) (tls.Certificate, error) {
	files := getFiles(g.Directory, name, name)
	if _, err := os.Stat(files.Certificate); errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(files.Key); err == nil {
			return tls.Certificate{}, fmt.Errorf("%s exists without %s: restore the certificate, or delete the key to create a new CA", files.Key, files.Certificate)
		}
		if err := os.MkdirAll(g.Directory, 0o700); err != nil {
			return tls.Certificate{}, err
		}
		template := g.buildTemplate("Quorate "+name, caValidity)
		template.KeyUsage = x509.KeyUsageCertSign
		template.IsCA, template.BasicConstraintsValid, template.MaxPathLenZero = true, true, true
		if err := writeCertificate(files, template, nil); err != nil {
			return tls.Certificate{}, err
		}
	}
	return tls.LoadX509KeyPair(files.Certificate, files.Key)
}

func (g Generator) buildTemplate(commonName string, validity time.Duration) *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: commonName},
		NotBefore: g.Now.Add(-clockSkewAllowance),
		NotAfter:  g.Now.Add(validity),
	}
}

// writeCertificate signs template for a new key. Without an issuer, it is self-signed.
func writeCertificate(files Files, template *x509.Certificate, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, &key.PublicKey, issuer.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.WriteFile(files.Key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600); err != nil {
		return err
	}
	return os.WriteFile(files.Certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}), 0o644)
}
