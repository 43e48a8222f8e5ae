package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	authservice "quorate/internal/service/auth"
	"quorate/internal/state/auth"
	"quorate/internal/transport/certs"
)

func newRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke", Short: "Revoke a client certificate, or all tokens"}
	command.AddCommand(newRevokeCertificateCommand(), newRevokeListCommand(), newRevokeTokensCommand())
	return command
}

func newRevokeCertificateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "certificate FILE | --key-fingerprint FINGERPRINT",
		Short: "Bar a client certificate's key from all replicas and proxies, permanently",
		Long: "Bar the key of each client certificate in FILE from all replicas and proxies, permanently.\n\n" +
			"Its connections and tokens end within seconds. Certificates with the same name and another key keep working.",
		Args: requireArguments(0, 1),
	}
	options := addConnectionFlags(command)
	fingerprint := command.Flags().String("key-fingerprint", "",
		"instead of FILE, the SHA-256 of the public key, which is not the fingerprint of the certificate")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		revocations, err := listRequestedRevocations(arguments, *fingerprint)
		if err != nil {
			return err
		}
		for index, revocation := range revocations {
			if _, err := callMethod(command, options, authservice.RevokeCertificateMethod, revocation); err != nil {
				if index > 0 {
					err = fmt.Errorf("revoke the certificate of %q and any later ones: %w", revocation.Name, err)
					return errors.Join(err, printRevocations(command, options, revocations[:index]))
				}
				return err
			}
		}
		return printRevocations(command, options, revocations)
	}
	return command
}

// keyFingerprintCommand prints what auth.ComputeFingerprint returns for the key in KEY_FILE.
const keyFingerprintCommand = "openssl pkey -in KEY_FILE -pubout -outform der | sha256sum"

func parseFingerprint(text string) (fingerprint string, isValid bool) {
	// sha256sum prints a hyphen after the hash of its standard input.
	fingerprint = strings.ToLower(strings.ReplaceAll(strings.Trim(text, " \t\r\n-"), ":", ""))
	return fingerprint, authservice.FingerprintPattern.MatchString(fingerprint)
}

// listRequestedRevocations refuses what would be recorded as revoked and keep working: no server can tell the hash of
// a certificate from that of an unknown key, and no peer port checks revocations.
func listRequestedRevocations(paths []string, fingerprintText string) (revocations []auth.Revocation, err error) {
	if (len(paths) == 0) == (fingerprintText == "") {
		return nil, errors.New("expected either FILE or --key-fingerprint")
	}
	if fingerprint, isValid := parseFingerprint(fingerprintText); fingerprint == auth.ComputeFingerprint(nil) {
		return nil, errors.New("--key-fingerprint is the hash of an empty input, as after a failure of openssl")
	} else if isValid {
		return []auth.Revocation{{Fingerprint: fingerprint}}, nil
	} else if fingerprintText != "" {
		return nil, fmt.Errorf("--key-fingerprint is %q, expected 64 hexadecimal digits", fingerprintText)
	}
	certificates, err := certs.ReadClientCertificates(paths[0])
	if _, isFingerprint := parseFingerprint(paths[0]); isFingerprint && err != nil {
		return nil, fmt.Errorf("nothing was revoked: the fingerprint of a certificate does not identify its key. "+
			"Give the certificate's file, or --key-fingerprint with the output of `%s`. "+
			"Without either, delete its user and give the host another", keyFingerprintCommand)
	} else if err != nil {
		return nil, fmt.Errorf("%q is not a file of client certificates: %w", paths[0], err)
	}
	for _, certificate := range certificates {
		fingerprint := auth.ComputeFingerprint(certificate.RawSubjectPublicKeyInfo)
		if certs.CanServePeerPort(certificate) {
			return nil, fmt.Errorf("nothing was revoked: the certificate of %q can be a peer's, and peer ports "+
				"check no revocation. To exclude a peer, change the peer CA and restart each replica. "+
				"To bar this key from the client ports only, pass --key-fingerprint %s instead of the file",
				certificate.Subject.CommonName, fingerprint)
		}
		revocations = append(revocations, auth.Revocation{Fingerprint: fingerprint, Name: certificate.Subject.CommonName})
	}
	return revocations, nil
}

func printRevocations(command *cobra.Command, options *connectionOptions, revocations []auth.Revocation) error {
	if options.isJSON {
		return printJSON(command.OutOrStdout(), revocations)
	}
	for _, revocation := range revocations {
		fmt.Fprintln(command.OutOrStdout(), "revoked", revocation.Fingerprint, cmp.Or(quoteUnprintable([]byte(revocation.Name)), "(no name)"))
	}
	return nil
}

func newRevokeListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the revoked certificates", Args: cobra.NoArgs}
	options := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		revocations, err := callMethod(command, options, authservice.ListRevocationsMethod, struct{}{})
		if err != nil {
			return err
		}
		return printRevocations(command, options, revocations)
	}
	return command
}

func newRevokeTokensCommand() *cobra.Command {
	command := &cobra.Command{Use: "tokens", Short: "Replace the key that signs tokens, so that every client must log in again", Args: cobra.NoArgs}
	options := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		_, err := callMethod(command, options, authservice.RotateSigningKeyMethod, struct{}{})
		return err
	}
	return command
}
