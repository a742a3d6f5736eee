package adoption

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/platform/files"
)

// inspectStoppedServer finds what an agent would lose or fail on, since it starts every server as a standby and copies its files as they are.
func (a *Adopter) inspectStoppedServer(ctx context.Context, inspection *api.Inspection) {
	const remedy = "; start the server yourself, and adopt it while it runs"
	inspection.IsInRecovery = files.IsPresent(a.GetStandbySignalPath()) || files.IsPresent(filepath.Join(a.DataDirectory, "recovery.signal"))
	if inspection.IsInRecovery {
		return
	}
	settings := map[string]serverSetting{}
	readSetting := func(name string) string {
		// The server reports an invalid configuration at its start.
		value, err := a.ReadConfiguredValue(ctx, name, a.FormatArguments(a.Resource.Settings))
		if pgdata.IsTransient(err) {
			inspection.Problems = append(inspection.Problems, err.Error())
		}
		settings[name] = serverSetting{Name: name, Value: value}
		return value
	}
	if readSetting("ssl") == "on" {
		for _, name := range tlsFileSettingNames {
			readSetting(name)
		}
	}
	inspection.Problems = append(inspection.Problems, a.findLinkedFiles(settings)...)
	inspection.Problems = append(inspection.Problems, a.checkStandbySlots(readSetting(standbySlotsSettingName))...)
	if readSetting("wal_level") == "minimal" {
		inspection.Problems = append(inspection.Problems, "wal_level is minimal, so the data cannot start as a standby"+remedy)
	}
	for _, name := range []string{serverconfig.ConfigFileName, "pg_hba.conf", "pg_ident.conf"} {
		if _, isLinked := a.resolveLink(name); isLinked {
			inspection.Problems = append(inspection.Problems, name+" is a symbolic link that a copy would lack"+remedy)
		}
	}
	if path, err := a.findUnloggedContents(); err != nil {
		inspection.Problems = append(inspection.Problems, err.Error())
	} else if path != "" {
		inspection.Problems = append(inspection.Problems, "a start by the agent would empty the unlogged relation in "+path+remedy)
	}
}

// findUnloggedContents returns the file of an unlogged relation whose contents have survived a clean shutdown, or "".
func (a *Adopter) findUnloggedContents() (string, error) {
	if control, err := pgdata.ReadControlFile(a.DataDirectory); err != nil || !control.IsShutDown() {
		return "", err
	}
	index := pgdata.NewInitForkIndex(a.DataDirectory, false)
	if err := index.UpdatePaths(); err != nil {
		return "", err
	}
	for _, name := range slices.Sorted(maps.Keys(index.Paths)) {
		path := filepath.Join(a.DataDirectory, name)
		initial, initError := os.ReadFile(path + pgdata.InitForkSuffix)
		info, err := os.Stat(path)
		if err := errors.Join(initError, err); err != nil || info.Size() != int64(len(initial)) {
			return name, err
		}
		if current, err := os.ReadFile(path); err != nil || !bytes.Equal(current, initial) {
			return name, err
		}
	}
	return "", nil
}
