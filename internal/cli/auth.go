package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// authOutput is the result of a subcommand of auth, user or role. Its JSON form is the value itself.
type authOutput interface {
	printText(output io.Writer) error
}

// authAction makes the requests of one subcommand, which together have the time of --timeout.
type authAction func(ctx context.Context, client clientv3.Auth, arguments []string) (authOutput, error)

// authCommandGroup is one of the commands auth, user and role.
type authCommandGroup struct {
	command *cobra.Command
	options *connectionOptions
}

func newAuthCommandGroup(use, short string) authCommandGroup {
	command := &cobra.Command{Use: use, Short: short}
	return authCommandGroup{command: command, options: addConnectionFlags(command)}
}

// addSubcommand takes the argument counts from use, in which optional arguments have brackets.
func (g authCommandGroup) addSubcommand(use, short string, action authAction) *cobra.Command {
	maxArgumentCount := strings.Count(use, " ")
	subcommand := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  requireArguments(maxArgumentCount-strings.Count(use, "["), maxArgumentCount),
	}
	subcommand.RunE = func(command *cobra.Command, arguments []string) error {
		return g.options.runWithClient(command.Context(), func(client *clientv3.Client) error {
			ctx, cancel := g.options.newRequestContext(command.Context())
			defer cancel()
			result, err := action(ctx, client, arguments)
			if err != nil {
				return err
			}
			if g.options.isJSON {
				return printJSON(command.OutOrStdout(), result)
			}
			return result.printText(command.OutOrStdout())
		})
	}
	g.command.AddCommand(subcommand)
	return subcommand
}

// authChange confirms a change to a user, a role or both.
type authChange struct {
	Change string `json:"change"`
	User   string `json:"user,omitempty"`
	Role   string `json:"role,omitempty"`
	// ReplacedType is that of the permission for the same keys, which a grant has removed.
	ReplacedType string `json:"replaced_type,omitempty"`
}

func (c authChange) printText(output io.Writer) error {
	var subjects []string
	if c.User != "" {
		subjects = append(subjects, "user "+quoteUnprintable([]byte(c.User)))
	}
	if c.Role != "" {
		subjects = append(subjects, "role "+quoteUnprintable([]byte(c.Role)))
	}
	if c.ReplacedType != "" {
		c.Change += ", in place of " + c.ReplacedType
	}
	_, err := fmt.Fprintf(output, "%s: %s\n", strings.Join(subjects, ", "), c.Change)
	return err
}

// nameList holds the names of users or roles.
type nameList []string

// newNameList never returns nil, which JSON would print as null.
func newNameList(names []string) nameList { return append(nameList{}, names...) }

func (l nameList) printText(output io.Writer) error {
	for _, name := range l {
		if _, err := fmt.Fprintln(output, quoteUnprintable([]byte(name))); err != nil {
			return err
		}
	}
	return nil
}

type authStatus struct {
	IsEnabled bool `json:"enabled"`
}

func (s authStatus) printText(output io.Writer) error {
	state := "disabled"
	if s.IsEnabled {
		state = "enabled"
	}
	_, err := fmt.Fprintln(output, "auth is", state)
	return err
}

func newAuthCommand() *cobra.Command {
	group := newAuthCommandGroup("auth", "Enable or disable authentication")
	group.addSubcommand("enable", "Require credentials for every request; needs the user root with the role root", enableAuth)
	group.addSubcommand("disable", "Accept requests without credentials, and end all tokens", disableAuth)
	group.addSubcommand("status", "Show whether authentication is enabled", getAuthStatus)
	return group.command
}

func enableAuth(ctx context.Context, client clientv3.Auth, _ []string) (authOutput, error) {
	_, err := client.AuthEnable(ctx)
	if errors.Is(err, rpctypes.ErrRootUserNotExist) || errors.Is(err, rpctypes.ErrRootRoleNotExist) {
		err = fmt.Errorf("%w\n  first run `quorate user add root` and `quorate user grant-role root root`", err)
	}
	return authStatus{IsEnabled: true}, err
}

func disableAuth(ctx context.Context, client clientv3.Auth, _ []string) (authOutput, error) {
	_, err := client.AuthDisable(ctx)
	return authStatus{IsEnabled: false}, err
}

func getAuthStatus(ctx context.Context, client clientv3.Auth, _ []string) (authOutput, error) {
	response, err := client.AuthStatus(ctx)
	if err != nil {
		return nil, err
	}
	return authStatus{IsEnabled: response.Enabled}, nil
}
