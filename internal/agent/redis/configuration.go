package redis

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	goredis "github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/internal/domain"
)

// hostSettingPattern matches the settings that are not carried: those that describe a host, and those that
// the agent controls under an alias.
var hostSettingPattern = regexp.MustCompile(`^(bind|tls-|rdma-|cluster-|unixsocket|syslog-|oom-score-|replica-announce-|availability-zone|debug-context)|` +
	`slave|cpulist$|^(master|primary)(auth|user)$|^(logfile|aclfile|dbfilename|appenddirname|appendfilename|supervised|socket-mark-id|replicaof|requirepass)$`)

// configuration is what Redis does not replicate, and every replica takes over from the primary.
type configuration struct {
	// Version grows with each change on a primary.
	Version uint64 `json:"version,omitempty"`
	// Release is the primary's product, major and minor version.
	Release string `json:"release,omitempty"`
	// Renames and Modules hold the arguments of each rename-command and loadmodule.
	Renames  [][]string        `json:"renames,omitempty"`
	Modules  [][]string        `json:"modules,omitempty"`
	Settings map[string]string `json:"settings,omitempty"`
	// Users maps a name to its ACL rules.
	Users map[string]string `json:"users,omitempty"`
	// OriginalSettings are the adopted primary's values of the settings that the agent controls, without passwords.
	OriginalSettings map[string]string `json:"original_settings,omitempty"`
	// InheritedOrigins are those that the data has had before its present one.
	InheritedOrigins []uint64 `json:"inherited_origins,omitempty"`
}

// upstreamConfiguration is the engine's part of an engine.Description.
type upstreamConfiguration struct {
	configuration
	// Password is the upstream's own, which differs from the downstream's while the agents restart for a new one.
	Password *string `json:"password,omitempty"`
	// DataTime is the reading of a dataClock, if the upstream has one.
	DataTime time.Time `json:"data_time,omitzero"`
	// LaggingRank is the result of readLaggingRank. Release 8fd8432b omits it.
	LaggingRank *domain.Position `json:"lagging_rank,omitempty"`
}

// decodeConfiguration returns the zero value for an upstream that sends none.
func decodeConfiguration(encoded json.RawMessage) (decoded upstreamConfiguration, err error) {
	if len(encoded) > 0 {
		err = json.Unmarshal(encoded, &decoded)
	}
	return decoded, err
}

// readConfiguration returns the configuration of the running server, without the settings that the agent or
// the inventory give to each replica.
func (e *Engine) readConfiguration(ctx context.Context) (current configuration, err error) {
	pipeline := e.client.Pipeline()
	settings, users, modules := pipeline.ConfigGet(ctx, "*"), pipeline.ACLList(ctx), pipeline.Do(ctx, "MODULE", "LIST")
	server := goredis.NewInfoCmd(ctx, "INFO", "server")
	_ = pipeline.Process(ctx, server)
	_, _ = pipeline.Exec(ctx)
	err = cmp.Or(settings.Err(), users.Err())
	// While the server is loading, or if MODULE is disabled, the modules are those that it was started with.
	if _, isRefused := errors.AsType[goredis.Error](modules.Err()); !isRefused {
		err = cmp.Or(err, modules.Err())
	}
	if err != nil {
		return current, fmt.Errorf("read the server's configuration: %w", err)
	}
	// The running server's value can differ from the stored one and from the inventory's.
	maxClients, _ := strconv.Atoi(settings.Val()["maxclients"])
	e.Driver.Slots.SetMaxClients(maxClients)
	current = e.carried.get().configuration
	current.Release = cmp.Or(releasePattern.FindString(getServerVersion(server.Val()["Server"])), current.Release)
	current.Settings, current.Users = e.selectCarriedSettings(settings.Val()), map[string]string{}
	for _, line := range users.Val() {
		name, rules, _ := strings.Cut(strings.TrimPrefix(line, "user "), " ")
		current.Users[name] = rules
	}
	if list, err := modules.Slice(); err == nil {
		current.Modules = parseModules(list)
	}
	if original := e.Management.Get().Original; original != nil && original.Primary == e.Agent.Name {
		current.OriginalSettings = maps.Clone(original.Replaced)
		maps.DeleteFunc(current.OriginalSettings, func(name, _ string) bool { return slices.Contains(secretSettingNames, name) || name == "masteruser" })
	}
	return current, nil
}

func (e *Engine) selectCarriedSettings(settings map[string]string) map[string]string {
	own, selected := e.buildSettings(), maps.Clone(settings)
	maps.DeleteFunc(selected, func(name, _ string) bool {
		_, isOwn := own[name]
		return isOwn || slices.Contains(secondChannelSettingNames, name) || hostSettingPattern.MatchString(name)
	})
	return selected
}

// parseModules returns the path and the arguments of each element of the reply to MODULE LIST.
func parseModules(list []any) (modules [][]string) {
	for _, element := range list {
		fields, _ := element.([]any)
		var module []string
		for field := range slices.Chunk(fields, 2) {
			if arguments, isList := field[1].([]any); isList && field[0] == "args" {
				for _, argument := range arguments {
					module = append(module, fmt.Sprint(argument))
				}
			} else if field[0] == "path" {
				module = slices.Insert(module, 0, fmt.Sprint(field[1]))
			}
		}
		if len(module) > 0 && strings.Contains(module[0], "/") { // a built-in module has no file
			modules = append(modules, module)
		}
	}
	slices.SortFunc(modules, slices.Compare)
	return modules
}

// applyConfiguration changes the running server's settings and users to those of expected. It returns the
// settings that only a start can change, and skips those that the server's version does not have.
func (e *Engine) applyConfiguration(ctx context.Context, expected configuration) (startSettings map[string]string, err error) {
	current, err := e.readConfiguration(ctx)
	if err != nil {
		return nil, err
	}
	startSettings = map[string]string{}
	var failures []error
	for name, value := range expected.Settings {
		if actual, isKnown := current.Settings[name]; !isKnown || actual == value {
			continue
		}
		if err := e.client.ConfigSet(ctx, name, value).Err(); needsStart(err) {
			startSettings[name] = value
		} else if err != nil {
			failures = append(failures, fmt.Errorf("CONFIG SET %s: %w", name, err))
		}
	}
	return startSettings, errors.Join(errors.Join(failures...), e.applyUsers(ctx, current.Users, expected.Users))
}

// needsStart reports whether CONFIG SET has refused a setting that a configuration file may hold.
func needsStart(err error) bool {
	return err != nil && (strings.Contains(err.Error(), "immutable config") || strings.Contains(err.Error(), "protected config"))
}

func (e *Engine) applyUsers(ctx context.Context, current, expected map[string]string) error {
	pipeline := e.client.Pipeline()
	for name, rules := range expected {
		if current[name] == rules {
			continue
		}
		arguments := strings.Fields("reset " + rules)
		if password := e.getPassword(); name == "default" && password != "" {
			arguments = append(arguments, "on", ">"+password) // the agent logs in with its own inventory's password
		} else if name == "default" {
			arguments = append(arguments, "on", "nopass")
		}
		pipeline.ACLSetUser(ctx, name, arguments...)
	}
	for name := range current {
		if _, isExpected := expected[name]; !isExpected {
			pipeline.ACLDelUser(ctx, name)
		}
	}
	if _, err := pipeline.Exec(ctx); err != nil {
		return fmt.Errorf("create the primary's users: %w", err)
	}
	return nil
}
