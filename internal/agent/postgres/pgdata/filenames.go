package pgdata

import (
	"path"
	"regexp"
	"slices"
)

// BacklogDirectoryName is the directory in pg_wal with hard links to unarchived segments. A server must not recycle segments while it exists.
const BacklogDirectoryName = "siteshift_backlog"

var (
	// omittedNames are those that a base backup omits.
	omittedNames = []string{
		"pg_wal", ControlFilePath, "postmaster.pid", "postmaster.opts", "backup_label", "tablespace_map", "backup_manifest",
		"postgresql.auto.conf.tmp", "current_logfiles.tmp", "standby.signal", "recovery.signal", "promote",
	}
	// emptiedDirectories are copied without their contents.
	emptiedDirectories = []string{"pg_dynshmem", "pg_notify", "pg_replslot", "pg_serial", "pg_snapshots", "pg_stat_tmp", "pg_subtrans"}
	omittedPattern     = regexp.MustCompile(`^(pgsql_tmp|pg_internal\.init|lost\+found$|t\d+_\d+(_(fsm|vm|init))?(\.\d+)?$)`)
	dataPattern        = regexp.MustCompile(`^(base|global|pg_(commit_ts|logical|multixact|tblspc|twophase|xact|` +
		`dynshmem|notify|replslot|serial|snapshots|stat|stat_tmp|subtrans))(/|$)`)
	// serverEntryPattern and walEntryPattern match the entries of the data directory and of pg_wal that the server or
	// the agent creates. A temporary file has a leading dot, or a suffix.
	serverEntryPattern = regexp.MustCompile(`^\.?(PG_VERSION|pg_wal|postgresql(\.auto)?\.conf|pg_(hba|ident)\.conf|postmaster\.(pid|opts)|current_logfiles|` +
		`(backup_label|tablespace_map)(\.old)?|backup_manifest|(standby|recovery)\.signal|promote|siteshift_(copy|origin\.json)|pgsql_tmp.*|lost\+found)(\.tmp|\d*)$`)
	walEntryPattern = regexp.MustCompile(`^\.?([0-9A-F]{24}(\.partial|\.[0-9A-F]{8}\.backup)?|[0-9A-F]{8}\.history|archive_status|summaries|xlogtemp\..*|` +
		`RECOVERY(XLOG|HISTORY)|lost\+found)\d*$`)
	// storageDirectoryPattern matches the directories that hold relations and their parents, and storageFilePattern the server's files in them.
	storageDirectoryPattern = regexp.MustCompile(`^(global|base(/\d+)?|pg_tblspc(/\d+(/PG_[\d._]+(/\d+)?)?)?)$`)
	storageFilePattern      = regexp.MustCompile(`^((t\d+_)?\d+(_(fsm|vm|init))?(\.\d+)?|PG_VERSION|pg_control|pg_filenode\.map(\.tmp)?)$`)
	// relationPattern captures the path of a relation's main fork, and the file's own fork.
	relationPattern = regexp.MustCompile(`^((?:global|base/\d+|pg_tblspc/\d+/[^/]+/\d+)/\d+)(_fsm|_vm|_init)?(?:\.\d+)?$`)
)

// IsOmittedFromCopy reports whether a copy leaves out name, which like all names here is relative to the data directory.
func IsOmittedFromCopy(name string) bool {
	return slices.Contains(omittedNames, name) || omittedPattern.MatchString(path.Base(name))
}

// IsCopiedEmpty reports whether a copy leaves out the contents of the directory name.
func IsCopiedEmpty(name string) bool { return slices.Contains(emptiedDirectories, name) }

// IsServerData reports whether name lies in one of the server's own directories.
func IsServerData(name string) bool { return dataPattern.MatchString(name) }

// IsStorageDirectory reports whether name is a directory of relations, or leads to one.
func IsStorageDirectory(name string) bool { return storageDirectoryPattern.MatchString(name) }

// IsForeignEntry reports whether name, an entry of the data directory, of pg_wal or of a storage directory, belongs to neither the server nor the agent.
func IsForeignEntry(name string) bool {
	if path.Dir(name) == "pg_wal" {
		return !walEntryPattern.MatchString(path.Base(name))
	}
	if directory, base := path.Dir(name), path.Base(name); IsStorageDirectory(directory) {
		holdsRelations := relationPattern.MatchString(directory + "/1")
		return !IsStorageDirectory(name) && !omittedPattern.MatchString(base) && (!holdsRelations || !storageFilePattern.MatchString(base))
	}
	return !IsServerData(name) && !serverEntryPattern.MatchString(name)
}

// ParseRelationFile returns the path of the main fork of the relation that the file name belongs to, and the suffix of its own fork.
func ParseRelationFile(name string) (mainFork, forkSuffix string, isRelation bool) {
	match := relationPattern.FindStringSubmatch(name)
	if match == nil {
		return "", "", false
	}
	return match[1], match[2], true
}
