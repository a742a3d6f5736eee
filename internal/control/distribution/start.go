package distribution

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"siteshift.example/siteshift/internal/control/enrolment"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
)

// copyFileName is in the credential's directory, which a node finds without an inventory.
const copyFileName = "inventory.json.gz"

// Origin says where a starting node finds its inventory if it has no saved copy: in a file, or at the control nodes.
type Origin struct {
	InventoryPath string
	// CredentialsDirectory and ControlAddresses are used without InventoryPath.
	CredentialsDirectory string
	ControlAddresses     []string
}

func getCopyPath(inv *inventory.Inventory, name string) string {
	return filepath.Join(inv.GetCredentialDirectory(name), copyFileName)
}

// LoadInventory returns the saved copy of the node called name, or else the file of origin, or else an empty inventory.
func LoadInventory(origin Origin, name string) (live *inventory.Live, err error) {
	if err := identity.CheckName(name); err != nil {
		return nil, err
	}
	if origin.InventoryPath == "" {
		directory := filepath.Clean(origin.CredentialsDirectory)
		live = inventory.NewLive(&inventory.Inventory{Path: directory, Security: inventory.Security{CredentialsDirectory: directory}})
	} else {
		live, err = inventory.LoadLive(origin.InventoryPath)
	}
	if err != nil {
		return nil, err
	}
	path := getCopyPath(live.Get(), name)
	if err := installCopy(live, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w; delete the file to fetch the inventory again", path, err)
	}
	return live, nil
}

func installCopy(live *inventory.Live, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	document, err := inventory.DecompressDocument(content)
	if err != nil {
		return err
	}
	return live.Install(document)
}

// WaitForInventory returns at once if the node called name can start with live. Otherwise it waits until the
// control nodes have supplied an applied version that lists the node.
func WaitForInventory(ctx context.Context, live *inventory.Live, origin Origin, name string) error {
	canStart := func() bool {
		subject, isListed := live.Get().FindSubject(name)
		// The result of a placement depends on the applied inventory, so a file alone must not decide it.
		return isListed && (!live.Get().UsesPlacement || subject.Role == identity.RoleControl)
	}
	if canStart() {
		return nil
	}
	if _, isListed := live.Get().FindSubject(name); !isListed && origin.InventoryPath != "" && live.Get().Version == 0 {
		return fmt.Errorf("the inventory has no node %q", name)
	}
	self, err := enrolment.Open(ctx, live.Get().GetCredentialDirectory(name))
	if err != nil {
		return err
	}
	site := self.GetSelf().Site
	addresses := slices.Concat(origin.ControlAddresses, live.Get().ListControlAddresses(site, site))
	slog.Info("waiting for the control nodes to supply an inventory that lists this node; see `siteshift inventory apply`", "addresses", addresses)
	followContext, stopFollowing := context.WithCancel(ctx)
	defer stopFollowing()
	FollowVersions(followContext, live.GetState, self, func() []string { return addresses }, func(document *inventory.Document) error {
		err := live.Install(document)
		if canStart() {
			stopFollowing()
		}
		return err
	})
	return ctx.Err()
}
