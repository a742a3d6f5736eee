package handoffcheck

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/domain/preflight"
)

func TestUsageDoesNotDependOnTheServersSyntaxSettings(t *testing.T) {
	c, execute := startRecheckedServer(t, "standard_conforming_strings=off", "quote_all_identifiers=on", "shared_preload_libraries=pg_stat_statements")
	execute("CREATE EXTENSION hstore SCHEMA public; CREATE UNLOGGED TABLE public.scratch AS SELECT 1")
	var usage preflight.Usage
	require.NoError(t, c.readUsage(t.Context(), &usage, nil))
	require.Subset(t, usage.Files, []string{"pg_stat_statements.so", "hstore.so"})
	require.Equal(t, []string{"postgres.public.scratch"}, usage.UnloggedRelations)
}

func TestTheCheckWithWritesHeldReadsNoDatabasesCatalogs(t *testing.T) {
	c, execute := startRecheckedServer(t)
	execute("CREATE DATABASE other", "CREATE UNLOGGED TABLE public.scratch AS SELECT 1")
	require.NoError(t, c.WithConnection(t.Context(), c.Port, "other", func(other *pgx.Conn) error {
		_, err := other.Exec(t.Context(), "BEGIN; LOCK pg_extension")
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		usage, err := c.DescribeHeldUsage(ctx)
		require.NoError(t, err)
		require.Equal(t, []string{"postgres.public.scratch"}, usage.UnloggedRelations)
		return nil
	}))
}

func TestEveryDifferenceInTheAccessRulesIsAFinding(t *testing.T) {
	c, _ := startRecheckedServer(t)
	c.Configuration = &serverconfig.Configuration{Instance: c.Instance}
	readProfile := func(rules string) preflight.Profile {
		require.NoError(t, os.WriteFile(filepath.Join(c.DataDirectory, "pg_hba.conf"), []byte(rules), 0o600))
		configuration, err := c.readConfiguration(t.Context())
		require.NoError(t, err)
		return preflight.Profile{Configuration: &configuration, Usage: &preflight.Usage{}}
	}
	const rejection, admission = "host all former all reject\n", "host all all 10.0.0.0/8 ident\n"
	source := readProfile(rejection + admission)
	for rules, isBlocking := range map[string]bool{
		"host all all 0.0.0.0/1 reject" + serverconfig.AccessRuleSuffix + "local all all trust\n" + rejection + admission: false,
		admission:             true,
		admission + rejection: true,
		rejection + admission + "host all all all trust\n":      true,
		rejection + "host all all 0.0.0.0/0 ident\n":            true,
		rejection + "hostnossl all all 10.0.0.0/8 ident\n":      true,
		rejection + "host all all 10.0.0.0/8 ident map=staff\n": true,
	} {
		require.Equal(t, isBlocking, preflight.JoinBlocking(preflight.CheckReplica(source, readProfile(rules), "target")) != nil, rules)
	}
}

func TestADifferentArchiveCommandIsAFinding(t *testing.T) {
	readProfile := func(command string) preflight.Profile {
		c, _ := startRecheckedServer(t, "archive_mode=on", "archive_command="+command)
		c.Configuration = &serverconfig.Configuration{Instance: c.Instance}
		configuration, err := c.readConfiguration(t.Context())
		require.NoError(t, err)
		return preflight.Profile{Configuration: &configuration, Usage: &preflight.Usage{}}
	}
	source := readProfile("test -f %p")
	require.Empty(t, preflight.CheckReplica(source, source, "target"))
	require.ErrorContains(t, preflight.JoinBlocking(preflight.CheckReplica(source, readProfile("true"), "target")), "setting:archive_command")
}
