package demo

import (
	"context"
	"fmt"
	"runtime"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/load"
)

// Environment describes what a scenario ran on, as found at its end.
type Environment struct {
	CoreCount int `json:"core_count"`
	// ProcessCounts counts the running processes by role. A PostgreSQL server counts once.
	ProcessCounts map[lab.Role]int `json:"process_counts"`
	// DataSize is the size of one copy of the databases, in bytes.
	DataSize        int64  `json:"data_size_bytes"`
	PostgresVersion string `json:"postgres_version"`
	Fsync           string `json:"fsync"`
	WALSegmentSize  string `json:"wal_segment_size"`
	// IsOnTmpfs is set if the data directories are in memory, where fsync costs nothing.
	IsOnTmpfs bool `json:"is_on_tmpfs"`
}

func describeEnvironment(ctx context.Context, l *lab.Lab, target load.Target) (Environment, error) {
	environment := Environment{CoreCount: runtime.GOMAXPROCS(0), ProcessCounts: map[lab.Role]int{}}
	status, err := l.GetStatus(ctx)
	if err != nil {
		return environment, err
	}
	for _, process := range status.Processes {
		if process.PID != 0 {
			environment.ProcessCounts[process.Role]++
		}
	}
	var filesystem unix.Statfs_t
	if err := unix.Statfs(l.GetDirectory(), &filesystem); err != nil {
		return environment, err
	}
	environment.IsOnTmpfs = filesystem.Type == unix.TMPFS_MAGIC
	for database, urls := range target.DatabaseURLs {
		if err := environment.addDatabase(ctx, urls[lab.North]); err != nil {
			return environment, fmt.Errorf("read the settings of %s: %w", database, err)
		}
	}
	return environment, nil
}

func (e *Environment) addDatabase(ctx context.Context, url string) error {
	connection, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	var size int64
	err = connection.QueryRow(ctx, `SELECT pg_database_size(current_database()), split_part(current_setting('server_version'), ' ', 1),
		current_setting('fsync'), current_setting('wal_segment_size')`).Scan(&size, &e.PostgresVersion, &e.Fsync, &e.WALSegmentSize)
	e.DataSize += size
	return err
}
