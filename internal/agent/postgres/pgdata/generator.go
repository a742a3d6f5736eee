package pgdata

import (
	"context"
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/jackc/pgx/v5"
)

const (
	generatorStateSize = 16
	// MaxDrawCount is the number of draws after which IsSeededSince no longer finds a seed.
	MaxDrawCount = 1 << 20

	// The constants of SplitMix64, and the inverses of its multipliers modulo 2^64.
	seedIncrement                   = 0x9e3779b97f4a7c15
	firstMultiplier, firstInverse   = 0xbf58476d1ce4e5b9, 0x96de1b173f119089
	secondMultiplier, secondInverse = 0x94d049bb133111eb, 0x319642b2d24d8ec3
)

// GeneratorState is that of the xoroshiro128 generator behind random(). It is zero before the first use, and then
// starts from 128 random bits. setseed instead takes two consecutive outputs of SplitMix64, so one word determines the other.
type GeneratorState [2]uint64

func decodeGeneratorState(encoded []byte) GeneratorState {
	return GeneratorState{binary.NativeEndian.Uint64(encoded), binary.NativeEndian.Uint64(encoded[8:])}
}

func mixCounter(value uint64) uint64 {
	value = (value ^ value>>30) * firstMultiplier
	value = (value ^ value>>27) * secondMultiplier
	return value ^ value>>31
}

// recoverCounter is the inverse of mixCounter.
func recoverCounter(value uint64) uint64 {
	value = (value ^ value>>31 ^ value>>62) * secondInverse
	value = (value ^ value>>27 ^ value>>54) * firstInverse
	return value ^ value>>30 ^ value>>60
}

// IsSeededSince reports whether setseed has run since the generator had the state earlier. It runs the generator backward.
func (g GeneratorState) IsSeededSince(earlier GeneratorState) bool {
	first, second := g[0], g[1]
	for drawCount := 0; drawCount <= MaxDrawCount && (first != earlier[0] || second != earlier[1]); drawCount++ {
		if mixCounter(recoverCounter(first)+seedIncrement) == second {
			return true
		}
		sum := bits.RotateLeft64(second, -37)
		first = bits.RotateLeft64(first^sum^sum<<16, -24)
		second = sum ^ first
	}
	return false
}

// findGenerator returns zero for a server with another generator.
func findGenerator(ctx context.Context, probe *pgx.Conn) (uintptr, error) {
	if _, err := probe.Exec(ctx, "SELECT setseed(0)"); err != nil {
		return 0, err
	}
	var expected []byte
	for index := range uint64(len(GeneratorState{})) {
		expected = binary.NativeEndian.AppendUint64(expected, mixCounter((index+1)*seedIncrement))
	}
	memory := privateMemory(probe.PgConn().PID())
	mappings, listErr := memory.listMappings(false)
	addresses, err := memory.findPattern(mappings, expected)
	if len(addresses) != 1 {
		return 0, errors.Join(listErr, err)
	}
	return addresses[0], nil
}
