package cli

import (
	"slices"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
)

func TestListFlagsKeepEveryElement(t *testing.T) {
	expected := []string{"n1=a:1", "n2=b:2", "n3=c:3"}
	for _, text := range []string{
		"n1=a:1,n2=b:2,n3=c:3", "n1=a:1\nn2=b:2\nn3=c:3\n", "n1=a:1,\r\n  n2=b:2,\r\n  n3=c:3\r\n",
		"\n\tn1=a:1\n\n\tn2=b:2 n3=c:3,", `"n1=a:1,n2=b:2,n3=c:3"`, `"n1=a:1", "n2=b:2", "n3=c:3"`,
	} {
		var cluster, allowedHosts []string
		command := &cobra.Command{}
		addMemberFlags(command.Flags(), new(string), new(string), &cluster)
		addListenerFlags(command.Flags(), &listener.Security{}, &allowedHosts, new(string))
		t.Setenv("QUORATE_CLUSTER", text)
		testutil.RequireNoError(t, command.Flags().Parse([]string{"--allowed-hosts", text, "--allowed-hosts", text}))
		testutil.RequireNoError(t, applyEnvironment(command))
		if !slices.Equal(cluster, expected) || !slices.Equal(allowedHosts, slices.Repeat(expected, 2)) {
			t.Errorf("%q gave QUORATE_CLUSTER %q and, given twice, --allowed-hosts %q", text, cluster, allowedHosts)
		}
	}
}

func TestClusterFlagRefusesOnlySeparators(t *testing.T) {
	for _, text := range []string{",", " ", "\n"} {
		if err := newServeCommand().Flags().Set("cluster", text); err == nil {
			t.Errorf("--cluster %q was accepted, and would start a cluster of one", text)
		}
	}
}

// pflag's stringSlice reads only the first line of its value.
func TestNoFlagIsStringSlice(t *testing.T) {
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Type() == "stringSlice" {
				t.Errorf("`%s --%s` is a stringSlice, expected a netaddr.ListFlag", commands[0].CommandPath(), flag.Name)
			}
		})
	}
}

// Docker's environment files keep the quotes of NAME="".
func TestQuotedEmptyListIsAccepted(t *testing.T) {
	t.Setenv("QUORATE_ALLOWED_HOSTS", `""`)
	testutil.RequireNoError(t, applyEnvironment(newServeCommand()))
}
