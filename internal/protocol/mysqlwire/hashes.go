package mysqlwire

import (
	"crypto/sha1"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// getNativeKey returns key if that is set, and otherwise the one of password. The key of an empty password is empty.
func getNativeKey(password string, key []byte) []byte {
	if key != nil || password == "" {
		return key
	}
	sum := sha1.Sum([]byte(password))
	return sum[:]
}

// RecoverNativeKey returns the SHA-1 of the password with which a client has computed proof for PluginNative, if that has one of hashes.
// A wrong proof gives a key that no server accepts, and an empty one gives nil.
func RecoverNativeKey(proof, nonce []byte, hashes []string) []byte {
	if len(proof) == 0 {
		return nil
	}
	for _, hash := range hashes {
		decoded, _ := hex.DecodeString(strings.TrimPrefix(hash, "*")) // A malformed hash matches no key.
		key := sha1.Sum(slices.Concat(nonce, decoded))
		if subtle.XORBytes(key[:], key[:], proof) == len(proof) && MatchesHash(PluginNative, hash, "", key[:]) {
			return key[:]
		}
	}
	return NewNonce()
}

// MatchesHash reports whether hash, an authentication_string of plugin, belongs to password, or to nativeKey if that is set.
func MatchesHash(plugin, hash, password string, nativeKey []byte) bool {
	const prefix, countSize, saltSize, roundsPerUnit = "$A$", 3, 20, 1000
	const headSize = len(prefix) + countSize + len("$") + saltSize
	var expected string
	switch {
	case password == "" && nativeKey == nil:
	case plugin == PluginNative:
		expected = fmt.Sprintf("*%X", sha1.Sum(getNativeKey(password, nativeKey)))
	case plugin == PluginCachingSHA2 && nativeKey == nil && len(hash) > headSize && strings.HasPrefix(hash, prefix):
		unitCount, _ := strconv.ParseUint(hash[len(prefix):][:countSize], 16, 16) // A malformed count gives another digest.
		expected = hash[:headSize] + computeSHACrypt([]byte(password), []byte(hash[headSize-saltSize:headSize]), int(unitCount)*roundsPerUnit)
	case plugin == pluginSHA256 && nativeKey == nil && len(hash) > len("$5$")+saltSize:
		const roundCount = 5000
		salt := hash[len("$5$"):][:saltSize]
		expected = "$5$" + salt + "$" + computeSHACrypt([]byte(password), []byte(salt), roundCount)
	default:
		return false
	}
	return subtle.ConstantTimeCompare([]byte(hash), []byte(expected)) == 1
}

// computeSHACrypt returns the encoded digest of the SHA-256 variant of crypt(3), without its limit on the salt.
func computeSHACrypt(password, salt []byte, roundCount int) string {
	sum := func(parts ...[]byte) []byte {
		digest := sha256.Sum256(slices.Concat(parts...))
		return digest[:]
	}
	stretch := func(digest []byte, size int) []byte { return slices.Repeat(digest, size/sha256.Size+1)[:size] }
	alternate := sum(password, salt, password)
	parts := [][]byte{password, salt, stretch(alternate, len(password))}
	for size := len(password); size > 0; size >>= 1 {
		parts = append(parts, [][]byte{password, alternate}[size&1])
	}
	digest := sum(parts...)
	password = stretch(sum(slices.Repeat(password, len(password))), len(password))
	salt = stretch(sum(slices.Repeat(salt, 16+int(digest[0]))), len(salt))
	for round := range roundCount {
		parts := [][]byte{digest, salt, password, password}
		if round%2 == 1 {
			parts[0], parts[3] = password, digest
		}
		if round%3 == 0 {
			parts[1] = nil
		}
		if round%7 == 0 {
			parts[2] = nil
		}
		digest = sum(parts...)
	}
	const alphabet = "./0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
	var encoded []byte
	appendDigits := func(value, count int) {
		for index := range count {
			encoded = append(encoded, alphabet[value>>(6*index)&0x3F])
		}
	}
	for group := range 10 {
		first := group * 21
		appendDigits(int(digest[first%30])<<16|int(digest[(first+10)%30])<<8|int(digest[(first+20)%30]), 4)
	}
	appendDigits(int(digest[31])<<8|int(digest[30]), 3)
	return string(encoded)
}
