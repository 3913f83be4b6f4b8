// Package textfile reads the files that people edit and copy: certificates, tokens, the cluster file and the access file.
package textfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read returns a file's text in UTF-8, with \n for line ends. A byte order mark, as Windows tools write,
// says how the file is encoded, and is dropped.
func Read(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err == nil {
		content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	}
	return []byte(lineEnds.Replace(string(content))), err
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// DecodeYAML takes all of a text, or refuses it, as for a field that the target does not have. The target must have no
// field of a floating-point type. The errors speak of the file, and not of Go's types.
func DecodeYAML(text []byte, target any) error {
	document, err := plainDocument(text)
	if err == nil {
		err = document.Decode(reflect.New(reflect.TypeOf(target).Elem()).Interface()) // which refuses a fraction for a whole number
	}
	if err == nil {
		decoder := yaml.NewDecoder(bytes.NewReader(text))
		decoder.KnownFields(true)
		err = decoder.Decode(target)
	}
	if errors.Is(err, io.EOF) {
		return errors.New("it is empty")
	}
	if mistakes, ok := errors.AsType[*yaml.TypeError](err); ok {
		for i, mistake := range mistakes.Errors {
			mistakes.Errors[i] = reword(mistake)
		}
		return errors.New(strings.Join(mistakes.Errors, "; "))
	}
	return err
}

// DecodeJSON is like DecodeYAML, for a text that is one JSON value.
func DecodeJSON(text []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(target)
	lineAt := func(offset int64) int { return 1 + bytes.Count(text[:min(int(offset), len(text))], []byte("\n")) }
	if mistake, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w; JSON has no comments, and no comma before } or ]", lineAt(mistake.Offset), err)
	}
	if mistake, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if mistake.Field == "" {
			return errors.New("expected " + describe(mistake.Type.String()))
		}
		return fmt.Errorf("in %q: expected %s", mistake.Field, describe(mistake.Type.String()))
	}
	switch end := decoder.InputOffset(); {
	case errors.Is(err, io.EOF):
		return errors.New("it is empty")
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("it is cut short, or lacks a } or ]")
	case err == nil && len(bytes.TrimSpace(text[end:])) > 0:
		return fmt.Errorf("line %d: the JSON ends here, but more text follows", lineAt(end))
	}
	return err
}

const exampleTime = "2027-01-31T12:00:00Z"

// The YAML library gives its type errors only as text.
var (
	unknownField  = regexp.MustCompile(`(?s)field (.*) not found in type .*`)
	repeatedField = regexp.MustCompile(`(?s)field (.*) already set in type .*`)
	wrongKind     = regexp.MustCompile(`(?s)^(line \d+): cannot unmarshal .* into (.*)`)
)

// reword also leaves out the value that was found, which may be a token that was pasted in the wrong place.
func reword(mistake string) string {
	if found := wrongKind.FindStringSubmatch(mistake); found != nil {
		return found[1] + ": expected " + describe(found[2])
	}
	return repeatedField.ReplaceAllString(unknownField.ReplaceAllString(mistake, `unknown field "$1"`), `the field "$1" is given twice`)
}

func describe(goType string) string {
	switch {
	case strings.HasPrefix(goType, "[]"):
		return "a list, such as [a, b]"
	case strings.HasPrefix(goType, "int"), strings.HasPrefix(goType, "uint"):
		return "a whole number, from 0"
	case strings.HasPrefix(goType, "float"):
		return "a number"
	case goType == "bool":
		return "true or false"
	case goType == "string":
		return "one value, and not a list or fields"
	case goType == "time.Time":
		return "a time, such as " + exampleTime
	}
	return "fields, each written as NAME: VALUE"
}
