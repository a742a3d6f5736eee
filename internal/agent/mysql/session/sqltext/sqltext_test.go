package sqltext

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func formatStatements(text, sqlMode string) string {
	var statements []string
	for statement := range Split(text, ParseMode(sqlMode), 6) {
		var tokens []string
		for _, token := range statement {
			tokens = append(tokens, token.Text)
		}
		statements = append(statements, strings.Join(tokens, " "))
	}
	return strings.Join(statements, " | ")
}

func TestSplitOmitsCommentsAndKeepsQuotedText(t *testing.T) {
	for _, c := range []struct{ text, sqlMode, expected string }{
		{"/* a; */ KILL -- b;\n 12 # c;\n;; DO 1--1", "", "KILL 12 | DO 1 - - 1"},
		{"/*!80000 SET @@a*/ /*! b */ /*!90000 c */ /*+ d */", "", "SET @ @ a b"},
		{`DO 'a\';' "b"";" ` + "`c\\`;d", "", `DO 'a\';' "b"";" ` + "`c\\` | d"},
		{`DO 'a\';b`, "NO_BACKSLASH_ESCAPES", `DO 'a\' | b`},
		{`DO "a\";b`, "ANSI_QUOTES", `DO "a\" | b`},
		{"a b c d e f g; 'open", "", "a b c d e f | 'open"},
	} {
		require.Equal(t, c.expected, formatStatements(c.text, c.sqlMode), c.text)
	}
}

func TestQuotedTokensHaveTheirValues(t *testing.T) {
	require.Equal(t, "a'b'\\\nq", Token{Kind: String, Text: `'a''b\'\\\n\q'`}.GetString(Mode{}))
	require.Equal(t, `a\n`, Token{Kind: String, Text: `'a\n'`}.GetString(Mode{NoBackslashEscapes: true}))
	require.Equal(t, "a`b", Token{Kind: QuotedName, Text: "`a``b`"}.GetName())
}

func TestContainsFoldIgnoresTheLetterCase(t *testing.T) {
	require.True(t, ContainsFold([]byte("x Row_Count"), "row_count"))
	require.False(t, ContainsFold([]byte("row count, row_coun"), "row_count"))
}

func FuzzTokensLieInTheirText(f *testing.F) {
	f.Add("/*!1 `a``` '\\")
	f.Fuzz(func(t *testing.T, text string) {
		for token := range Scan(text, Mode{}) {
			require.NotEmpty(t, token.Text)
			require.True(t, strings.HasPrefix(text[token.Offset:], token.Text))
			require.LessOrEqual(t, len(token.GetName())+len(token.GetString(Mode{})), len(token.Text))
		}
	})
}
