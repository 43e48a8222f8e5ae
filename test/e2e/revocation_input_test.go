package e2e

import (
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/state/auth"
	"quorate/internal/testutil"
	"quorate/internal/transport/certs"
	"quorate/test/cluster"
)

func TestRevocationIsReportedOnlyIfItBarsTheCertificate(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	var hosts []certs.Files
	for _, name := range []string{"host1", "host2", "host3"} {
		hosts = append(hosts, testutil.RequireResult(c.Certificates.IssueClient(name))(t))
	}
	third := testutil.RequireResult(certs.ReadClientCertificates(hosts[2].Certificate))(t)[0]
	certificateHash := sha256.Sum256(third.Raw)
	requireFailure(t, "does not identify its key", c.RunQuorate, "revoke", "certificate", hex.EncodeToString(certificateHash[:]))
	peer := testutil.RequireResult(c.Certificates.IssuePeer("n9", []string{"127.0.0.1"}))(t)
	requireFailure(t, "change the peer CA", c.RunQuorate, "revoke", "certificate", peer.Certificate)
	if output := testutil.RequireResult(c.RunQuorate("revoke", "list"))(t); output != "" {
		t.Fatalf("the list is %q, expected no revocation", output)
	}

	var bundle []byte
	for _, path := range []string{hosts[0].Certificate, hosts[0].TrustedCA, hosts[1].Certificate} {
		bundle = append(bundle, testutil.RequireResult(os.ReadFile(path))(t)...)
	}
	bundlePath := filepath.Join(t.TempDir(), "bundle.crt")
	testutil.RequireNoError(t, os.WriteFile(bundlePath, bundle, 0o600))
	requireOutput(t, "host2", c.RunQuorate, "revoke", "certificate", bundlePath)
	keyFingerprint := strings.ToUpper(auth.ComputeFingerprint(third.RawSubjectPublicKeyInfo)) + "  -"
	requireOutput(t, "revoked", c.RunQuorate, "revoke", "certificate", "--key-fingerprint", keyFingerprint)
	for _, host := range hosts {
		if _, err := cluster.RunQuorate("put", "key", "value", "--timeout", "500ms", "--endpoints", c.GetEndpoints()[0],
			"--cacert", host.TrustedCA, "--cert", host.Certificate, "--key", host.Key); err == nil {
			t.Errorf("%s has written after its revocation", host.Certificate)
		}
	}

	backupPath, snapshotPath := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "etcd.db")
	requireOutput(t, "saved", c.RunQuorate, "snapshot", "save", backupPath)
	requireFailure(t, "has 3 revoked certificates", cluster.RunQuorate, "snapshot", "export", backupPath, snapshotPath)
	requireOutput(t, "wrote 0 keys", cluster.RunQuorate, "snapshot", "export", backupPath, snapshotPath, "--drop-revocations")
}
