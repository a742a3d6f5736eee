package preflight

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/domain"
)

// UnloggedRelationPrefix precedes the relation's name in the name of its finding.
const UnloggedRelationPrefix = "unlogged_relation:"

const (
	accessRulePrefix = "access_rule:"
	accessRuleRemedy = "give every replica the same rules in pg_hba.conf and pg_ident.conf, or waive this finding"
)

// maxReportedCount limits the findings in a status report or an error.
const maxReportedCount = 50

// A replica that differs in these cannot read the data files at all.
var unwaivableNames = []string{"major_version", "architecture"}

type findingList []domain.Finding

func (l *findingList) addFinding(name string, isBlocking bool, remedy, format string, values ...any) {
	*l = append(*l, domain.Finding{Name: name, Message: fmt.Sprintf(format, values...), Remedy: remedy, Blocking: isBlocking})
}

// CheckUsage returns what no replica can take over from the primary.
func CheckUsage(usage Usage) []domain.Finding {
	var findings findingList
	for _, relation := range usage.UnloggedRelations {
		findings.addFinding(UnloggedRelationPrefix+relation, true, "empty it, alter it with SET LOGGED, or waive this finding",
			"the contents of the unlogged relation %s would be lost: a planned move transfers up to 1 GiB in all, on a host with pageinspect", relation)
	}
	for _, slot := range usage.Slots {
		name := slotPrefix + slot.Name
		if !slot.IsLogical && slot.IsActive {
			findings.addFinding(name, true, "let its consumer finish, drop it, and create it again after the handoff; or waive this finding",
				"the replication slot %s stays behind in a handoff, where it retains WAL", slot.Name)
		} else if !slot.IsActive {
			findings.addFinding(name, false, "drop it, or set max_slot_wal_keep_size", "the inactive replication slot %s retains WAL", slot.Name)
		}
	}
	if archive := usage.Archive; archive.BacklogSize > archive.RetainedSize/2 {
		findings.addFinding("archive_backlog", true, "wait for the archiver, or raise wal_keep_size",
			"%d bytes of WAL await archiving, and the next primary retains only %d", archive.BacklogSize, archive.RetainedSize)
	}
	if file := usage.Archive.FailingFile; file != "" {
		findings.addFinding("archive_failure", false, "see the server's log", "the archiver fails on %s", file)
	}
	return findings
}

// CheckReplica returns what the replica on agent lacks to serve the data of source, whose Usage must be set.
func CheckReplica(source, replica Profile, agent string) []domain.Finding {
	var findings findingList
	compareValues := func(name, expected, actual, remedy string) {
		if actual != expected {
			findings.addFinding(name, true, remedy, "%s has %q, expected %q", agent, actual, expected)
		}
	}
	requireAll := func(prefix string, expected, actual []string, remedy string) {
		for _, item := range expected {
			if !slices.Contains(actual, item) {
				findings.addFinding(prefix+item, true, remedy, "%s lacks %s", agent, item)
			}
		}
	}
	const collationRemedy = "install the same version, since indexes on text depend on its sort order; or waive this finding once amcheck passes on that replica"
	compareValues("major_version", source.Host.MajorVersion, replica.Host.MajorVersion, "install the same major version of PostgreSQL")
	compareValues("architecture", source.Host.Architecture, replica.Host.Architecture, "use a host of the same architecture")
	if len(normalizeLocales(source.Usage.CollationLocales)) > 0 {
		compareValues("libc_version", source.Host.LibcVersion, replica.Host.LibcVersion, collationRemedy)
	}
	if source.Usage.UsesICU {
		compareValues("icu_version", source.Host.ICUVersion, replica.Host.ICUVersion, collationRemedy)
	}
	// A name that the source's host does not list either is an alias or lies on another path.
	requireAll("locale:", intersect(normalizeLocales(source.Usage.Locales), normalizeLocales(source.Host.Locales)),
		normalizeLocales(replica.Host.Locales), "install the locale")
	requireAll("file:", intersect(source.Usage.Files, source.Host.Files), replica.Host.Files, "install the extension's package")
	if source.Configuration == nil || replica.Configuration == nil {
		return findings
	}
	settings := map[string]string{}
	maps.Copy(settings, source.Configuration.Settings)
	maps.Copy(settings, replica.Configuration.Settings)
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		compareValues("setting:"+name, source.Configuration.Settings[name], replica.Configuration.Settings[name], "set it on every replica, or waive this finding")
	}
	if expected, actual := source.Configuration.ArchiverDigest, replica.Configuration.ArchiverDigest; expected != "" && actual != "" {
		compareValues("setting:archive_command", expected, actual, "set it and archive_library alike on every replica, or waive this finding if all reach one archive")
	}
	return append(findings, compareAccessRules(source.Configuration.OrderedRules, replica.Configuration.OrderedRules, agent)...)
}

// compareAccessRules also compares the order of the common rules, since the first that matches decides.
func compareAccessRules(expected, actual []AccessRule, agent string) []domain.Finding {
	var findings findingList
	selectCommon := func(rules, others []AccessRule, verb string) (common []AccessRule) {
		for _, rule := range rules {
			if !slices.Contains(others, rule) {
				findings.addFinding(accessRulePrefix+rule.Name, true, accessRuleRemedy, "%s %s %s (%s)", agent, verb, rule.Name, rule.Conditions)
			} else if !slices.Contains(common, rule) {
				common = append(common, rule)
			}
		}
		return common
	}
	if !slices.Equal(selectCommon(expected, actual, "lacks"), selectCommon(actual, expected, "has the additional rule")) {
		findings.addFinding("access_rule_order", true, accessRuleRemedy, "%s has the rules of pg_hba.conf in another order", agent)
	}
	return findings
}

// normalizeLocales spells names as libc compares them, and omits the locales that are built in.
func normalizeLocales(locales []string) (normalized []string) {
	for _, locale := range locales {
		if name := strings.ToLower(strings.ReplaceAll(locale, "-", "")); name != "c" && name != "posix" && name != "" {
			normalized = append(normalized, name)
		}
	}
	return normalized
}

// intersect returns the distinct items that are in both lists, in ascending order.
func intersect(first, second []string) []string {
	sorted := slices.Compact(slices.Sorted(slices.Values(first)))
	return slices.DeleteFunc(sorted, func(item string) bool { return !slices.Contains(second, item) })
}

// ApplyWaivers clears Blocking on the findings called one of waivedNames. It returns at most
// maxReportedCount findings, the blocking ones first.
func ApplyWaivers(findings []domain.Finding, waivedNames []string) []domain.Finding {
	var blocking, others []domain.Finding
	for _, finding := range findings {
		if slices.Contains(waivedNames, finding.Name) && !slices.Contains(unwaivableNames, finding.Name) {
			finding.Blocking = false
		}
		if finding.Blocking {
			blocking = append(blocking, finding)
		} else {
			others = append(others, finding)
		}
	}
	return append(blocking, others...)[:min(len(findings), maxReportedCount)]
}

// JoinBlocking returns an error that lists the blocking findings, or nil if there is none.
func JoinBlocking(findings []domain.Finding) error {
	var failures []error
	for _, finding := range findings {
		if finding.Blocking {
			failures = append(failures, errors.New(finding.String()))
		}
	}
	return errors.Join(failures...)
}
