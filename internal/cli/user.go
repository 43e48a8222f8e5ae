package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const passwordSourceHelp = "On a terminal, the command prompts for the password. Otherwise it reads one line from the standard input."

func newUserCommand() *cobra.Command {
	group := newAuthCommandGroup("user", "List and change the users")
	addUserAddCommand(group)
	addUserPasswordCommand(group)
	group.addSubcommand("delete USER", "Delete a user, and end its tokens", deleteUser)
	group.addSubcommand("grant-role USER ROLE", "Give a user the permissions of a role", grantRole)
	group.addSubcommand("revoke-role USER ROLE", "Take a role from a user", revokeRole)
	group.addSubcommand("get USER", "List the roles of a user", listUserRoles)
	group.addSubcommand("list", "List the users", listUsers)
	return group.command
}

func addUserAddCommand(group authCommandGroup) {
	var password string
	var options clientv3.UserAddOptions
	command := group.addSubcommand("add USER", "Add a user",
		func(ctx context.Context, client clientv3.Auth, arguments []string) (authOutput, error) {
			_, err := client.UserAddWithOptions(ctx, arguments[0], password, &options)
			return authChange{Change: "added", User: arguments[0]}, err
		})
	command.Long = "Add a user.\n\n" + passwordSourceHelp
	command.Example = "  quorate user add alice < password-file\n  quorate user add host17 --no-password"
	command.Flags().BoolVar(&options.NoPassword, "no-password", false, "the user has only a client certificate, whose common name is USER")
	command.PreRunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.NoPassword {
			return nil
		}
		// etcdctl takes NAME:PASSWORD here, which would put the password in the user's name.
		if strings.Contains(arguments[0], ":") {
			return errors.New("USER has a colon, which needs --no-password: give a password at the prompt or on the standard input")
		}
		password, err = readNewPassword(command.Context(), arguments[0])
		return err
	}
}

func addUserPasswordCommand(group authCommandGroup) {
	var password string
	command := group.addSubcommand("passwd USER", "Change the password of a user, and end its tokens",
		func(ctx context.Context, client clientv3.Auth, arguments []string) (authOutput, error) {
			_, err := client.UserChangePassword(ctx, arguments[0], password)
			return authChange{Change: "password changed", User: arguments[0]}, err
		})
	command.Long = command.Short + ".\n\n" + passwordSourceHelp
	command.PreRunE = func(command *cobra.Command, arguments []string) (err error) {
		password, err = readNewPassword(command.Context(), arguments[0])
		return err
	}
}

func deleteUser(ctx context.Context, client clientv3.Auth, arguments []string) (authOutput, error) {
	_, err := client.UserDelete(ctx, arguments[0])
	return authChange{Change: "deleted", User: arguments[0]}, err
}

func grantRole(ctx context.Context, client clientv3.Auth, arguments []string) (authOutput, error) {
	_, err := client.UserGrantRole(ctx, arguments[0], arguments[1])
	return authChange{Change: "granted", User: arguments[0], Role: arguments[1]}, err
}

func revokeRole(ctx context.Context, client clientv3.Auth, arguments []string) (authOutput, error) {
	_, err := client.UserRevokeRole(ctx, arguments[0], arguments[1])
	return authChange{Change: "revoked", User: arguments[0], Role: arguments[1]}, err
}

func listUserRoles(ctx context.Context, client clientv3.Auth, arguments []string) (authOutput, error) {
	response, err := client.UserGet(ctx, arguments[0])
	if err != nil {
		return nil, err
	}
	return newNameList(response.Roles), nil
}

func listUsers(ctx context.Context, client clientv3.Auth, _ []string) (authOutput, error) {
	response, err := client.UserList(ctx)
	if err != nil {
		return nil, err
	}
	return newNameList(response.Users), nil
}
