package adoption

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/procfs"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	codeUndefinedTable    = "42P01"
	codeUndefinedDatabase = "3D000"
)

var (
	tlsFileSettingNames = []string{"ssl_cert_file", "ssl_key_file", "ssl_ca_file", "ssl_crl_file", "ssl_crl_dir", "ssl_dh_params_file"}
	// includePattern matches a reference to another file in pg_hba.conf or pg_ident.conf.
	includePattern = regexp.MustCompile(`(?m)^(?:\s*include\w*\s+"?|[^#\n]*[\s,]@)([^/"\s][^"\s,]*)`)
	// requiredVariablePattern matches the environment variables that configure the server, its libraries or a common archive command.
	requiredVariablePattern = regexp.MustCompile(`^(PGDATESTYLE|PGCLIENTENCODING|TNS_ADMIN|GOOGLE_APPLICATION_CREDENTIALS|` +
		`(PGBACKREST|WAL[EG]|AWS|AZURE|KRB5|POSTGIS)_\w+)$`)
	variableReferencePattern = regexp.MustCompile(`\$\{?(\w+)`)
)

// listRequiredVariables returns the names of the environment variables that the server pid depends on.
// A server that an agent starts has the agent's environment.
func listRequiredVariables(pid int, archiveCommand string) (names []string) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil
	}
	variables, _ := process.Environ()
	references := variableReferencePattern.FindAllStringSubmatch(archiveCommand, -1)
	for _, variable := range variables {
		name, _, _ := strings.Cut(variable, "=")
		if requiredVariablePattern.MatchString(name) || slices.ContainsFunc(references, func(match []string) bool { return match[1] == name }) {
			names = append(names, name)
		}
	}
	return names
}

// findCronProblems finds the jobs of pg_cron that could not connect after a handoff. Each job stores a port, and is a direct client.
func (a *Adopter) findCronProblems(ctx context.Context, settings map[string]serverSetting) (problems []string) {
	const query = "SELECT array(SELECT DISTINCT username FROM cron.job WHERE active AND nodeport = current_setting('port')::int ORDER BY 1)"
	const remedy = ", or set cron.use_background_workers"
	if settings["cron.use_background_workers"].Value != "off" {
		return nil
	}
	var users []string
	err := a.WithConnection(ctx, a.Port, settings["cron.database_name"].Value, func(connection *pgx.Conn) error {
		// Without the extension, cron.job could be a user's view.
		var isInstalled bool
		if err := connection.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_extension WHERE extname = 'pg_cron')").Scan(&isInstalled); !isInstalled {
			return err
		}
		return connection.QueryRow(ctx, query).Scan(&users)
	})
	if refusal, isRefusal := errors.AsType[*pgconn.PgError](err); isRefusal && (refusal.Code == codeUndefinedTable || refusal.Code == codeUndefinedDatabase) {
		return nil
	} else if err != nil {
		return []string{fmt.Sprintf("cannot read the jobs of pg_cron: %v", err)}
	}
	for _, user := range users {
		isAllowed := slices.ContainsFunc(a.GetCurrentResource().AllowedDirectClients, func(client inventory.DirectClient) bool {
			return client.User == user && (client.Application == "" || client.Application == "pg_cron")
		})
		if !isAllowed {
			problems = append(problems, fmt.Sprintf("pg_cron connects directly; add {user: %q, application: pg_cron} to allowed_direct_clients"+remedy, user))
		}
	}
	for _, replica := range a.GetCurrentResource().Replicas {
		if _, port, _ := net.SplitHostPort(replica.Address); port != a.Port && len(users) > 0 {
			return append(problems,
				fmt.Sprintf("the jobs of pg_cron connect to port %s, but %s has port %s; give every replica the same port"+remedy, a.Port, replica.Agent, port))
		}
	}
	return problems
}

// listRequiredFiles returns the files outside dataDirectory without which the server does not start, or rejects logins.
func listRequiredFiles(settings map[string]serverSetting, dataDirectory string) (paths []string) {
	var names []string
	if settings["ssl"].Value == "on" {
		names = slices.Clone(tlsFileSettingNames)
	}
	if settings["logging_collector"].Value == "on" {
		names = append(names, "log_directory")
	}
	if keyFile := settings["krb_server_keyfile"]; keyFile.Source != "default" && files.IsPresent(keyFile.Value) {
		names = append(names, keyFile.Name)
	}
	for _, name := range names {
		if path := settings[name].Value; filepath.IsAbs(path) && !isWithin(dataDirectory, path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// findLinkedFiles finds the TLS files that the server reaches through a symbolic link in its data directory. A copy omits such links.
func (a *Adopter) findLinkedFiles(settings map[string]serverSetting) (problems []string) {
	for _, name := range tlsFileSettingNames {
		if target, isLinked := a.resolveLink(settings[name].Value); isLinked && settings["ssl"].Value == "on" {
			problems = append(problems, fmt.Sprintf("%s is %s, a symbolic link that a copy would lack; set it to %s, and install that file on every data host",
				name, settings[name].Value, target))
		}
	}
	return problems
}

// resolveLink reports whether path, which may be relative to the data directory, passes through a symbolic link inside it.
func (a *Adopter) resolveLink(path string) (target string, isLinked bool) {
	if filepath.IsAbs(path) {
		path, _ = filepath.Rel(a.DataDirectory, path)
	}
	root, rootError := filepath.EvalSymlinks(a.DataDirectory)
	target, err := filepath.EvalSymlinks(filepath.Join(root, path))
	return target, rootError == nil && err == nil && filepath.IsLocal(path) && target != filepath.Join(root, path)
}

func isWithin(directory, path string) bool {
	relative, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relative)
}

// findUnportableIncludes finds references that would break when a copy gets the file in its data directory.
func (a *Adopter) findUnportableIncludes(settings map[string]serverSetting) (problems []string) {
	for _, name := range []string{"hba_file", "ident_file"} {
		path := settings[name].Value
		content, err := files.ReadIfPresent(path)
		if err != nil {
			problems = append(problems, err.Error())
		}
		if match := includePattern.FindStringSubmatch(content); match != nil && !isWithin(a.DataDirectory, path) {
			problems = append(problems, fmt.Sprintf("%s refers to %s by a relative path; make it absolute, and install that file on every data host", path, match[1]))
		}
	}
	return problems
}
