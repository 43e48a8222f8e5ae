package e2e

import (
	"os"
	"testing"
	"time"

	"quorate/internal/service/health"
	"quorate/internal/testutil"
	"quorate/internal/transport/certs"
	"quorate/test/cluster"
)

func TestStatusDescribesCertificateInUse(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{UseTLS: true})
	generator, hosts := c.Certificates, []string{c.Replicas[1].Host}
	generator.Now = time.Now().Add(time.Hour - generator.Validity)
	files := testutil.RequireResult(generator.IssueServer("n2", hosts))(t)
	waitForVerdict(t, c, health.Degraded, 1, "n2: --cert-file expires at")

	// Only the certificate is renewed. Its key is in another directory.
	generator.Directory, generator.Now = t.TempDir(), time.Now()
	renewed := testutil.RequireResult(generator.IssueServer("n2", hosts))(t)
	testutil.RequireNoError(t, os.Rename(renewed.Certificate, files.Certificate))
	waitForVerdict(t, c, health.Degraded, 1, "private key does not match")
	requireFailure(t, "n2: --cert-file expires at", c.RunQuorate, "status")
}

func TestStatusDescribesCAThatSignedCertificate(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{UseTLS: true, ReplicaCount: 1})
	issuePeer := func(directory string, now time.Time) certs.Files {
		generator := certs.Generator{Directory: directory, Now: now, Validity: c.Certificates.Validity}
		return testutil.RequireResult(generator.IssuePeer("n1", []string{c.Replicas[0].Host}))(t)
	}
	// The first certificate of a directory creates its CA, which is valid for 20 years.
	directory := t.TempDir()
	issuePeer(directory, time.Now().Add(time.Hour-20*365*24*time.Hour))
	files, successor := issuePeer(directory, time.Now()), issuePeer(t.TempDir(), time.Now())
	bundle := append(testutil.RequireResult(os.ReadFile(files.TrustedCA))(t), testutil.RequireResult(os.ReadFile(successor.TrustedCA))(t)...)
	testutil.RequireNoError(t, os.WriteFile(successor.TrustedCA, bundle, 0o600))
	c.Replicas[0].Arguments = append(c.Replicas[0].Arguments,
		"--peer-cert-file", files.Certificate, "--peer-key-file", files.Key, "--peer-trusted-ca-file", successor.TrustedCA)
	c.StartAll()
	requireFailure(t, "--peer-trusted-ca-file expires at", c.RunQuorate, "status")

	testutil.RequireNoError(t, os.Rename(successor.Certificate, files.Certificate))
	testutil.RequireNoError(t, os.Rename(successor.Key, files.Key))
	waitForVerdict(t, c, health.Healthy, 0, "")
}
