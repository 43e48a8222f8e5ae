package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/transport/certs"
	"quorate/internal/transport/netaddr"
)

func newTLSCommand() *cobra.Command {
	var generator certs.Generator
	var replicas, proxies, users []string
	command := &cobra.Command{
		Use:   "tls",
		Short: "Generate CAs and certificates for replicas, proxies and users",
		Long: "Generate CAs and certificates for replicas, proxies and users.\n\n" +
			"CAs that exist in the directory are reused, so a second run adds or renews certificates.",
		Example: "  quorate tls --output-dir certs --replica n1=10.0.0.1 --replica n2=10.0.0.2,n2.example.com --client root",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			generator.Now = time.Now()
			issued, err := issueCertificates(generator, replicas, proxies, users)
			for _, files := range issued {
				fmt.Fprintf(command.OutOrStdout(), "%s  key %s  CA %s\n", files.Certificate, files.Key, files.TrustedCA)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&generator.Directory, "output-dir", "certs", "directory of the CAs and certificates")
	flags.DurationVar(&generator.Validity, "validity", 2*365*24*time.Hour, "validity of the certificates")
	flags.StringArrayVar(&replicas, "replica", nil, "`NAME=HOST,...` gets a server and a peer certificate (repeatable)")
	flags.StringArrayVar(&proxies, "proxy", nil, "`NAME=HOST,...` gets a server certificate (repeatable)")
	flags.StringArrayVar(&users, "client", nil, "`USER` gets a client certificate (repeatable)")
	return command
}

// issueCertificates also returns the files that it wrote before an error.
func issueCertificates(generator certs.Generator, replicas, proxies, users []string) (issued []certs.Files, err error) {
	if len(replicas)+len(proxies)+len(users) == 0 {
		return nil, errors.New("nothing to generate: give --replica, --proxy or --client")
	}
	record := func(files certs.Files, issueErr error) {
		if err = cmp.Or(err, issueErr); issueErr == nil {
			issued = append(issued, files)
		}
	}
	for index, entry := range append(replicas, proxies...) {
		name, hostList, _ := strings.Cut(entry, "=")
		hosts := netaddr.SplitList(hostList)
		if len(hosts) == 0 {
			return issued, fmt.Errorf("server entry is %q, expected NAME=HOST[,HOST...]", entry)
		}
		record(generator.IssueServer(name, hosts))
		if index < len(replicas) {
			record(generator.IssuePeer(name, hosts))
		}
	}
	for _, user := range users {
		record(generator.IssueClient(user))
	}
	return issued, err
}
