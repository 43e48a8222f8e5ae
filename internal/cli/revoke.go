package cli

import (
	"cmp"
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
		Use:   "certificate FILE|FINGERPRINT",
		Short: "Bar a client certificate's key from all replicas and proxies, permanently",
		Long: "Bar a client certificate's key from all replicas and proxies, permanently.\n\n" +
			"Its connections and tokens end within seconds. Certificates with the same name and another key keep working.",
		Args: requireArguments(1, 1),
	}
	options := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		revocation, err := parseRevocation(arguments[0])
		if err == nil {
			_, err = callMethod(command, options, authservice.RevokeCertificateMethod, revocation)
		}
		if err != nil {
			return err
		}
		return printRevocations(command, options, []auth.Revocation{revocation})
	}
	return command
}

func parseRevocation(argument string) (auth.Revocation, error) {
	if fingerprint := strings.ToLower(strings.ReplaceAll(strings.TrimSpace(argument), ":", "")); authservice.FingerprintPattern.MatchString(fingerprint) {
		return auth.Revocation{Fingerprint: fingerprint}, nil
	}
	certificate, err := certs.ReadClientCertificate(argument)
	if err != nil {
		return auth.Revocation{}, fmt.Errorf("%q is neither a client certificate nor a key's fingerprint of 64 hexadecimal digits: %w", argument, err)
	}
	return auth.Revocation{Fingerprint: auth.ComputeFingerprint(certificate.RawSubjectPublicKeyInfo), Name: certificate.Subject.CommonName}, nil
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
