package topology

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/local"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/certs"
)

const (
	rootName     = "root"
	hostRoleName = "bench"
	caKeyName    = "ca.key"
	// userConcurrency is the number of users that all processes together create at once.
	userConcurrency = 64
)

func (d *Deployment) formatUserName(hostOffset int) string {
	if d.usesPasswords() {
		return fmt.Sprint("bench-password-host-", d.options.FirstHost+hostOffset)
	}
	return fmt.Sprint("bench-host-", d.options.FirstHost+hostOffset)
}

// usesPasswords is false without a proxy, because every system accepts the certificate of a direct connection.
func (d *Deployment) usesPasswords() bool {
	return d.config.Login == PasswordLogin && d.config.Kind != Direct
}

func (d *Deployment) issueHostCertificates() (err error) {
	if d.certificates, err = d.CopyAuthorities(d.config.CADirectory); err != nil {
		return err
	}
	d.options.TLSConfig, err = local.IssueClientConfig(d.certificates, rootName)
	for offset := 0; offset < len(d.options.Hosts) && err == nil; offset++ {
		d.options.Hosts[offset].TLSConfig, err = local.IssueClientConfig(d.certificates, d.formatUserName(offset))
	}
	return err
}

// issueAnonymousCertificate issues a client certificate without a common name, as etcd's grpc-proxy requires.
func (d *Deployment) issueAnonymousCertificate(name string) (certs.Files, error) {
	files, issueErr := d.certificates.IssueClient(name)
	client, clientErr := tls.LoadX509KeyPair(files.Certificate, files.Key)
	ca, caErr := tls.LoadX509KeyPair(files.TrustedCA, filepath.Join(d.certificates.Directory, caKeyName))
	if err := errors.Join(issueErr, clientErr, caErr); err != nil {
		return files, err
	}
	client.Leaf.RawSubject, client.Leaf.Subject = nil, pkix.Name{Organization: []string{name}}
	encoded, err := x509.CreateCertificate(rand.Reader, client.Leaf, ca.Leaf, client.Leaf.PublicKey, ca.PrivateKey)
	if err != nil {
		return files, err
	}
	return files, os.WriteFile(files.Certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600)
}

// callWithRetries sends request until it has no transient error. An error among ignoredErrors counts as success.
func callWithRetries[Request, Response any](ctx context.Context, method func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request, ignoredErrors ...error) (response Response, err error) {
	err = driver.RetryTransientErrors(ctx, func(ctx context.Context) error {
		response, err = method(ctx, request)
		return err
	})
	if slices.ContainsFunc(ignoredErrors, func(ignored error) bool { return errors.Is(err, ignored) }) {
		err = nil
	}
	return response, err
}

