package session

import (
	_ "embed"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/domain"
)

// The gate cannot tell which argument or result of a script is a cursor. Lua code that may scan therefore gets a
// prefix, whose local redis.call and redis.pcall tag cursors as the gate does. The prefix adds no line. Code that may call
// redis.set_repl gets it too: the local one has no effect, since a write that is not replicated would be confirmed and then lost.
const prefixStart, prefixEnd = "--[[siteshift]] ", " --[[/siteshift]]"

//go:embed cursorprefix.lua
var cursorPrefixCode string

// callPattern matches each use of call or pcall, and captures its command if that is one plain literal.
var callPattern = regexp.MustCompile(`call\b(\s*\(\s*(?:'[\w.|-]+'|"[\w.|-]+")\s*[,)])?`)

// apiPattern matches each use of a table that leads to set_repl, and captures the field that a plain access names.
var apiPattern = regexp.MustCompile(`\b(?:redis|server|_G)\b(\s*\.\s*\w+)?`)

// indirectionPattern matches the functions that compile code or return the global table. The prefix replaces them too.
var indirectionPattern = regexp.MustCompile(`\b(?:loadstring|load|getfenv)\b`)

// mayLimitReplication also reports an alias of the table, a computed field, and computed code.
func mayLimitReplication(code string) bool {
	return strings.Contains(code, "set_repl") || indirectionPattern.MatchString(code) || slices.ContainsFunc(apiPattern.FindAllStringSubmatch(code, -1), func(match []string) bool {
		return match[1] == "" || strings.HasPrefix(match[0], "_G")
	})
}

// hasComputedCall also reports the definition of an alias.
func hasComputedCall(code string) bool {
	return slices.ContainsFunc(callPattern.FindAllStringSubmatchIndex(code, -1), func(match []int) bool { return match[2] < 0 })
}

// CursorPrefix makes Lua code tag its cursors with one epoch. The zero value only removes an earlier prefix.
type CursorPrefix struct {
	Epoch   domain.Epoch
	Renames *Renames
}

// RewriteScript returns the text that the server is given for a script.
func (p CursorPrefix) RewriteScript(code string) string { return p.rewriteCode(code, false, false) }

// RewriteLibrary returns the code that the server is given for a function library.
func (p CursorPrefix) RewriteLibrary(code string) string { return p.rewriteCode(code, true, false) }

// rewriteCode takes only the head of the code if isPartial.
func (p CursorPrefix) rewriteCode(code string, isLibrary, isPartial bool) string {
	var shebang string
	if strings.HasPrefix(code, "#!") {
		if shebang = code[:strings.IndexByte(code, '\n')+1]; !strings.HasPrefix(strings.ToLower(shebang), "#!lua") {
			return code
		}
	}
	body := code[len(shebang):]
	if _, rest, hasEnd := strings.Cut(body, prefixEnd); hasEnd && strings.HasPrefix(body, prefixStart) {
		body = rest
	}
	var cursorIndexes strings.Builder
	mayScan, upperCaseBody := isPartial || hasComputedCall(body), strings.ToUpper(body)
	for _, name := range []string{"SCAN", "HSCAN", "SSCAN", "ZSCAN"} {
		currentName := p.Renames.GetCurrentName(name)
		fmt.Fprintf(&cursorIndexes, "[%q]=%d,", currentName, getCursorIndex(name)+1)
		mayScan = mayScan || currentName != "" && strings.Contains(upperCaseBody, currentName)
	}
	if p.Epoch == 0 || !mayScan && !mayLimitReplication(body) {
		return shebang + body
	}
	return fmt.Sprintf("%s%s%s(%d,%d,{%s},%t);%s%s", shebang, prefixStart, strings.Join(strings.Fields(cursorPrefixCode), " "),
		getCursorTag(p.Epoch)<<cursorBitCount, 1<<cursorBitCount, &cursorIndexes, isLibrary, prefixEnd, body)
}
