// Package conformance runs the same scenarios against every kind of resource that holds data. It uses only what a client
// and an operator can see. test/fault adds load, random faults and a history checker.
package conformance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

const (
	requestTimeout = 30 * time.Second
	// refusalTimeout is how long a request that must not succeed is given to do so.
	refusalTimeout = 2 * time.Second
)

func TestMain(m *testing.M) { labtest.RunTests(m) }

func TestEachKindHasASubject(t *testing.T) {
	require.Equal(t, domain.ListKinds(), slices.Sorted(maps.Keys(subjects)))
}

func TestEachKindKeepsThePromises(t *testing.T) {
	mysqlError := labtest.CheckMySQL(t)
	l := labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal, HasMySQL: mysqlError == nil, EditInventory: func(inv *inventory.Inventory) {
		for index := range inv.Resources {
			inv.Resources[index].Cache = false
		}
	}})
	for _, kind := range domain.ListKinds() {
		if kind == domain.KindMySQL && mysqlError != nil {
			t.Run(string(kind), func(t *testing.T) { t.Skip(mysqlError) })
			continue
		}
		s := &suite{Lab: l, subject: subjects[kind]}
		for _, scenario := range []struct {
			name string
			run  func(*testing.T)
		}{
			{"no write is confirmed without a majority", s.pauseStandbys},
			{"a crash of the primary", s.killPrimary},
			{"a deposed primary answers no stale read", s.deposePrimary},
			{"a lost disk is copied again", s.wipePrimary},
			{"a handoff and its rollback", s.handOverAndBack},
		} {
			hasPassed := t.Run(string(kind)+"/"+scenario.name, func(t *testing.T) {
				s.saveMember(t)
				scenario.run(t)
				s.requireSavedMembers(t)
				l.RequireHealthy(t)
			})
			if !hasPassed {
				return
			}
		}
	}
}

type suite struct {
	*labtest.Lab
	subject
	savedMembers []int
}

// runRequest repeats request on a new connection through the proxy at north until it succeeds, as a client does during a failover.
func (s *suite) runRequest(t *testing.T, request func(context.Context, setClient) error) {
	labtest.WaitUntil(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
		defer cancel()
		client, err := s.connect(ctx, s.GetURL(s.resource, lab.North))
		if err != nil {
			return err
		}
		defer client.close()
		return request(ctx, client)
	})
}

func (s *suite) openClient(t *testing.T, getURL func() string) (client setClient) {
	labtest.WaitUntil(t, func() (err error) {
		ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
		defer cancel()
		client, err = s.connect(ctx, getURL())
		return err
	})
	t.Cleanup(client.close)
	return client
}

func (s *suite) saveMember(t *testing.T) {
	member := len(s.savedMembers)
	s.runRequest(t, func(ctx context.Context, client setClient) error {
		return errors.Join(client.createSet(ctx), client.addMember(ctx, member))
	})
	s.savedMembers = append(s.savedMembers, member)
}

func (s *suite) requireSavedMembers(t *testing.T) {
	var members []int
	s.runRequest(t, func(ctx context.Context, client setClient) (err error) {
		members, err = client.listMembers(ctx)
		return err
	})
	require.Subset(t, members, s.savedMembers)
}

// pauseStandbys leaves their agents running, so that the primary keeps its lease.
func (s *suite) pauseStandbys(t *testing.T) {
	const unsavedMember = -1
	getURL := func() string { return s.GetURL(s.resource, lab.North) }
	writer, reader, primary := s.openClient(t, getURL), s.openClient(t, getURL), s.WaitForPrimary(t, s.resource)
	for _, process := range s.MustGetStatus(t).Processes {
		if process.Resource == s.resource && process.Site == primary.Site && process.Name != primary.Name {
			require.NoError(t, s.PauseProcess(t.Context(), process.Name))
			defer func() { require.NoError(t, s.ResumeProcess(t.Context(), process.Name)) }()
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
	defer cancel()
	require.Error(t, writer.addMember(ctx, unsavedMember))
	ctx, cancel = context.WithTimeout(t.Context(), refusalTimeout)
	defer cancel()
	if members, err := reader.listMembers(ctx); err == nil {
		require.NotContains(t, members, unsavedMember)
	}
}

func (s *suite) killPrimary(t *testing.T) {
	require.NoError(t, s.KillProcess(t.Context(), s.WaitForPrimary(t, s.resource).Name))
}

// deposePrimary pauses only the agent. Its server still runs as a primary, with a client that bypasses the proxies.
func (s *suite) deposePrimary(t *testing.T) {
	var primary lab.Process
	direct := s.openClient(t, func() string {
		primary = s.WaitForPrimary(t, s.resource)
		return primary.DirectURL
	})
	require.NoError(t, s.PauseProcess(t.Context(), primary.Agent))
	defer func() { require.NoError(t, s.ResumeProcess(t.Context(), primary.Agent)) }()
	labtest.WaitUntil(t, func() error {
		if s.WaitForPrimary(t, s.resource).Name == primary.Name {
			return fmt.Errorf("%s is still the primary", primary.Name)
		}
		return nil
	})
	s.saveMember(t)
	ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
	defer cancel()
	if members, err := direct.listMembers(ctx); err == nil {
		require.Subset(t, members, s.savedMembers)
	}
}

func (s *suite) wipePrimary(t *testing.T) {
	require.NoError(t, s.WipeProcess(t.Context(), s.WaitForPrimary(t, s.resource).Name))
}

// handOverAndBack repeats a handoff that a busy test host has declined or aborted.
func (s *suite) handOverAndBack(t *testing.T) {
	for _, site := range []domain.Site{lab.Ridge, lab.North} {
		labtest.WaitUntil(t, func() error {
			if result := s.RunCommand(t, "resource", "handoff", s.resource, "--to", string(site)); result.ExitCode != 0 {
				return fmt.Errorf("the handoff to %s has exit code %d: %s%s", site, result.ExitCode, result.Stdout, result.Stderr)
			}
			return nil
		})
		require.Equal(t, site, s.WaitForPrimary(t, s.resource).Site)
		s.requireSavedMembers(t)
		s.saveMember(t)
		s.RequireHealthy(t)
	}
}