// createHostUsers enables auth, and gives each host a user that may read and write driver.KeyPrefix. It is idempotent.
func (d *Deployment) createHostUsers(ctx context.Context) error {
	client, err := driver.NewStockClient(d.options.ControlEndpoints, d.options.TLSConfig)
	if err != nil {
		return err
	}
	defer client.Close()
	auth := pb.NewAuthClient(client.ActiveConnection())
	// A call that starts while auth is disabled has no user, and fails if another process enables auth before it applies.
	if err = enableAuth(ctx, auth); errors.Is(err, rpctypes.ErrGRPCUserEmpty) {
		err = enableAuth(ctx, auth)
	}
	if err != nil {
		return err
	}
	// All processes and runs derive one password, which is as secret as the CA's key. Its entropy makes a slow hash unnecessary.
	caKey, readErr := os.ReadFile(filepath.Join(d.certificates.Directory, caKeyName))
	password := fmt.Sprintf("%x", sha256.Sum256(caKey))
	passwordHash, hashErr := bcrypt.GenerateFromPassword([]byte(password), bcrypt.MinCost)
	if err := errors.Join(readErr, hashErr); err != nil {
		return err
	}
	if !d.usesPasswords() {
		password = ""
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(userConcurrency/d.options.ProcessCount, 8))
	for offset := range d.options.Hosts {
		group.Go(func() error {
			name := d.formatUserName(offset)
			err := createUser(ctx, auth, name, password, passwordHash)
			if err == nil {
				err = d.fetchToken(ctx, auth, offset, password)
			}
			if err != nil {
				return fmt.Errorf("%s with --login %s: %w", name, d.config.Login, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func enableAuth(ctx context.Context, auth pb.AuthClient) error {
	keys := codec.NewPrefixRange(driver.KeyPrefix)
	permission := &authpb.Permission{PermType: authpb.Permission_READWRITE, Key: keys.Key, RangeEnd: keys.End}
	if _, err := callWithRetries(ctx, auth.RoleAdd, &pb.AuthRoleAddRequest{Name: hostRoleName}, rpctypes.ErrGRPCRoleAlreadyExist); err != nil {
		return err
	}
	_, permissionErr := callWithRetries(ctx, auth.RoleGrantPermission, &pb.AuthRoleGrantPermissionRequest{Name: hostRoleName, Perm: permission})
	_, userErr := callWithRetries(ctx, auth.UserAdd, &pb.AuthUserAddRequest{Name: rootName, Options: &authpb.UserAddOptions{NoPassword: true}}, rpctypes.ErrGRPCUserAlreadyExist)
	_, roleErr := callWithRetries(ctx, auth.UserGrantRole, &pb.AuthUserGrantRoleRequest{User: rootName, Role: rootName})
	_, enableErr := callWithRetries(ctx, auth.AuthEnable, &pb.AuthEnableRequest{})
	return errors.Join(permissionErr, userErr, roleErr, enableErr)
}

// createUser does nothing if the user has its role, which the last step grants. An empty password means none.
func createUser(ctx context.Context, auth pb.AuthClient, name, password string, passwordHash []byte) error {
	user, err := callWithRetries(ctx, auth.UserGet, &pb.AuthUserGetRequest{Name: name}, rpctypes.ErrGRPCUserNotFound)
	if err != nil || len(user.GetRoles()) > 0 {
		return err
	}
	request := &pb.AuthUserAddRequest{Name: name, Password: password, Options: &authpb.UserAddOptions{NoPassword: password == ""}}
	if _, err := callWithRetries(ctx, auth.UserAdd, request, rpctypes.ErrGRPCUserAlreadyExist); err != nil {
		return err
	}
	if password != "" {
		request := &pb.AuthUserChangePasswordRequest{Name: name, HashedPassword: base64.StdEncoding.EncodeToString(passwordHash)}
		if _, err := callWithRetries(ctx, auth.UserChangePassword, request); err != nil {
			return err
		}
	}
	_, err = callWithRetries(ctx, auth.UserGrantRole, &pb.AuthUserGrantRoleRequest{User: name, Role: hostRoleName})
	return err
}

// fetchToken sets the token of a host whose certificate does not reach the replicas.
func (d *Deployment) fetchToken(ctx context.Context, auth pb.AuthClient, hostOffset int, password string) error {
	host := &d.options.Hosts[hostOffset]
	if password != "" {
		response, err := callWithRetries(ctx, auth.Authenticate, &pb.AuthenticateRequest{Name: d.formatUserName(hostOffset), Password: password})
		host.Token = response.GetToken()
		host.User = d.formatUserName(hostOffset)
		host.Password = password
		return err
	}
	if d.config.Kind != Aggregated && d.options.Client != driver.BatchClient {
		return nil
	}
	replicas := d.options.ControlEndpoints
	client, err := driver.NewStockClient([]string{replicas[hostOffset%len(replicas)]}, host.TLSConfig)
	if err != nil {
		return err
	}
	defer client.Close()
	return driver.RetryTransientErrors(ctx, func(ctx context.Context) error {
		// The field of a BytesValue is batchrpc.TokenField.
		var token wrapperspb.BytesValue
		err := client.ActiveConnection().Invoke(ctx, batchrpc.IssueTokenMethod, &emptypb.Empty{}, &token)
		host.Token = string(token.Value)
		return err
	})
}
