package toolchain

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
)

// The environment variables that override the search.
const (
	PostgresVariable = "SITESHIFT_POSTGRES_BIN"
	RedisVariable    = "SITESHIFT_REDIS_SERVER"
)

const (
	minPostgresVersion = 15
	maxPostgresVersion = 18
)

var postgresVersionPattern = regexp.MustCompile(`\(PostgreSQL\) (\d+)`)

// CheckServers returns an error that says how to install each server that is missing.
func CheckServers() error {
	_, postgresError := FindPostgres()
	_, redisError := FindRedis()
	return errors.Join(postgresError, redisError)
}

// FindPostgres returns the directory that holds the server executables of PostgreSQL 15 to 18.
func FindPostgres() (string, error) {
	if directory := os.Getenv(PostgresVariable); directory != "" {
		if err := checkPostgres(directory); err != nil {
			return "", fmt.Errorf("%s=%s: %w; correct the variable, or unset it and run `sudo apt-get install postgresql`", PostgresVariable, directory, err)
		}
		return filepath.Abs(directory)
	}
	failures := []error{fmt.Errorf("PostgreSQL %d to %d is not installed: run `sudo apt-get install postgresql` (or `make tools` in a checkout), "+
		"or set %s to the directory that holds initdb",
		minPostgresVersion, maxPostgresVersion, PostgresVariable)}
	for _, directory := range listPostgresCandidates() {
		err := checkPostgres(directory)
		if err == nil {
			return directory, nil
		}
		failures = append(failures, fmt.Errorf("skipped %s: %w", directory, err))
	}
	return "", errors.Join(failures...)
}

// FindRedis returns the path of redis-server or valkey-server.
func FindRedis() (string, error) {
	if name := os.Getenv(RedisVariable); name != "" {
		path, err := exec.LookPath(name)
		if err != nil {
			return "", fmt.Errorf("%s=%s: %w", RedisVariable, name, err)
		}
		return filepath.Abs(path)
	}
	for _, directory := range append([]string{""}, listToolDirectories()...) {
		for _, name := range []string{"redis-server", "valkey-server"} {
			if path, err := exec.LookPath(filepath.Join(directory, name)); err == nil {
				return path, nil
			}
		}
	}
	return "", fmt.Errorf("neither redis-server nor valkey-server is installed: run `sudo apt-get install redis-server` (or `make tools` in a checkout), "+
		"or set %s to the executable", RedisVariable)
}

func listPostgresCandidates() []string {
	var directories []string
	if path, err := exec.LookPath("postgres"); err == nil {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			directories = append(directories, filepath.Dir(resolved))
		}
	}
	packaged, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	slices.Reverse(packaged)
	return slices.Concat(directories, packaged, listToolDirectories())
}

// listToolDirectories returns the .tools/bin directories that listCheckouts have.
func listToolDirectories() (directories []string) {
	for _, checkout := range listCheckouts() {
		if _, err := os.Stat(filepath.Join(checkout, ".tools", "bin")); err == nil {
			directories = append(directories, filepath.Join(checkout, ".tools", "bin"))
		}
	}
	return directories
}

// listCheckouts returns those that contain the working directory or the running executable.
func listCheckouts() (checkouts []string) {
	workingDirectory, _ := os.Getwd()
	executable, _ := os.Executable()
	for _, directory := range slices.Concat(listAncestors(filepath.Join(workingDirectory, "go.mod")), listAncestors(executable)) {
		if _, err := os.Stat(filepath.Join(directory, "go.mod")); err == nil && !slices.Contains(checkouts, directory) {
			checkouts = append(checkouts, directory)
		}
	}
	return checkouts
}

// listAncestors returns the directories that contain path, innermost first.
func listAncestors(path string) []string {
	var ancestors []string
	for parent := filepath.Dir(path); parent != path; path, parent = parent, filepath.Dir(parent) {
		ancestors = append(ancestors, parent)
	}
	return ancestors
}

func checkPostgres(directory string) error {
	for _, name := range []string{"postgres", "initdb", "pg_basebackup", "pg_rewind"} {
		if _, err := os.Stat(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	output, err := exec.Command(filepath.Join(directory, "postgres"), "--version").Output()
	if err != nil {
		return fmt.Errorf("postgres --version: %w", err)
	}
	match := postgresVersionPattern.FindSubmatch(output)
	if match == nil {
		return fmt.Errorf("postgres --version printed %q", output)
	}
	if version, _ := strconv.Atoi(string(match[1])); version < minPostgresVersion || version > maxPostgresVersion {
		return fmt.Errorf("PostgreSQL version is %d, expected %d to %d", version, minPostgresVersion, maxPostgresVersion)
	}
	return nil
}
