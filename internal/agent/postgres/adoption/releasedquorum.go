package adoption

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/platform/clock"
)

var (
	// quorumPattern captures the count and the list of a synchronous_standby_names that has a count.
	quorumPattern      = regexp.MustCompile(`(?is)^\s*(?:FIRST|ANY)?\s*(\d+)\s*\((.*)\)\s*$`)
	standbyNamePattern = regexp.MustCompile(`"((?:[^"]|"")*)"|([^\s,]+)`)
)

// clearQuorum lets a primary commit that is released without its original standbys. Its files must have been restored.
func (a *Adopter) clearQuorum(ctx context.Context) error {
	paths, _ := a.Configuration.GetPaths()
	names, err := a.ReadConfiguredValue(ctx, quorumSettingName, a.FormatArguments(paths))
	if err != nil || names == "" {
		return err
	}
	slog.Info("clearing synchronous_standby_names until standbys meet it", "resource", a.Resource.Name, "value", names)
	if err := a.storeClearedQuorum(names); err != nil {
		return err
	}
	return a.writeQuorum("")
}

func (a *Adopter) storeClearedQuorum(names string) error {
	return a.Management.Update(func(m *engine.Management) { m.ClearedQuorum = names })
}

// writeQuorum takes "" or the original value. It avoids postgresql.auto.conf where it can, which would override the
// synchronous mode of the server's next manager.
func (a *Adopter) writeQuorum(names string) error {
	fileName, lines := serverconfig.ConfigFileName, serverconfig.FormatSettingLines(map[string]string{quorumSettingName: names})
	if _, isOriginal := a.Configuration.GetPaths(); isOriginal {
		fileName = serverconfig.AutoFileName
		if original, isReplaced := a.Management.Get().Original.Replaced[quorumSettingName]; isReplaced && names != "" {
			lines[quorumSettingName] = original
		}
	} else if _, err := a.Configuration.EditSettingLines(serverconfig.AutoFileName, map[string]string{quorumSettingName: ""}); err != nil {
		return err
	}
	_, err := a.Configuration.EditSettingLines(fileName, lines)
	return err
}

// restoreQuorum undoes clearQuorum once enough standbys stream, and otherwise says that it has not.
func (a *Adopter) restoreQuorum(ctx context.Context, expectsStandbys bool) (outcome string, err error) {
	const query = "SELECT array(SELECT application_name FROM pg_stat_replication WHERE state = 'streaming' AND flush_lsn IS NOT NULL)"
	id, err := a.FindServer()
	for deadline := time.Now().Add(standbyReturnTimeout); err == nil; err = clock.Sleep(ctx, attachPollInterval) {
		var standbys []string
		if err := a.WithConnection(ctx, a.Port, instance.AdminDatabase, func(connection *pgx.Conn) error {
			return connection.QueryRow(ctx, query).Scan(&standbys)
		}); err != nil {
			return "", err
		}
		names := a.Management.Get().ClearedQuorum
		if meetsQuorum(names, standbys) {
			if err := errors.Join(a.writeQuorum(names), syscall.Kill(id.PID, syscall.SIGHUP)); err != nil {
				return "", err
			}
			return "", a.storeClearedQuorum("")
		}
		if !expectsStandbys || time.Now().After(deadline) {
			return describeClearedQuorum(names), a.storeClearedQuorum("")
		}
	}
	return "", err
}

func describeClearedQuorum(names string) string {
	return fmt.Sprintf("synchronous_standby_names was %q, which no standby met, and is now empty", names)
}

// parseQuorum returns how many of which standbys a value of synchronous_standby_names requires.
func parseQuorum(value string) (count int, names []string) {
	count = 1
	if match := quorumPattern.FindStringSubmatch(value); match != nil {
		count, _ = strconv.Atoi(match[1])
		value = match[2]
	}
	for _, match := range standbyNamePattern.FindAllStringSubmatch(value, -1) {
		names = append(names, strings.ReplaceAll(match[1], `""`, `"`)+match[2])
	}
	return count, names
}

func meetsQuorum(value string, applicationNames []string) bool {
	missingCount, names := parseQuorum(value)
	for _, applicationName := range applicationNames {
		if slices.ContainsFunc(names, func(name string) bool { return name == "*" || strings.EqualFold(name, applicationName) }) {
			missingCount--
		}
	}
	return missingCount <= 0
}
