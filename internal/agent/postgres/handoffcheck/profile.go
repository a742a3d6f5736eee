package handoffcheck

import (
	"context"
	"debug/elf"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/postgres/archive"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/agent/postgres/slots"
	"siteshift.example/siteshift/internal/agent/postgres/unlogged"
	"siteshift.example/siteshift/internal/domain/preflight"
)

// comparedSettings change what applications see, or what runs beside them. Custom settings are
// compared too, by their hash, since they may hold secrets.
var comparedSettings = []string{
	"archive_mode", "bytea_output", "datestyle", "default_text_search_config", "default_transaction_isolation",
	"default_transaction_read_only", "extra_float_digits", "intervalstyle", "lc_monetary", "lc_numeric", "lc_time", "search_path",
	"session_preload_libraries", "shared_preload_libraries", "standard_conforming_strings", "timezone", "track_commit_timestamp", "wal_level",
}

// Checker inspects one replica.
type Checker struct {
	*instance.Instance
	Configuration *serverconfig.Configuration
	Archive       *archive.Tracker
	Slots         *slots.Server
	Unlogged      *unlogged.Server
}

// ReadProfile describes the replica. A server that does not answer is an error only if withUsage is set.
func (c *Checker) ReadProfile(ctx context.Context, withUsage bool) (profile preflight.Profile, err error) {
	// The server is asked first: the host's inspection starts four programs, and the replicas that wait for
	// this one's copy ask five times a second.
	if configuration, err := c.readConfiguration(ctx); err == nil {
		profile.Configuration = &configuration
	} else if withUsage {
		return profile, err
	}
	profile.SlotCopies = c.Slots.ListCopies()
	if profile.SlotIncarnations, err = c.Slots.ReadIncarnations(); err != nil {
		return profile, err
	}
	profile.Host, err = c.inspectHost(ctx)
	if err != nil || !withUsage {
		return profile, err
	}
	profile.Usage, err = c.describeUsage(ctx, nil)
	return profile, err
}

// DescribeHeldUsage returns what preflight.CheckUsage needs. Writes are held meanwhile, so it reads no database's own catalogs.
func (c *Checker) DescribeHeldUsage(ctx context.Context) (*preflight.Usage, error) {
	return c.describeUsage(ctx, []uint32{})
}

// describeUsage returns the part of a profile that a client can change. databaseOIDs is that of readCatalogs.
func (c *Checker) describeUsage(ctx context.Context, databaseOIDs []uint32) (*preflight.Usage, error) {
	usage := &preflight.Usage{}
	err := c.readUsage(ctx, usage, databaseOIDs)
	for index, slot := range usage.Slots {
		usage.Slots[index].IsNew = slot.IsLogical && !c.Slots.IsReplicated(slot.Name)
		incarnation, readErr := c.Slots.ReadIncarnation(slot.Name)
		usage.Slots[index].Incarnation, err = incarnation, errors.Join(err, readErr)
	}
	return usage, err
}

func (c *Checker) inspectHost(ctx context.Context) (preflight.Host, error) {
	host := preflight.Host{Architecture: runtime.GOARCH}
	var err error
	if host.MajorVersion, err = c.ReadMajorVersion(ctx); err != nil {
		return host, err
	}
	installation, err := instance.ReadHostOutput(ctx, c.GetToolPath("pg_config"), "--pkglibdir", "--sharedir")
	lines := strings.Split(installation, "\n")
	if err != nil || len(lines) != 2 {
		return host, errors.Join(fmt.Errorf("pg_config printed %q, expected two directories", installation), err)
	}
	for directory, suffix := range map[string]string{lines[0]: ".so", lines[1] + "/extension": ".control"} {
		entries, err := os.ReadDir(directory)
		if err != nil {
			return host, err
		}
		for _, entry := range entries {
			if strings.HasSuffix(entry.Name(), suffix) {
				host.Files = append(host.Files, entry.Name())
			}
		}
	}
	// A libc other than glibc has neither program, and then differs from every glibc.
	host.LibcVersion, _ = instance.ReadHostOutput(ctx, "getconf", "GNU_LIBC_VERSION")
	locales, _ := instance.ReadHostOutput(ctx, "locale", "-a")
	host.Locales = strings.Fields(locales)
	host.ICUVersion, err = findICULibrary(c.GetToolPath("postgres"))
	return host, errors.Join(err, ctx.Err())
}

// findICULibrary returns the versioned name of the ICU library that program is linked with, if any.
func findICULibrary(program string) (string, error) {
	path, err := exec.LookPath(program)
	if err != nil {
		return "", err
	}
	executable, err := elf.Open(path)
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	defer executable.Close()
	libraries, err := executable.ImportedLibraries()
	return strings.Join(slices.DeleteFunc(libraries, func(name string) bool { return !strings.HasPrefix(name, "libicui18n") }), " "), err
}

