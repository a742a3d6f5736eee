package resp

import "strings"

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
	// effectUntrack ends the one-to-one match of replies to commands.
	effectUntrack
	// The effects from here on need all of the command's arguments.

	// effectConfigure sets connection state that repeating the command restores.
	effectConfigure
	effectHello
	// effectTrack turns client-side caching on or off.
	effectTrack
	// effectReject would change the server's role or take it out of the agent's control.
	effectReject
)

func (e effect) needsArguments() bool { return e >= effectConfigure }

const (
	commandAuth    = "AUTH"
	commandClient  = "CLIENT"
	commandHello   = "HELLO"
	commandSetName = "CLIENT SETNAME"
	commandSetInfo = "CLIENT SETINFO"
)

var commandEffects = indexCommands(map[effect]string{
	effectBlock:     "BLPOP,BRPOP,BRPOPLPUSH,BLMOVE,BLMPOP,BZPOPMIN,BZPOPMAX,BZMPOP,XREAD,XREADGROUP,WAIT,WAITAOF",
	effectMulti:     "MULTI",
	effectExec:      "EXEC",
	effectDiscard:   "DISCARD",
	effectWatch:     "WATCH",
	effectUnwatch:   "UNWATCH",
	effectReset:     "RESET",
	effectScript:    "EVAL,EVAL_RO,SCRIPT LOAD",
	effectUntrack:   "SUBSCRIBE,PSUBSCRIBE,SSUBSCRIBE,UNSUBSCRIBE,PUNSUBSCRIBE,SUNSUBSCRIBE,MONITOR,CLIENT REPLY",
	effectConfigure: "AUTH,SELECT,CLIENT SETNAME,CLIENT SETINFO,CLIENT NO-EVICT,CLIENT NO-TOUCH",
	effectHello:     commandHello,
	effectTrack:     "CLIENT TRACKING",
	effectReject:    "REPLICAOF,SLAVEOF,FAILOVER,SYNC,PSYNC,REPLCONF,SHUTDOWN,CLIENT PAUSE,CLIENT UNPAUSE",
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
	// name is in upper case, and includes the subcommand of CLIENT or SCRIPT.
	name   string
	effect effect
	// arguments include the name. They are set if effect.needsArguments.
	arguments []string
	// sequence is the number of commands that the client sent before this one.
	sequence uint64
}

// classifyCommand identifies a command from its leading arguments. It reports false if it needs
// more of the argumentCount arguments.
func classifyCommand(leading [][]byte, argumentCount int) (result command, isClassified bool) {
	result.name = strings.ToUpper(string(leading[0]))
	if (result.name == commandClient || result.name == "SCRIPT") && argumentCount > 1 {
		if len(leading) < 2 {
			return result, false
		}
		result.name += " " + strings.ToUpper(string(leading[1]))
	}
	if result.effect = commandEffects[result.name]; result.effect.needsArguments() {
		if len(leading) < argumentCount {
			return result, false
		}
		for _, argument := range leading {
			result.arguments = append(result.arguments, string(argument))
		}
	}
	return result, true
}
