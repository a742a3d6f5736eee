package session

import (
	"slices"
	"strings"
)

// effect is what a command means to the gate.
type effect int

const (
	effectNone effect = iota
	// effectBlock may wait on the server without a time limit.
	effectBlock
	effectMulti
	effectExec
	effectDiscard
	effectWatch
	effectUnwatch
	effectReset
	// effectScript loads the script in the argument after the name.
	effectScript
	// effectUntrack, if it succeeds, ends the one-to-one match of replies to commands.
	effectUntrack
	// effectSubscription adds or removes subscriptions, and has one reply for each.
	effectSubscription
	// effectScan takes a cursor and returns the next one.
	effectScan
	// effectAbortedExec is an EXEC that was made to fail, since its WATCH was on another server.
	effectAbortedExec
	// effectClientID returns the ID of the server connection.
	effectClientID
	// effectOffset is the gate's own command, from prepareOffset.
	effectOffset
	// The effects from here on need all of the command's arguments.

	// effectConfigure sets connection state that repeating the command restores.
	effectConfigure
	effectHello
	// effectTrack turns client-side caching on or off.
	effectTrack
	effectReplyMode
	// effectAdminister is classified further by classifyAdministration.
	effectAdminister
	// effectReject would change the server's role or take it out of the agent's control.
	effectReject
)

func (e effect) needsArguments() bool { return e >= effectConfigure }

const (
	commandAuth       = "AUTH"
	commandClient     = "CLIENT"
	commandHello      = "HELLO"
	commandSetName    = "CLIENT SETNAME"
	commandSetInfo    = "CLIENT SETINFO"
	commandStreamRead = "XREAD"
)

// configurationCommands change what the replicas take over from their primary.
var configurationCommands = []string{"ACL DELUSER", "ACL LOAD", "ACL SETUSER", "CONFIG SET"}

// ContainerCommands take a subcommand.
var ContainerCommands = []string{"ACL", commandClient, "CONFIG", "FUNCTION", "SCRIPT"}

var commandEffects = indexCommands(map[effect]string{
	effectBlock:        "BLPOP,BRPOP,BRPOPLPUSH,BLMOVE,BLMPOP,BZPOPMIN,BZPOPMAX,BZMPOP,XREAD,XREADGROUP,WAIT,WAITAOF",
	effectMulti:        "MULTI",
	effectExec:         "EXEC",
	effectDiscard:      "DISCARD",
	effectWatch:        "WATCH",
	effectUnwatch:      "UNWATCH",
	effectReset:        "RESET",
	effectScript:       "EVAL,EVAL_RO,SCRIPT LOAD",
	effectSubscription: "SUBSCRIBE,PSUBSCRIBE,SSUBSCRIBE,UNSUBSCRIBE,PUNSUBSCRIBE,SUNSUBSCRIBE",
	effectScan:         "SCAN,HSCAN,SSCAN,ZSCAN",
	effectClientID:     "CLIENT ID",
	effectUntrack:      "MONITOR",
	effectReplyMode:    "CLIENT REPLY",
	effectConfigure:    "AUTH,SELECT,CLIENT SETNAME,CLIENT SETINFO,CLIENT NO-EVICT,CLIENT NO-TOUCH",
	effectHello:        commandHello,
	effectTrack:        "CLIENT TRACKING",
	effectAdminister:   "CONFIG SET,FUNCTION DELETE,FUNCTION FLUSH,FUNCTION RESTORE",
	effectReject:       "REPLICAOF,SLAVEOF,FAILOVER,SYNC,PSYNC,REPLCONF,SHUTDOWN,CLIENT PAUSE,CLIENT UNPAUSE",
})

func indexCommands[Class comparable](namesByClass map[Class]string) map[string]Class {
	classes := map[string]Class{}
	for class, names := range namesByClass {
		for name := range strings.SplitSeq(names, ",") {
			classes[name] = class
		}
	}
	return classes
}

// command is a request whose reply the gate has to observe.
type command struct {
	// name is in upper case, and includes the subcommand of one of ContainerCommands.
	name   string
	effect effect
	// arguments include the name. They are set if effect.needsArguments.
	arguments []string
	// argumentCount excludes the name.
	argumentCount int
	// sequence is the number of commands that the client sent before this one.
	sequence uint64
	// size is the memory that the command occupies in Session.observed, in bytes.
	size int
}

// classifyCommand identifies a command from its leading arguments. It reports false if it needs
// more of the argumentCount arguments.
func (s *Session) classifyCommand(leading [][]byte, argumentCount int) (result command, isClassified bool) {
	result.name, result.argumentCount = s.renames.GetOriginalName(string(leading[0])), argumentCount-1
	if slices.Contains(ContainerCommands, result.name) && argumentCount > 1 {
		if len(leading) < 2 {
			return result, false
		}
		result.name += " " + strings.ToUpper(string(leading[1]))
	}
	result.effect = commandEffects[result.name]
	switch {
	case result.effect == effectAdminister && !s.driver.HoldsData:
		result.effect = effectNone
	case result.effect == effectScan:
		return result, len(leading) >= min(getCursorIndex(result.name)+1, argumentCount)
	case result.effect.needsArguments():
		if len(leading) < argumentCount {
			return result, false
		}
		for _, argument := range leading {
			result.arguments = append(result.arguments, string(argument))
		}
	}
	if result.effect == effectAdminister {
		result.effect = classifyAdministration(result.name, result.arguments[2:])
	}
	return result, true
}

// MarkerLibrary is the function library by which an election ranks the copies of a Redis that holds data.
const MarkerLibrary = "siteshift_marker"

var protectedNames = []string{"appendonly", "appendfsync", "no-appendfsync-on-rewrite", "propagation-error-behavior", MarkerLibrary}

// classifyAdministration rejects a command that changes a setting or library on which confirmed writes depend.
func classifyAdministration(name string, arguments []string) effect {
	if name == "FUNCTION FLUSH" || name == "FUNCTION RESTORE" {
		return effectReject
	}
	for nameAndValue := range slices.Chunk(arguments, 2) {
		if slices.Contains(protectedNames, strings.ToLower(nameAndValue[0])) {
			return effectReject
		}
	}
	return effectNone
}