func (c *Checker) readConfiguration(ctx context.Context) (configuration preflight.Configuration, err error) {
	// The last entry of a name wins, also where it awaits a restart. An adopted server's command line counts as last.
	const query = `SELECT
		(SELECT coalesce(json_object_agg(name, value), '{}') FROM (
			SELECT DISTINCT ON (1) lower(name) AS name,
				CASE WHEN name LIKE '%.%' THEN left(encode(sha256(textsend(setting)), 'hex'), 8) ELSE lower(setting) END AS value
			FROM (SELECT name, setting, seqno FROM pg_file_settings UNION ALL SELECT *, NULL FROM unnest($2::text[], $3::text[])) AS entries
			WHERE lower(name) = ANY ($1) OR name LIKE '%.%' ORDER BY 1, seqno DESC) AS settings),
		CASE WHEN current_setting('archive_mode') = 'off' THEN ''
			ELSE left(encode(sha256(textsend(current_setting('archive_command') || ' ' || current_setting('archive_library'))), 'hex'), 8) END`
	var names, values []string
	if _, isOriginal := c.Configuration.GetPaths(); isOriginal {
		for name, value := range c.Management.Get().Original.CommandLine {
			names, values = append(names, name), append(values, value)
		}
	}
	err = c.Pool.QueryRow(ctx, query, comparedSettings, names, values).Scan(&configuration.Settings, &configuration.ArchiverDigest)
	if err != nil {
		return configuration, err
	}
	configuration.OrderedRules, err = c.readAccessRules(ctx)
	for name := range c.Configuration.BuildSettings() {
		delete(configuration.Settings, name)
	}
	return configuration, err
}

func (c *Checker) readUsage(ctx context.Context, usage *preflight.Usage, databaseOIDs []uint32) (err error) {
	if err := c.readCatalogs(ctx, usage, databaseOIDs); err != nil {
		return err
	}
	usage.UnloggedRelations, err = c.newUnloggedInspector(false).listUsedRelations(ctx, StageOpen)
	if err != nil {
		return err
	}
	usage.Archive, err = c.Archive.ReadBacklog(ctx)
	return err
}

// readCatalogs sets the slots of usage, and what it needs of a host. It logs in to the databases with databaseOIDs, or to all if that is nil.
func (c *Checker) readCatalogs(ctx context.Context, usage *preflight.Usage, databaseOIDs []uint32) error {
	const instanceQuery = `SELECT
		array(SELECT datname::text FROM pg_database WHERE datallowconn AND datconnlimit <> -2 AND ($1::oid[] IS NULL OR oid = ANY ($1))),
		array(SELECT unnest(ARRAY[datcollate, datctype]) FROM pg_database),
		array(SELECT datcollate FROM pg_database WHERE datlocprovider = 'c'),
		EXISTS (SELECT FROM pg_database WHERE datlocprovider = 'i'),
		array(SELECT library || '.so' FROM regexp_split_to_table(
			concat_ws(',', current_setting('shared_preload_libraries'), current_setting('session_preload_libraries')), '[,\s"]+|\$libdir/') AS library
			UNION SELECT plugin || '.so' FROM pg_replication_slots WHERE plugin IS NOT NULL AND NOT temporary),
		(SELECT json_agg(json_build_object('name', slot_name, 'is_active', active,
			'is_logical', slot_type = 'logical' AND (confirmed_flush_lsn IS NULL OR ` + slots.ValidityCondition + `)) ORDER BY slot_name)
			FROM pg_replication_slots AS slot WHERE NOT temporary AND slot_name NOT LIKE 'siteshift\_%')`
	const databaseQuery = `WITH used AS (SELECT * FROM pg_collation WHERE oid IN (SELECT refobjid FROM pg_depend WHERE refclassid = 'pg_collation'::regclass))
		SELECT array(SELECT collcollate FROM used WHERE collprovider = 'c'),
			EXISTS (SELECT FROM used WHERE collprovider = 'i'),
			array(SELECT regexp_replace(probin, '^\$libdir/|\.so$', '', 'g') || '.so' FROM pg_proc WHERE probin IS NOT NULL
				UNION SELECT extname || '.control' FROM pg_extension)`
	var databases []string
	err := c.Pool.QueryRow(ctx, instanceQuery, databaseOIDs).Scan(&databases, &usage.Locales, &usage.CollationLocales, &usage.UsesICU, &usage.Files, &usage.Slots)
	if err != nil {
		return err
	}
	for _, database := range databases {
		var locales, files []string
		var usesICU bool
		err := c.WithConnection(ctx, c.Port, database, func(connection *pgx.Conn) error {
			return connection.QueryRow(ctx, databaseQuery).Scan(&locales, &usesICU, &files)
		})
		if err != nil {
			return fmt.Errorf("database %q: %w", database, err)
		}
		usage.Locales, usage.CollationLocales = append(usage.Locales, locales...), append(usage.CollationLocales, locales...)
		usage.Files = append(usage.Files, files...)
		usage.UsesICU = usage.UsesICU || usesICU
	}
	return nil
}
