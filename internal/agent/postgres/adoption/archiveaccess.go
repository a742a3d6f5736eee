package adoption

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/domain/preflight"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
)

// firstArchivalTimeout limits the wait for the first archived file, and archiveFetchTimeout its fetch. Both fit into a preflight.
const firstArchivalTimeout, archiveFetchTimeout = 3 * time.Second, 12 * time.Second

const barmanPathSuffix = "/incoming/%f"

var (
	// discardingCommandPattern matches an archive_command that keeps no archive.
	discardingCommandPattern = regexp.MustCompile(`^\s*(|:|cd \.|exit 0|(/usr)?(/bin/)?true)\s*$`)
	// archivePathPattern matches the destination of an archive_command like those in PostgreSQL's manual.
	archivePathPattern = regexp.MustCompile(`[\s>]["']?(/[\w./+@-]*/%f(\.gz)?)["']?\s*$`)
)

// deriveRestoreCommand returns "" unless archiveCommand ends with the local path of the file that it writes.
func deriveRestoreCommand(archiveCommand string) string {
	switch match := archivePathPattern.FindStringSubmatch(archiveCommand); {
	case match == nil:
		return ""
	case match[2] != "":
		return "gzip -dc < " + match[1] + " > %p"
	case strings.HasSuffix(match[1], barmanPathSuffix):
		// Barman moves each file on to this directory, or to a subdirectory, and may compress it.
		directory := strings.TrimSuffix(match[1], barmanPathSuffix) + "/wals"
		return "cp " + match[1] + " %p || gzip -dcf " + directory + "/%f > %p || gzip -dcf " + directory + "/*/%f > %p"
	default:
		return "cp " + match[1] + " %p"
	}
}

// findRestoreCommand returns "" if the server has no archive, or no way to read it.
func (a *Adopter) findRestoreCommand(ctx context.Context) (string, error) {
	if command, err := a.Configuration.ReadRestoreCommand(ctx); err != nil || command != "" {
		return command, err
	}
	var archiveCommand string
	// A server that does not answer leaves the archive unread. With archive_mode=off, the value is "(disabled)".
	_ = a.Pool.QueryRow(ctx, "SELECT current_setting('archive_command')").Scan(&archiveCommand)
	return deriveRestoreCommand(archiveCommand), nil
}

// CheckArchiveAccess returns the finding archive_unreadable unless a primary can fetch the file that it has archived last. A
// promotion could otherwise take a timeline that a restored backup has archived. Until a file is archived, a command must exist.
// With canWrite, the check completes a segment for that purpose.
func (a *Adopter) CheckArchiveAccess(ctx context.Context, canWrite bool) error {
	problem, err := a.findArchiveAccessProblem(ctx, canWrite)
	if problem == "" {
		return err
	}
	finding := domain.Finding{
		Name: "archive_unreadable", Blocking: true, Message: problem + ", so a promotion could reuse a timeline of the WAL archive",
		Remedy: "set a restore_command that reads the archive on every server, or waive this finding if no restored backup ever archives there",
	}
	return preflight.JoinBlocking(preflight.ApplyWaivers([]domain.Finding{finding}, a.ListWaivers()))
}

func (a *Adopter) findArchiveAccessProblem(ctx context.Context, canWrite bool) (problem string, err error) {
	const query = `SELECT current_setting('archive_mode') <> 'off', current_setting('archive_library') <> '', current_setting('archive_command'),
		regexp_replace(coalesce(last_archived_wal, ''), '\..*\.backup$', ''),
		EXISTS (SELECT FROM pg_ls_archive_statusdir() WHERE name LIKE '%.ready'), archived_count FROM pg_stat_archiver`
	var isArchiving, hasLibrary, hasBacklog bool
	var archiveCommand, name string
	var archivedCount int
	readArchiver := func() error {
		return a.Pool.QueryRow(ctx, query).Scan(&isArchiving, &hasLibrary, &archiveCommand, &name, &hasBacklog, &archivedCount)
	}
	if err := readArchiver(); err != nil || !isArchiving || !hasLibrary && discardingCommandPattern.MatchString(archiveCommand) {
		return "", err
	}
	if command, err := a.findRestoreCommand(ctx); err != nil {
		return "", err
	} else if command == "" {
		return "the server archives its WAL and has no restore_command", nil
	}
	if name == "" && canWrite && !hasBacklog {
		_, err = a.Pool.Exec(ctx, "SELECT pg_create_restore_point('siteshift archive check'), pg_switch_wal()")
		for deadline := time.Now().Add(firstArchivalTimeout); err == nil && name == "" && time.Now().Before(deadline); err = readArchiver() {
			_ = clock.Sleep(ctx, 50*time.Millisecond)
		}
	}
	if err != nil || name == "" {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, archiveFetchTimeout)
	defer cancel()
	if content, _, _ := a.ReadArchivedFile(ctx, name); len(content) == 0 {
		return fmt.Sprintf("restore_command has not returned the archived file %s", name), nil
	}
	if command, err := a.Configuration.ReadRestoreCommand(ctx); err != nil || command != "" {
		return "", err
	}
	return a.findRetentionProblem(archiveCommand, archivedCount)
}

// findRetentionProblem detects a destination of archiveCommand that may be a spool, which loses a restore's history file too. Such a
// file is younger than the history of the server's own timeline, so it is still there if that is. Otherwise, no file may have left.
func (a *Adopter) findRetentionProblem(archiveCommand string, archivedCount int) (problem string, err error) {
	match := archivePathPattern.FindStringSubmatch(archiveCommand)
	if match == nil {
		return "", nil
	}
	directory := filepath.Dir(match[1])
	if strings.HasSuffix(match[1], barmanPathSuffix) && files.IsPresent(filepath.Join(directory, "..", "wals")) {
		return "", nil
	}
	timeline, _, err := pgdata.ReadNewestHistory(a.WALDirectory)
	if err != nil || files.IsPresent(pgdata.GetHistoryPath(directory, timeline)+match[2]) {
		return "", err
	}
	if entries, _ := os.ReadDir(directory); len(entries) < archivedCount {
		return fmt.Sprintf("the server has no restore_command, and %s keeps only %d of the %d files that it has archived", directory, len(entries), archivedCount), nil
	}
	return "", nil
}
