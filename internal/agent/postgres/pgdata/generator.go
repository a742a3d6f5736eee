package pgdata

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"sync"

	"github.com/jackc/pgx/v5"
)

const (
	generatorStateSize = 16
	// hiddenBitCount is the number of low bits of the generator's output that random() discards.
	hiddenBitCount = 12
	// The inverses of the output's multipliers modulo 2^64.
	inverseOfFive, inverseOfNine = 0xcccccccccccccccd, 0x8e38e38e38e38e39
	outputRotation               = 7

	// maxNearDrawCount limits the searches that avoid the slower RecoverState.
	maxNearDrawCount = 1 << 14
	// IsSuccessorOf makes up to maxLinearDrawCount single steps, and then up to maxJumpCount jumps of jumpDrawCount steps.
	maxLinearDrawCount = 1 << 22
	jumpDrawCount      = 1 << 18
	maxJumpCount       = 1 << 20
)

// zeroSeedState follows setseed(0).
var zeroSeedState = GeneratorState{0xe220a8397b1dcdaf, 0x6e789e6aa1b965f4}

// GeneratorState is that of the xoroshiro128** generator behind random(). It is zero before the first use, and then starts
// from 128 random bits. Only setseed takes it off the sequence that starts there.
type GeneratorState [2]uint64

// GeneratorDraws are consecutive results of random().
type GeneratorDraws [4]float64

func decodeGeneratorState(encoded []byte) GeneratorState {
	return GeneratorState{binary.NativeEndian.Uint64(encoded), binary.NativeEndian.Uint64(encoded[8:])}
}

// computeNext returns the state after one draw. It is linear over GF(2).
func (g GeneratorState) computeNext() GeneratorState {
	sum := g[0] ^ g[1]
	return GeneratorState{bits.RotateLeft64(g[0], 24) ^ sum ^ sum<<16, bits.RotateLeft64(sum, 37)}
}

// computeDraw returns the result of random() for a state with firstWord.
func computeDraw(firstWord uint64) float64 {
	return float64(bits.RotateLeft64(firstWord*5, outputRotation)*9>>hiddenBitCount) / (1 << (64 - hiddenBitCount))
}

// solveState returns the state with firstWord whose successor has nextFirstWord. It is linear over GF(2).
func solveState(firstWord, nextFirstWord uint64) GeneratorState {
	sum := nextFirstWord ^ bits.RotateLeft64(firstWord, 24)
	return GeneratorState{firstWord, firstWord ^ sum ^ sum<<16 ^ sum<<32 ^ sum<<48}
}

// applyDraws returns the state after draws, if they are the next results of g.
func (g GeneratorState) applyDraws(draws GeneratorDraws) (next GeneratorState, isMatch bool) {
	for _, draw := range draws {
		if computeDraw(g[0]) != draw {
			return GeneratorState{}, false
		}
		g = g.computeNext()
	}
	return g, true
}

// FollowsDraws reports whether draws are among the last maxNearDrawCount results before g.
func (g GeneratorState) FollowsDraws(draws GeneratorDraws) bool {
	for range maxNearDrawCount {
		sum := bits.RotateLeft64(g[1], -37)
		g[0] = bits.RotateLeft64(g[0]^sum^sum<<16, -24)
		g[1] = sum ^ g[0]
		if _, isMatch := g.applyDraws(draws); isMatch {
			return true
		}
	}
	return false
}

// FindDraws returns the state after draws, if they are among the next maxNearDrawCount results of g.
func (g GeneratorState) FindDraws(draws GeneratorDraws) (next GeneratorState, isFound bool) {
	for drawCount := 0; drawCount < maxNearDrawCount && !isFound; drawCount, g = drawCount+1, g.computeNext() {
		next, isFound = g.applyDraws(draws)
	}
	return next, isFound
}

