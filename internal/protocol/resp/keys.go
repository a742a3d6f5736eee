package resp

import (
	"strconv"
	"strings"
)

// Access is how a command uses the keys of a cache.
type Access int

// The kinds of access.
const (
	AccessNone Access = iota
	AccessRead
	AccessFill
	// AccessScript may do either.
	AccessScript
)

var commandAccesses = indexCommands(map[Access]string{
	AccessRead:   "GET,GETEX,MGET,EXISTS,HGET,HMGET,HGETALL,HVALS,SMEMBERS,LRANGE,ZRANGE,ZREVRANGE,ZRANGEBYSCORE,JSON.GET",
	AccessFill:   "SET,SETEX,PSETEX,SETNX,MSET,HSET,HMSET,SADD,LPUSH,RPUSH,ZADD,JSON.SET",
	AccessScript: "EVAL,EVAL_RO,EVALSHA,EVALSHA_RO,FCALL,FCALL_RO",
})

// PeekKeys returns those keys of the next command that are complete in input, and consumes nothing.
func (s *Session) PeekKeys(input []byte) (access Access, keys [][]byte) {
	if s.isInRequest() {
		return AccessNone, nil
	}
	argumentCount, offset, err := parseLengthLine(input, '*')
	var arguments [][]byte
	for err == nil && len(arguments) < argumentCount {
		var argument []byte
		var size int
		if argument, size, err = parseBulkString(input[offset:]); err == nil {
			arguments, offset = append(arguments, argument), offset+size
		}
	}
	if len(arguments) < 2 {
		return AccessNone, nil
	}
	name := strings.ToUpper(string(arguments[0]))
	switch access = commandAccesses[name]; {
	case access == AccessNone, access == AccessScript && len(arguments) < 3:
		return AccessNone, nil
	case access == AccessScript:
		keyCount, _ := strconv.Atoi(string(arguments[2]))
		return access, arguments[3:][:min(max(keyCount, 0), len(arguments)-3)]
	case name == "MGET" || name == "EXISTS":
		return access, arguments[1:]
	case name == "MSET":
		for index := 1; index < len(arguments); index += 2 {
			keys = append(keys, arguments[index])
		}
		return access, keys
	}
	return access, arguments[1:2]
}
