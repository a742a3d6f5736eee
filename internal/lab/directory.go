package lab

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

// socketParentDirectory is short, so that Unix socket paths stay under 107 bytes for any lab.
const socketParentDirectory = "/tmp"

// createLab checks the directory and the tools, and selects the account. It creates no file.
func createLab(options Options) (l *Lab, tools serverTools, err error) {
	var postgresError, redisError, executableError error
	tools.postgresBinDirectory, postgresError = toolchain.FindPostgres()
	tools.redisServerPath, redisError = toolchain.FindRedis()
	if options.Executable == "" {
		options.Executable, executableError = os.Executable()
	}
	executable, pathError := resolvePath(options.Executable)
	directory, directoryError := resolvePath(options.Directory)
	if err := errors.Join(postgresError, redisError, executableError, pathError, directoryError, prepareDirectory(options.Directory)); err != nil {
		return nil, tools, err
	}
	// Resolving "/." requires search permission on the directory itself.
	account, err := toolchain.SelectAccount(directory+"/.", executable, filepath.Join(tools.postgresBinDirectory, "postgres"), tools.redisServerPath)
	if err != nil {
		return nil, tools, err
	}
	l = &Lab{directory: directory, state: state{
		FormatVersion: stateFormatVersion, ID: rand.Text(), Size: options.Size,
		ExtraDatabases: options.ExtraDatabases, Executable: executable, Environment: options.Environment,
		Account: account, Password: rand.Text(), HasCachePassword: options.HasCachePassword,
		Link: linkemulator.Config{Sites: sites, RTT: DefaultRTT, Bandwidth: DefaultBandwidth},
	}}
	if options.HasMySQL {
		l.state.MySQLName = cmp.Or(options.MySQLName, MySQLDatabase)
		tools.mysqlServerPath, err = toolchain.FindMySQL()
	}
	return l, tools, err
}

// getSocketDirectory returns the only directory that the lab keeps outside its own.
func (l *Lab) getSocketDirectory() string {
	return filepath.Join(socketParentDirectory, "siteshift-"+filepath.Base(l.state.ID))
}

// prepareDirectory refuses to overwrite files that no lab wrote. An empty directory is the lab's
// alone, so root lets the unprivileged account traverse it.
func prepareDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if slices.Contains(directoryEntries, entry.Name()) {
			return fmt.Errorf("%s exists and does not belong to a lab: choose an empty directory", filepath.Join(directory, entry.Name()))
		}
	}
	info, err := os.Stat(directory)
	if err != nil || len(entries) > 0 || os.Geteuid() != 0 {
		return err
	}
	return os.Chmod(directory, info.Mode()|0o011)
}

// writeConfiguration writes the lab's files and creates its directories.
func (l *Lab) writeConfiguration(inv *inventory.Inventory) error {
	if err := l.saveState(); err != nil {
		return err
	}
	directories := []string{l.getSocketDirectory(), l.getPath(disksEntry), l.getPath(logsEntry), l.getPath(pidsEntry), l.getPath(savedDiskEntry)}
	for _, agent := range inv.Agents {
		directories = append(directories, agent.SocketDirectory)
	}
	for _, spec := range l.listSpecs(append([]Role{RoleControl, RoleAgent, RoleProxy}, serverRoles...)...) {
		directories = append(directories, spec.DataDirectory)
	}
	for _, directory := range directories {
		if err := os.Mkdir(directory, 0o700); err != nil {
			return err
		}
	}
	controls := map[domain.Site][]string{North: inv.ListControlAddresses(North, North), Ridge: inv.ListControlAddresses(Ridge, Ridge)}
	err := errors.Join(
		l.createCredentials(inv),
		writeYAMLFile(l.GetInventoryPath(), inv),
		l.state.Account.GrantReadAccess(l.GetInventoryPath()),
		writeYAMLFile(l.GetClientConfigPath(),
			client.Config{FormatVersion: client.FormatVersion, CredentialDirectory: l.GetCredentialDirectory(AdminName), Controls: controls}))
	for _, path := range []string{l.getSocketDirectory(), l.getPath(disksEntry)} {
		err = errors.Join(err, l.state.Account.GrantOwnership(path))
	}
	return err
}

func writeYAMLFile(path string, value any) error {
	content, err := yaml.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}
