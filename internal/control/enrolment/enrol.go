package enrolment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// DefaultTokenLifetime is the time within which a token must be redeemed.
	DefaultTokenLifetime = 24 * time.Hour
	// FirstAdminName is the admin for whom InitializeCluster writes a token.
	FirstAdminName = "admin"

	callTimeout        = 3 * time.Second
	enrolRetryInterval = 100 * time.Millisecond
	// maxBusyRetryJitter spreads the retries of the nodes that a busy control node has refused.
	maxBusyRetryJitter = 2 * time.Second
)

// GetTokenPath returns the file in which Open looks for the token of directory.
func GetTokenPath(directory string) string { return filepath.Clean(directory) + ".token" }

// InitializeCluster creates the CA and the credential of the control node called name. It writes a
// token for every other node and for the first admin, which that node redeems once it runs.
func InitializeCluster(inv *inventory.Inventory, name string) (first *identity.Identity, tokenPaths []string, err error) {
	control, found := inv.FindControl(name)
	if !found {
		return nil, nil, fmt.Errorf("control node %q is not in the inventory", name)
	}
	directory := inv.GetCredentialDirectory(name)
	if _, err := identity.Load(directory); !errors.Is(err, identity.ErrNotEnrolled) {
		return nil, nil, errors.Join(fmt.Errorf("%s already holds a credential; use `siteshift credential issue` for more tokens", directory), err)
	}
	bundle, err := identity.CreateCluster(identity.Subject{Role: identity.RoleControl, Name: name, Site: control.Site}, inv.GetCertificateLifetime())
	if err != nil {
		return nil, nil, err
	}
	// The credential is installed last, so that an interrupted run can be repeated.
	if first, err = identity.New(bundle); err != nil {
		return nil, nil, err
	}
	if err := os.MkdirAll(inv.Security.CredentialsDirectory, 0o700); err != nil {
		return nil, nil, err
	}
	for _, subject := range append(inv.ListSubjects(), identity.Subject{Role: identity.RoleAdmin, Name: FirstAdminName}) {
		if subject.Name == name {
			continue
		}
		token, err := first.IssueToken(subject, listIssuerAddresses(control, subject), DefaultTokenLifetime, identity.NewChange(name, "new cluster"))
		if err != nil {
			return nil, nil, err
		}
		path := GetTokenPath(inv.GetCredentialDirectory(subject.Name))
		if err := durable.WriteFile(path, []byte(token.Encode()+"\n")); err != nil {
			return nil, nil, err
		}
		tokenPaths = append(tokenPaths, path)
	}
	bundle.Trust = first.GetTrust()
	first, err = identity.Install(directory, bundle)
	return first, tokenPaths, err
}

// OpenNode is Open for the node called name, whose credential must match the inventory.
func OpenNode(ctx context.Context, inv *inventory.Inventory, name string) (*identity.Identity, error) {
	expected, found := inv.FindSubject(name)
	if !found {
		return nil, fmt.Errorf("the inventory has no node %q", name)
	}
	directory := inv.GetCredentialDirectory(name)
	self, err := Open(ctx, directory)
	if err != nil {
		return nil, err
	}
	if actual := self.GetSelf().Subject; actual != expected {
		return nil, fmt.Errorf("%s holds the credential of %s at site %q, expected %s at site %q", directory, actual, actual.Site, expected, expected.Site)
	}
	self.SetServerNames(inv.MapServerNames(expected.Site))
	return self, nil
}

// Open returns the credential in directory. If there is a token file, it first redeems and deletes
// that. Only a holder without a credential waits for the token's control node, until ctx ends.
func Open(ctx context.Context, directory string) (*identity.Identity, error) {
	existing, loadError := identity.Load(directory)
	tokenPath := GetTokenPath(directory)
	text, err := os.ReadFile(tokenPath)
	if errors.Is(err, fs.ErrNotExist) {
		if errors.Is(loadError, identity.ErrNotEnrolled) {
			loadError = fmt.Errorf("%w, and no token in %s: get one from `siteshift credential issue`, or run `siteshift credential init` for a new cluster",
				loadError, tokenPath)
		}
		return existing, loadError
	}
	var enrolled *identity.Identity
	if err == nil {
		enrolled, err = redeemToken(ctx, directory, string(text), existing)
	}
	switch {
	case err == nil:
		_ = os.Remove(tokenPath) // A redeemed token is worthless, and may be on a read-only mount.
		return enrolled, nil
	case existing != nil:
		slog.Warn("keeping the present credential, because the token could not be redeemed", "token_file", tokenPath, "error", err)
		return existing, nil
	default:
		return nil, fmt.Errorf("redeem %s: %w", tokenPath, err)
	}
}

func redeemToken(ctx context.Context, directory, text string, existing *identity.Identity) (*identity.Identity, error) {
	token, err := identity.DecodeToken(text)
	if err != nil {
		return nil, err
	}
	holder, err := identity.New(token.Bundle)
	if err != nil {
		return nil, err
	}
	if existing != nil && existing.GetSelf().CredentialID == holder.GetSelf().CredentialID {
		return existing, nil
	}
	// A directory that cannot be written must not use the token up.
	if err := errors.Join(os.MkdirAll(directory, 0o700), unix.Access(directory, unix.W_OK)); err != nil {
		return nil, fmt.Errorf("%s is not writable: %w", directory, err)
	}
	// Every attempt, of any process, sends the same key, so a lost answer does not use the token up either.
	keyPath := filepath.Join(directory, "pending-key")
	privateKey, publicKey, err := identity.LoadOrCreateKey(keyPath)
	if err != nil {
		return nil, err
	}
	client := rpc.NewClient(holder)
	defer client.Close()
	for attempt := 0; ; attempt++ {
		address := token.Addresses[attempt%len(token.Addresses)]
		bundle, err := requestCertificate(ctx, client, address, privateKey, rpc.RenewCertificateRequest{PublicKey: publicKey, Name: filepath.Base(directory)})
		if err == nil {
			enrolled, err := identity.Install(directory, bundle)
			if err == nil {
				err = files.RemoveIfPresent(keyPath)
			}
			return enrolled, err
		}
		code := connect.CodeOf(err)
		if code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied || existing != nil && attempt+1 >= len(token.Addresses) {
			return nil, err
		}
		if attempt == len(token.Addresses) {
			slog.Info("waiting for the control node that issued the token", "address", address, "error", err)
		}
		delay := enrolRetryInterval
		if connect.CodeOf(err) == connect.CodeResourceExhausted {
			delay += rand.N(maxBusyRetryJitter)
		}
		if clock.Sleep(ctx, delay) != nil {
			return nil, fmt.Errorf("the control node that issued it does not answer at %s: %w", address, err)
		}
	}
}

func requestCertificate(
	ctx context.Context, client *rpc.Client, address string, privateKey []byte, request rpc.RenewCertificateRequest,
) (identity.Bundle, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	bundle, err := rpc.RenewCertificate.Call(ctx, client, address, &request)
	if err != nil {
		return identity.Bundle{}, err
	}
	bundle.Key = privateKey
	return *bundle, nil
}
