package gtid

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const uuid = "3e11fa47-71ca-11e1-9e33-c80aa9429562"

func TestParseReadsTagsAndLineBreaks(t *testing.T) {
	set, err := Parse("3E11FA47-71CA-11E1-9E33-C80AA9429562:1-3:7:batch:2-4,\n" + uuid + ":4-6")
	require.NoError(t, err)
	require.Equal(t, uuid+":1-7,"+uuid+":batch:2-4", set.String())
	for _, text := range []string{"x:1", uuid + ":0", uuid + ":3-2", uuid + ":1-"} {
		_, err := Parse(text)
		require.Error(t, err, text)
	}
}

func TestASetBehavesLikeAMapOfItsMembers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawSet := func(label string) (Set, map[uint64]bool) {
			set, members := Set{}, map[uint64]bool{}
			for _, number := range rapid.SliceOf(rapid.Uint64Range(1, 20)).Draw(t, label) {
				set.Add(ID{uuid, number})
				members[number] = true
			}
			return set, members
		}
		first, firstMembers := drawSet("first")
		second, secondMembers := drawSet("second")
		expected := Set{}
		for number := uint64(1); number <= 21; number++ {
			require.Equal(t, firstMembers[number], first.Contains(ID{uuid, number}))
			if firstMembers[number] && !secondMembers[number] {
				expected.Add(ID{uuid, number})
			}
		}
		require.Equal(t, expected, first.Subtract(second))
		parsed, err := Parse(first.String())
		require.NoError(t, err)
		require.Equal(t, first, parsed)
	})
}
