package session

import (
	"strconv"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/resp"
)

var commandAccesses = indexCommands(map[driver.Access]string{
	driver.AccessRead:   "GET,GETEX,MGET,EXISTS,HGET,HMGET,HGETALL,HVALS,SMEMBERS,LRANGE,ZRANGE,ZREVRANGE,ZRANGEBYSCORE,JSON.GET",
	driver.AccessFill:   "SET,SETEX,PSETEX,SETNX,MSET,HSET,HMSET,SADD,LPUSH,RPUSH,ZADD,JSON.SET",
	driver.AccessScript: "EVAL,EVAL_RO,EVALSHA,EVALSHA_RO,FCALL,FCALL_RO",
})

// PeekKeys implements driver.KeyPeeker.
func (s *Session) PeekKeys(input []byte) (access driver.Access, keys [][]byte) {
	if s.isInRequest() {
		return driver.AccessNone, nil
	}
	arguments := peekArguments(input)
	if len(arguments) < 2 {
		return driver.AccessNone, nil
	}
	name := s.renames.GetOriginalName(string(arguments[0]))
	access = commandAccesses[name]
	switch {
	case access == driver.AccessNone, access == driver.AccessScript && len(arguments) < 3:
		return driver.AccessNone, nil
	case access == driver.AccessScript:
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

// peekArguments returns the whole arguments of the command that begins input, unless that is inline.
func peekArguments(input []byte) (arguments [][]byte) {
	argumentCount, offset, err := resp.ParseLengthLine(input, '*')
	for err == nil && len(arguments) < argumentCount {
		var argument []byte
		var size int
		argument, size, err = resp.ParseBulkString(input[offset:])
		if err == nil {
			arguments, offset = append(arguments, argument), offset+size
		}
	}
	return arguments
}
