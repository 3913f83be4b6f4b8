package internal

import (
	"go/ast"
	"slices"
	"strings"
	"testing"
)

// pureImports is all that the core may import besides itself, so it is the whole of
// what the core can reach. Only fmt could touch the world, and of that only Sprintf is allowed.
var pureImports = []string{"bytes", "cmp", "encoding/binary", "errors", "fmt", "maps", "math", "math/bits", "slices", "strconv", "strings", "google.golang.org/protobuf/encoding/protowire"}

var pure rule = func(f file) (breaches []string) {
	if f.isTest() {
		return nil
	}
	for _, spec := range f.syntax.Imports {
		path := strings.Trim(spec.Path.Value, `"`)
		if spec.Name != nil || !slices.Contains(pureImports, path) && !strings.HasPrefix(path, module+"internal/core/") {
			breaches = append(breaches, "imports "+path+"; take time, chance and I/O as arguments instead")
		}
	}
	for node := range ast.Preorder(f.syntax) {
		switch node := node.(type) {
		case *ast.GoStmt, *ast.SelectStmt, *ast.ChanType:
			breaches = append(breaches, "uses a goroutine or a channel, whose order the checker cannot choose")
		case *ast.SelectorExpr:
			if from, ok := node.X.(*ast.Ident); ok && from.Name == "fmt" && node.Sel.Name != "Sprintf" {
				breaches = append(breaches, "uses fmt."+node.Sel.Name+", and may use only Sprintf")
			}
		}
	}
	return breaches
}

func TestTheCoreHasNoClockChanceNetworkOrDisk(t *testing.T) {
	pure.holdsFor(t, readSource(t, "internal/core"))

	for _, code := range []string{
		`import "time"`, `import "math/rand/v2"`, `import "hash/maphash"`, `import "net"`, `import "os"`, `import "sync"`,
		`import "` + module + `internal/cluster/topology"`, // which has a way to all of those
		`import "fmt"; func f() { fmt.Scan() }`, `import f "fmt"`, `func f() { go f() }`,
	} {
		pure.catches(t, "internal/core/replica/new.go", code)
	}
}

var independent rule = func(f file) (breaches []string) {
	for _, path := range f.imports() {
		if strings.HasPrefix(path, module) && !strings.HasPrefix(path+"/", module+"check/") {
			breaches = append(breaches, "imports "+path+"; what is particular to Verdict belongs in internal/model")
		}
	}
	return breaches
}

func TestTheCheckerAndItsTestsImportNothingOfVerdict(t *testing.T) {
	independent.holdsFor(t, readSource(t, "check"))

	independent.catches(t, "check/search/new.go", `import "`+module+`internal/core/wire"`)
	independent.catches(t, "check/new_test.go", `import "`+module+`internal/model"`)
}
