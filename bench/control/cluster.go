package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/control/enrolment"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/platform/processgroup"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	roundTripTime     = 9 * time.Millisecond
	proxiesPerProcess = 125
	// controlThreadCount is the GOMAXPROCS of a control node, as on a machine of that many cores.
	controlThreadCount = 4
)

var adminSubject = identity.Subject{Role: identity.RoleAdmin, Name: "bench"}

// cluster is the running deployment.
type cluster struct {
	inv      *inventory.Inventory
	operator *client.Client
	// processes is keyed by the name of a process's first node.
	processes map[string]process
}

type process struct {
	*processgroup.Group
	pid int
}

// createCluster writes the inventory and the credentials to directory, and runs the link until ctx ends.
func createCluster(ctx context.Context, o options, directory string) (*cluster, error) {
	addresses, claim, err := toolchain.ClaimLoopbackRange()
	if err != nil {
		return nil, err
	}
	allocator, path := &addressAllocator{addresses: addresses}, filepath.Join(directory, "inventory.yaml")
	encoded, err := yaml.Marshal(buildInventory(o, directory, allocator))
	if err := errors.Join(err, os.WriteFile(path, encoded, 0o600)); err != nil {
		return nil, err
	}
	c := &cluster{processes: map[string]process{}}
	if c.inv, err = inventory.LoadDeployment(path); err != nil {
		return nil, err
	}
	createCredentials := installCredentials
	if o.usesTokens {
		createCredentials = createTokens
	}
	admin, err := createCredentials(c.inv)
	if err != nil {
		return nil, err
	}
	c.operator = client.New(map[domain.Site][]string{
		sites[0]: c.inv.ListControlAddresses(sites[0], sites[0]), sites[1]: c.inv.ListControlAddresses(sites[0], sites[1]),
	}, admin)
	// A link that fails to start shows as a timeout of the first phase.
	go func() {
		if err := linkemulator.Serve(ctx, claim, admin, linkemulator.Config{Sites: sites, RTT: roundTripTime, Bandwidth: 1e9, Routes: allocator.routes}); err != nil {
			fmt.Fprintln(os.Stderr, "link:", err)
		}
	}()
	return c, nil
}

// createTokens writes a token for every node, and returns an admin's credential.
func createTokens(inv *inventory.Inventory) (*identity.Identity, error) {
	issuer, _, err := enrolment.InitializeCluster(inv, inv.Controls[0].Name)
	if err != nil {
		return nil, err
	}
	bundle, err := issuer.IssueCredential(adminSubject, inv.GetCertificateLifetime(), identity.NewChange("bench", ""))
	if err != nil {
		return nil, err
	}
	return identity.New(bundle)
}

// installCredentials gives every node its credential and the whole trust store, and returns an admin's credential.
func installCredentials(inv *inventory.Inventory) (installed *identity.Identity, _ error) {
	root, err := identity.CreateCluster(identity.Subject{Role: identity.RoleControl, Name: "issuer", Site: sites[0]}, inv.GetCertificateLifetime())
	if err != nil {
		return nil, err
	}
	subjects, trust := append(inv.ListSubjects(), adminSubject), root.Trust
	bundles := make([]identity.Bundle, len(subjects))
	for index, subject := range subjects {
		// A new issuer does not encode the earlier credentials again.
		issuer, err := identity.New(root)
		if err == nil {
			bundles[index], err = issuer.IssueCredential(subject, inv.GetCertificateLifetime(), identity.NewChange("bench", ""))
		}
		if err != nil {
			return nil, err
		}
		trust = trust.Merge(bundles[index].Trust)
	}
	for index, subject := range subjects {
		bundles[index].Trust = trust
		if installed, err = identity.Install(inv.GetCredentialDirectory(subject.Name), bundles[index]); err != nil {
			return nil, err
		}
	}
	return installed, nil
}

func (c *cluster) startAllNodes() error {
	names := map[identity.Role][]string{}
	for _, subject := range c.inv.ListSubjects() {
		names[subject.Role] = append(names[subject.Role], subject.Name)
	}
	groups := slices.Collect(slices.Chunk(names[identity.RoleControl], 1))
	for _, group := range slices.AppendSeq(append(groups, names[identity.RoleAgent]), slices.Chunk(names[identity.RoleProxy], proxiesPerProcess)) {
		if err := c.startNodes(group...); err != nil {
			return err
		}
	}
	return nil
}

// startNodes runs the nodes called names in one new process.
func (c *cluster) startNodes(names ...string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(filepath.Dir(c.inv.Path), names[0]+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(executable, "-child-inventory", c.inv.Path, "-child-nodes", strings.Join(names, ","))
	command.Stderr = log
	if _, isControl := c.inv.FindControl(names[0]); isControl {
		command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", controlThreadCount))
	}
	group, err := processgroup.Start(command, time.Now().Add(24*time.Hour))
	if err == nil {
		c.processes[names[0]] = process{group, group.PID}
	}
	return err
}

func (c *cluster) killProcess(name string) {
	_ = c.processes[name].Kill() // The error is the signal.
	delete(c.processes, name)
}

// findLeader returns the name of the source site's leader, which alone answers link reports.
func (c *cluster) findLeader(ctx context.Context) (string, error) {
	agent := c.inv.Agents[0].Name
	credential, err := identity.Load(c.inv.GetCredentialDirectory(agent))
	if err != nil {
		return "", err
	}
	apiClient := rpc.NewClient(credential)
	defer apiClient.Close()
	addresses := c.inv.ListControlAddresses(sites[0], sites[0])
	controls := client.NewAddressGroup(apiClient, addresses)
	_, err = client.CallFirst(ctx, controls, rpc.ReportLink, &api.LinkReport{Agent: agent})
	return c.inv.Controls[slices.Index(addresses, controls.GetPreferredAddress())].Name, err
}
