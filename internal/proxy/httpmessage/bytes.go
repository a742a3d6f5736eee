package httpmessage

// ByteSet is a table with an entry for each byte.
type ByteSet [256]bool

// TokenBytes marks the bytes of a field name.
var TokenBytes = NewByteSet("!#$%&'*+-.^_`|~")

// NewByteSet returns the ASCII letters and digits, and the bytes of others.
func NewByteSet(others string) (set ByteSet) {
	for _, character := range []byte(others + "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ") {
		set[character] = true
	}
	return set
}

// CountPrefix returns the length of the longest prefix of text that has only bytes of s.
func (s *ByteSet) CountPrefix(text string) int {
	for index := range len(text) {
		if !s[text[index]] {
			return index
		}
	}
	return len(text)
}

// CountPrintablePrefix returns the index of the first ASCII control character of text, or its length. It tests eight bytes at once.
func CountPrintablePrefix(text string) (size int) {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; size+8 <= len(text); size += 8 {
		b := text[size : size+8]
		word := uint64(b[0]) | uint64(b[1])<<8 | uint64(b[2])<<16 | uint64(b[3])<<24 | uint64(b[4])<<32 | uint64(b[5])<<40 | uint64(b[6])<<48 | uint64(b[7])<<56
		// A subtraction borrows from a byte that is below a space, or that was DEL before the exclusive or.
		if ((word-' '*ones)|((word^(0x7f*ones))-ones))&^word&highBits != 0 {
			break
		}
	}
	for size < len(text) && text[size] >= ' ' && text[size] != 0x7f {
		size++
	}
	return size
}

// IsPrintable reports whether text has no ASCII control character.
func IsPrintable(text string) bool { return CountPrintablePrefix(text) == len(text) }
