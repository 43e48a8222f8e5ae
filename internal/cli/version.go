package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"quorate/internal/platform/version"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), describeVersion())
		},
	}
}

func describeVersion() string {
	return fmt.Sprintf("quorate %s (etcd API %s, %s, %s/%s)", version.GetRelease(), version.EtcdAPI, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
