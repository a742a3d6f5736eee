package pgwire

import (
	"bytes"
	"hash/maphash"
	"slices"
)

// maxKeyInputSize bounds the requests that one transaction key covers.
const maxKeyInputSize = 4 << 10

var transactionKeySeed = maphash.MakeSeed()

// ComputeTransactionKey identifies the kind of transaction that input starts, by the login parameters
// and by the statements of its first round trip without their constants. It consumes nothing.
func (s *Session) ComputeTransactionKey(input []byte) uint64 {
	var key maphash.Hash
	key.SetSeed(transactionKeySeed)
	// Drivers send the login parameters in any order.
	var login nameHash
	for field := range bytes.SplitSeq(s.state.StartupPacket, []byte{0}) {
		login += hashName(field)
	}
	maphash.WriteComparable(&key, login)
	var requests framer
	for input = input[:min(len(input), maxKeyInputSize)]; len(input) > 0; {
		size, part, err := requests.scanFragment(input)
		if input = input[size:]; err != nil || isAnsweredByReady(part.kind) {
			input = nil
		}
		new(scanner).scanStatements(s.findStatementText(part), false, func(statement *codeSummary) {
			for _, name := range statement.references {
				maphash.WriteComparable(&key, name)
			}
		})
	}
	return key.Sum64()
}

// findStatementText returns the SQL that a request defines or runs. For a statement that was prepared
// after the last capture, it returns the name.
func (s *Session) findStatementText(request fragment) []byte {
	first, rest, _ := bytes.Cut(request.body, []byte{0})
	second, _, _ := bytes.Cut(rest, []byte{0})
	switch request.kind {
	case requestQuery:
		return first
	case requestParse:
		return second
	case requestBind:
		if index := slices.IndexFunc(s.state.Statements, func(statement preparedStatement) bool { return statement.Name == string(second) }); index >= 0 {
			return []byte(s.state.Statements[index].Text)
		}
		return second
	}
	return nil
}
