package preflight

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func buildProfile() Profile {
	return Profile{
		Host: Host{
			MajorVersion: "15", Architecture: "amd64", LibcVersion: "glibc 2.36", ICUVersion: "libicui18n.so.72",
			Locales: []string{"C", "en_US.utf8", "de_DE.utf8"}, Files: []string{"hstore.so", "hstore.control", "cube.so"},
		},
		Configuration: &Configuration{Settings: map[string]string{"timezone": "utc"}, OrderedRules: []AccessRule{{Name: "{all} {all} scram-sha-256"}}},
		Usage:         &Usage{Locales: []string{"en_US.UTF-8"}, CollationLocales: []string{"en_US.UTF-8"}, UsesICU: true, Files: []string{"hstore.so"}},
	}
}

func TestEachDifferenceThatTheDataDependsOnIsOneBlockingFindingWithARemedy(t *testing.T) {
	require.Empty(t, CheckReplica(buildProfile(), buildProfile(), "ridge-1"))
	for name, change := range map[string]func(*Profile){
		"major_version":                         func(p *Profile) { p.Host.MajorVersion = "18" },
		"architecture":                          func(p *Profile) { p.Host.Architecture = "arm64" },
		"libc_version":                          func(p *Profile) { p.Host.LibcVersion = "glibc 2.27" },
		"icu_version":                           func(p *Profile) { p.Host.ICUVersion = "libicui18n.so.78" },
		"locale:en_us.utf8":                     func(p *Profile) { p.Host.Locales = nil },
		"file:hstore.so":                        func(p *Profile) { p.Host.Files = nil },
		"setting:timezone":                      func(p *Profile) { p.Configuration.Settings = nil },
		"setting:datestyle":                     func(p *Profile) { p.Configuration.Settings["datestyle"] = "german" },
		"access_rule:{all} {all} scram-sha-256": func(p *Profile) { p.Configuration.OrderedRules = nil },
	} {
		replica := buildProfile()
		change(&replica)
		findings := CheckReplica(buildProfile(), replica, "ridge-1")
		require.Len(t, findings, 1, name)
		require.Equal(t, name, findings[0].Name)
		require.Contains(t, findings[0].Message, "ridge-1")
		require.ErrorContains(t, JoinBlocking(findings), findings[0].Remedy)
		isWaivable := name != "major_version" && name != "architecture"
		require.Equal(t, isWaivable, JoinBlocking(ApplyWaivers(findings, []string{name})) == nil, name)
	}
}

func TestLibraryVersionsDoNotMatterToDataInTheCLocale(t *testing.T) {
	source, replica := buildProfile(), buildProfile()
	source.Usage.CollationLocales, source.Usage.UsesICU = []string{"C", "POSIX"}, false
	replica.Host.LibcVersion, replica.Host.ICUVersion = "glibc 2.27", ""
	require.Empty(t, CheckReplica(source, replica, "ridge-1"))
}

func TestAnArchiveBacklogBlocksOnlyWhenTheNextPrimaryMayLackIt(t *testing.T) {
	require.NoError(t, JoinBlocking(CheckUsage(Usage{Archive: Archive{FailingFile: "00000002.history", BacklogSize: 50, RetainedSize: 100}})))
	require.ErrorContains(t, JoinBlocking(CheckUsage(Usage{Archive: Archive{BacklogSize: 51, RetainedSize: 100}})), "archive_backlog")
}

func TestTheLimitOnFindingsNeverHidesABlockingOne(t *testing.T) {
	var findings []domain.Finding
	for index := range 2 * maxReportedCount {
		findings = append(findings, domain.Finding{Name: fmt.Sprint(index), Blocking: index == 2*maxReportedCount-1})
	}
	reported := ApplyWaivers(findings, nil)
	require.Len(t, reported, maxReportedCount)
	require.Error(t, JoinBlocking(reported))
}
