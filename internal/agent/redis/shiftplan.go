package redis

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/protocol/resp"
)

const (
	// translationWaiver lets a server that cannot shift its expiry times become the primary.
	translationWaiver = "redis_expiry_translation"
	// maxShiftedKeyCount keeps a shift within the stall limit, at the rate of journal/bugs/L66-clock-offset-expires-redis-keys.md.
	maxShiftedKeyCount = 250_000
)

var (
	expiringFieldPattern = regexp.MustCompile(`(subexpiry|keys_with_volatile_items)=[1-9]`)
	errDisabledCommand   = errors.New("a command that translates expiry times is disabled")
)

// shiftPlan holds the arguments of expiryShiftScript.
type shiftPlan struct {
	// names has the current name of each command that the script needs.
	names map[string]string
	// databases has a key for each database with an expiry time, which is true if a hash field has one.
	databases map[string]bool
	// keyCount is the number of keys in those databases, all of which the script reads.
	keyCount int
}

// planShift returns an error that wraps errDisabledCommand if the server has expiry times and cannot shift them.
func (e *Engine) planShift(ctx context.Context) (shiftPlan, error) {
	plan := shiftPlan{names: map[string]string{}, databases: map[string]bool{}}
	sections, err := e.client.InfoMap(ctx, "keyspace").Result()
	if err != nil {
		return plan, err
	}
	// Each requirement lists alternatives.
	requirements := []string{"EVAL or FCALL", "SCAN", "SELECT", "PEXPIRETIME", "PEXPIREAT"}
	for name, counts := range sections["Keyspace"] {
		hasExpiringFields := expiringFieldPattern.MatchString(counts)
		if hasExpiringFields {
			requirements = append(requirements, "TYPE", "HKEYS", "HPEXPIRETIME", "HPEXPIREAT")
		}
		if hasExpiringFields || !strings.Contains(counts, "expires=0,") {
			plan.databases[strings.TrimPrefix(name, "db")] = hasExpiringFields
			var keyCount int
			_, _ = fmt.Sscanf(counts, "keys=%d", &keyCount)
			plan.keyCount += keyCount
		}
	}
	for _, requirement := range requirements {
		if !plan.addCommand(e, requirement) && len(plan.databases) > 0 {
			return plan, fmt.Errorf("%w: %s; synchronize the clocks to within %s, or add %s to waived_findings and accept that keys expire at the wrong time",
				errDisabledCommand, requirement, maxClockOffset, translationWaiver)
		}
	}
	return plan, nil
}

// CheckShift returns an error if a successor with another clock would refuse its promotion, or exceed the stall limit in it.
func (e *Engine) CheckShift(ctx context.Context) error {
	switch plan, err := e.planShift(ctx); {
	case errors.Is(err, errDisabledCommand) && !slices.Contains(e.ListWaivers(), translationWaiver):
		return err
	case err == nil && plan.keyCount > maxShiftedKeyCount && !slices.Contains(e.ListWaivers(), clockOffsetWaiver):
		return fmt.Errorf("translating the expiry times of %d keys could hold writes for over %s; synchronize the clocks to within %s, or add %s to waived_findings",
			plan.keyCount, ownership.StallLimit, maxClockOffset, clockOffsetWaiver)
	}
	return nil
}

// encodeTransaction returns the commands that add shift to every expiry time, and store totalShift.
func (p shiftPlan) encodeTransaction(functionName string, shift, totalShift time.Duration) []byte {
	encodeLoad := func(code string) []byte { return resp.EncodeCommand(functionName, "LOAD", "REPLACE", code) }
	names, _ := json.Marshal(p.names)
	databases, _ := json.Marshal(p.databases)
	arguments := []string{"0", strconv.FormatInt(shift.Milliseconds(), 10), string(names), string(databases)}
	var call []byte
	switch {
	case len(p.databases) == 0:
	case p.names["EVAL"] != "":
		call = resp.EncodeCommand(append([]string{p.names["EVAL"], expiryShiftScript}, arguments...)...)
	default:
		code := fmt.Sprintf("#!lua name=%[1]s\nredis.register_function('%[1]s', function(_, ARGV) %s end)", clockLibrary, expiryShiftScript)
		call = append(encodeLoad(code), resp.EncodeCommand(append([]string{p.names["FCALL"], clockLibrary}, arguments...)...)...)
	}
	return slices.Concat(resp.EncodeCommand("MULTI"), call, encodeLoad(encodeLibrary(clockLibrary, []string{totalShift.String()})), resp.EncodeCommand("EXEC"))
}

// addCommand records the first alternative of requirement that the server of e has.
func (p shiftPlan) addCommand(e *Engine, requirement string) (isAvailable bool) {
	for name := range strings.SplitSeq(requirement, " or ") {
		if current := e.Driver.Renames.Load().GetCurrentName(name); current != "" {
			p.names[name] = current
			return true
		}
	}
	return false
}