// RecoverState returns the state after the draws. isFound is false if they come from another generator.
//
// Each draw leaves 4,096 candidates for its first word. They form about 45 groups, whose members differ only in their top
// outputRotation bits. Those bits do not reach 14 bits of the third draw's word, which therefore rule out whole pairs of groups.
func (d GeneratorDraws) RecoverState() (state GeneratorState, isFound bool) {
	computeThird := func(first, second uint64) uint64 { return solveState(first, second).computeNext().computeNext()[0] }
	var reachedBits uint64
	for shift := range outputRotation {
		reachedBits |= computeThird(1<<(63-shift), 0) | computeThird(0, 1<<(63-shift))
	}
	firstGroups := groupCandidates(d[0], func(word uint64) uint64 { return computeThird(word, 0) &^ reachedBits })
	secondGroups := groupCandidates(d[1], func(word uint64) uint64 { return computeThird(0, word) &^ reachedBits })
	thirdGroups := groupCandidates(d[2], func(word uint64) uint64 { return word &^ reachedBits })
	for firstKey, firstWords := range firstGroups {
		for secondKey, secondWords := range secondGroups {
			if thirdGroups[firstKey^secondKey] == nil {
				continue
			}
			if state, isFound = d.searchPairs(firstWords, secondWords); isFound {
				return state, true
			}
		}
	}
	return GeneratorState{}, false
}

func (d GeneratorDraws) searchPairs(firstWords, secondWords []uint64) (state GeneratorState, isFound bool) {
	for _, first := range firstWords {
		for _, second := range secondWords {
			if state, isFound = solveState(first, second).applyDraws(d); isFound {
				return state, true
			}
		}
	}
	return GeneratorState{}, false
}

// groupCandidates returns each first word for which computeDraw returns draw, by its key.
func groupCandidates(draw float64, computeKey func(word uint64) uint64) map[uint64][]uint64 {
	groups, shownBits := map[uint64][]uint64{}, uint64(math.Ldexp(draw, 64-hiddenBitCount))<<hiddenBitCount
	for hiddenBits := range uint64(1 << hiddenBitCount) {
		word := bits.RotateLeft64((shownBits|hiddenBits)*inverseOfNine, -outputRotation) * inverseOfFive
		key := computeKey(word)
		groups[key] = append(groups[key], word)
	}
	return groups
}

// stateMatrix is a linear map, as the image of each bit of a GeneratorState.
type stateMatrix [128]GeneratorState

func (m *stateMatrix) mapState(state GeneratorState) GeneratorState {
	var first, second uint64
	for wordIndex, word := range state {
		for ; word != 0; word &= word - 1 {
			image := &m[64*wordIndex+bits.TrailingZeros64(word)]
			first, second = first^image[0], second^image[1]
		}
	}
	return GeneratorState{first, second}
}

// getJumpMatrix returns the map of jumpDrawCount draws.
var getJumpMatrix = sync.OnceValue(func() *stateMatrix {
	var matrix stateMatrix
	for index := range matrix {
		matrix[index][index/64] = 1 << (index % 64)
		matrix[index] = matrix[index].computeNext()
	}
	for drawCount := 1; drawCount < jumpDrawCount; drawCount *= 2 {
		previous := matrix
		for index := range matrix {
			matrix[index] = previous.mapState(previous[index])
		}
	}
	return &matrix
})

// IsSuccessorOf reports whether at most 2^38 draws lead from earlier to g, by a baby-step giant-step search.
func (g GeneratorState) IsSuccessorOf(earlier GeneratorState) bool {
	for range maxLinearDrawCount {
		if earlier == g {
			return true
		}
		earlier = earlier.computeNext()
	}
	successors, jump := make(map[GeneratorState]bool, jumpDrawCount), getJumpMatrix()
	for range jumpDrawCount {
		successors[g], g = true, g.computeNext()
	}
	for range maxJumpCount {
		if successors[earlier] {
			return true
		}
		earlier = jump.mapState(earlier)
	}
	return false
}

// findGenerator returns zero for a server with another generator.
func findGenerator(ctx context.Context, probe *pgx.Conn) (uintptr, error) {
	if _, err := probe.Exec(ctx, "SELECT setseed(0)"); err != nil {
		return 0, err
	}
	expected := binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(nil, zeroSeedState[0]), zeroSeedState[1])
	memory := privateMemory(probe.PgConn().PID())
	mappings, listErr := memory.listMappings(false)
	addresses, err := memory.findPattern(mappings, expected)
	if len(addresses) != 1 {
		return 0, errors.Join(listErr, err)
	}
	return addresses[0], nil
}
