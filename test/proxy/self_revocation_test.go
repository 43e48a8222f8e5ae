package proxy

import (
	"strings"
	"testing"

	"quorate/internal/testutil"
	"quorate/internal/transport/certs"
	"quorate/test/cluster"
)

func TestCertificateCannotRevokeItselfThroughProxy(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	rackFiles := testutil.RequireResult(c.Certificates.IssueClient("rack"))(t)
	proxy := c.StartProxy("--cert", rackFiles.Certificate, "--key", rackFiles.Key)
	rootFiles := certs.GetClientFiles(c.Certificates.Directory, "root")
	output, err := cluster.RunQuorate(append([]string{"revoke", "certificate", rootFiles.Certificate}, c.BuildClientFlags(proxy.ClientAddress)...)...)
	if err == nil || !strings.Contains(output+err.Error(), "cannot revoke itself") {
		t.Errorf("the revocation printed %q with error %v, expected a refusal", output, err)
	}
}
