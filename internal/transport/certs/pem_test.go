package certs

import (
	"os"
	"strings"
	"testing"
	"time"

	"quorate/internal/testutil"
)

func TestBundleLosesNoCertificateSilently(t *testing.T) {
	generator := Generator{Directory: t.TempDir(), Now: time.Now(), Validity: time.Hour}
	block := string(testutil.RequireResult(os.ReadFile(testutil.RequireResult(generator.IssueClient("user"))(t).TrustedCA))(t))
	for name, bundle := range map[string]string{
		"byte order marks": "\uFEFF" + block + "\uFEFF" + block,
		"no newline":       strings.TrimSpace(block) + strings.TrimSpace(block),
		"CRLF":             strings.ReplaceAll(block+block, "\n", "\r\n"),
		"indentation":      strings.ReplaceAll(block+block, "\n", "\n    "),
		"comments":         "# first\n" + block + "subject=second\n" + block,
	} {
		if certificates, err := parseCertificates([]byte(bundle)); len(certificates) != 2 {
			t.Errorf("bundle with %s has %d certificates and error %v, expected 2", name, len(certificates), err)
		}
	}
	for name, bundle := range map[string]string{
		"no block":        "text",
		"truncated block": block + block[:len(block)/2],
		"invalid base64":  strings.Replace(block, "MII", "M?I", 1) + block,
		"invalid DER":     block + strings.Replace(block, "MII", "AAA", 1),
		"short boundary":  block + block[1:],
	} {
		if _, err := parseCertificates([]byte(bundle)); err == nil {
			t.Errorf("bundle with %s was accepted", name)
		}
	}
}
