package hba

import (
	"regexp"
	"slices"
	"strings"
)

var (
	// tokenPattern matches a comment, or a token, any part of which may be quoted.
	tokenPattern = regexp.MustCompile(`#.*|(?:"[^"]*"?|[^ \t\r,"#])+`)
	keywords     = []string{"all", "sameuser", "samerole", "samegroup", "samehost", "samenet", "replication"}
)

// joinContinuedLines returns the text of the rule that starts at lineNumber, which counts from 1.
func joinContinuedLines(lines []string, lineNumber int) string {
	var text strings.Builder
	for _, line := range lines[min(lineNumber-1, len(lines)):] {
		line, isContinued := strings.CutSuffix(strings.TrimRight(line, "\r"), `\`)
		text.WriteString(line)
		if !isContinued {
			break
		}
	}
	return text.String()
}

// hasAmbiguousToken reports whether the rule in text has a meaning that pg_hba_file_rules does not show.
// The view omits the opening quote that turns a keyword into a name.
func hasAmbiguousToken(text string) bool {
	return slices.ContainsFunc(tokenPattern.FindAllString(text, -1), func(token string) bool {
		value := strings.ReplaceAll(token, `"`, "")
		return token[0] == '"' && (slices.Contains(keywords, value) || strings.HasPrefix(value, "+"))
	})
}

func hasToken(text, expected string) bool {
	return slices.ContainsFunc(tokenPattern.FindAllString(text, -1), func(token string) bool { return strings.ReplaceAll(token, `"`, "") == expected })
}

// listIncludedNames returns the files and directories that content names, by @ or by a directive.
func listIncludedNames(content string) (names []string) {
	for line := range strings.SplitSeq(strings.NewReplacer("\\\r\n", "", "\\\n", "").Replace(content), "\n") {
		tokens := tokenPattern.FindAllString(line, -1)
		for index, token := range tokens {
			if token[0] == '@' || index == 1 && strings.HasPrefix(tokens[0], "include") {
				names = append(names, strings.ReplaceAll(strings.TrimPrefix(token, "@"), `"`, ""))
			}
		}
	}
	return names
}
