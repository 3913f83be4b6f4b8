package overlay

import (
	"cmp"
	"errors"
	"fmt"
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The product is rewritten in three ways. No line moves, so a stack trace names the real ones.
//
//   - Each constant of constants.txt becomes a variable that the seed draws.
//   - Each branch notes that it was reached. There and before each lock, the seed may let
//     another goroutine run, as Go's own scheduler might.
//   - Each watched function shows its arguments to the checks from inside.

const constantsFile = "internal/lab/sim/overlay/constants.txt"

// The product is every package below these folders, but for those that test it.
var productFolders, testingFolders = []string{"client", "internal"}, []string{"internal/lab", "internal/model"}

// watched lists the functions that package world watches. Like the constants they are
// found by name, in whichever package, with PACKAGE. in front if two have the name.
var watched = []string{
	"replica.Start", "Replica.BeginFlush", "Replica.EndFlush", "Message.encode", "withBit",
	"host.startReplica", "newMemory", "Group.ReadPage", "Store.SetMeta", "openRollbackCounter", "admission.trade", "newGroup", "processMemoryIsShort",
	"socket.Inspect", "node.newNode", "Table.count", "Table.Ingest", "Replica.EndIngest", "standIns.raise", "lateness.add", "starvation.update", "Replica.NextTurn",
}

// Branch is a function's body, or a place that an if, a switch or a select leads to.
type Branch struct {
	File string // from the repository's root
	Line int
	Text string // of that line
}

// constant is a line of constants.txt.
type constant struct{ name, kind, values string }

// rewriter rewrites one package.
type rewriter struct {
	folder, name string
	files        []*file
	branches     []Branch
	found        map[string]int // how often each listed name has been met, in all packages
}

// listedAs returns the form in which a list has a name of this package, and counts the find.
func (r *rewriter) listedAs(name string) (string, bool) {
	for _, form := range []string{r.name + "." + name, name} {
		if _, listed := r.found[form]; listed {
			r.found[form]++
			return form, true
		}
	}
	return "", false
}

// file is a source file with the changes to make to it.
type file struct {
	path, text string
	syntax     *ast.File
	edits      []edit
	appended   string
}

// edit replaces so many bytes at a position.
type edit struct {
	at     token.Pos
	length int
	text   string
}

func (s sources) rewriteProduct(root, table string) (map[string][]Branch, error) {
	constants, err := parseConstants(table)
	if err != nil {
		return nil, err
	}
	branches, found := map[string][]Branch{}, map[string]int{}
	for _, name := range slices.AppendSeq(slices.Clone(watched), maps.Keys(constants)) {
		found[name] = 0
	}
	visit := func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		} else if entry.Name() == "testdata" || slices.Contains(testingFolders, filepath.ToSlash(dir[len(root)+1:])) {
			return fs.SkipDir
		}
		r, err := s.load(root, dir)
		if r == nil {
			return err
		}
		r.found = found
		r.drawConstants(constants)
		for _, f := range r.files {
			r.markBranches(f)
			r.watch(f)
			s[f.path] = strongly.Replace(f.edited())
		}
		s[filepath.Join(dir, "simulated.go")] = fmt.Sprintf(glue, r.name, module, len(r.branches), r.folder)
		branches[r.folder] = r.branches
		return nil
	}
	for _, folder := range productFolders {
		if err := filepath.WalkDir(filepath.Join(root, folder), visit); err != nil {
			return nil, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(found)) {
		if list := constantsFile; found[name] != 1 {
			if slices.Contains(watched, name) {
				list = "internal/lab/sim/overlay/rewrite.go and internal/lab/sim/world/inside.go"
			}
			err = errors.Join(err, fmt.Errorf("the source has %q %d times, and not once: correct it in %s", name, found[name], list))
		}
	}
	return branches, err
}

// glue is added to each package, so that its own files need no new import.
const glue = `package %s

import simhook "%s/internal/lab/sim/hook"

var simReached [%d]byte

func init() { simhook.Reached[%q] = simReached[:] }

func simBranch(i int) { simReached[i] = 1; simhook.Step() }

func simStep() { simhook.Step() }

func simWatch(function string, arguments ...any) func() { return simhook.Watcher(function, arguments...) }

func simConstant[T simhook.Integer](name string, shipped T, others ...int64) T {
	return simhook.Constant(name, shipped, others...)
}
`

// parseConstants returns the lines by name.
func parseConstants(table string) (map[string]constant, error) {
	constants := map[string]constant{}
	for line := range strings.Lines(table) {
		words := strings.Fields(line)
		if len(words) == 0 || words[0] == "#" {
			continue
		}
		if len(words) < 3 {
			return nil, fmt.Errorf("%s: want a name, a type and values, not %q", constantsFile, line)
		}
		values := words[2:]
		for i, value := range values {
			if d, err := time.ParseDuration(value); err == nil {
				values[i] = strconv.FormatInt(int64(d), 10)
			}
		}
		constants[strings.TrimSuffix(words[0], "!")] = constant{words[0], strings.TrimPrefix(words[1], "-"), strings.Join(values, ", ")}
	}
	return constants, nil
}

// load parses the package in dir, and returns nil if there is none.
func (s sources) load(root, dir string) (*rewriter, error) {
	pkg, err := build.ImportDir(dir, 0)
	if _, empty := errors.AsType[*build.NoGoError](err); empty || err == nil && len(pkg.GoFiles) == 0 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	r := &rewriter{folder: filepath.ToSlash(dir[len(root)+1:]), name: pkg.Name}
	for _, name := range pkg.GoFiles {
		f := &file{path: filepath.Join(dir, name)}
		if f.text, err = s.read(f.path); err != nil {
			return nil, err
		}
		// With a set of its own, each position in a file is its offset plus one.
		if f.syntax, err = parser.ParseFile(token.NewFileSet(), f.path, f.text, parser.SkipObjectResolution); err != nil {
			return nil, err
		}
		r.files = append(r.files, f)
	}
	return r, nil
}

// drawConstants turns the package's listed constants into variables, and then those that are
// computed from them.
func (r *rewriter) drawConstants(listed map[string]constant) {
	variable := map[string]bool{}
	for before := -1; before < len(variable); {
		before = len(variable)
		r.eachValue(func(f *file, keyword token.Token, name *ast.Ident, kind, value ast.Expr) {
			if keyword == token.VAR || variable[name.Name] {
				return
			}
			form, drawn := r.listedAs(name.Name)
			if !drawn && !mentions(value, variable) {
				return
			}
			c := listed[form]
			initial := fmt.Sprintf("%s(%s)", cmp.Or(c.kind, f.source(kind)), f.source(value))
			if drawn {
				initial = fmt.Sprintf("simConstant(%q, %s, %s)", c.name, initial, c.values)
			}
			f.edits = append(f.edits, edit{name.Pos(), len(name.Name), "_"}, edit{value.Pos(), len(f.source(value)), "0"})
			f.appended += fmt.Sprintf("var %s = %s\n", name.Name, initial)
			variable[name.Name] = true
		})
	}
	// The fields of a variable are listed as VARIABLE.FIELD.
	r.eachValue(func(f *file, keyword token.Token, name *ast.Ident, _, _ ast.Expr) {
		for _, field := range slices.Sorted(maps.Keys(listed)) {
			if keyword == token.VAR && strings.HasPrefix(field, name.Name+".") {
				f.appended += fmt.Sprintf("func init() { %s = simConstant(%[1]q, %[1]s, %s) }\n", field, listed[field].values)
				r.found[field]++
			}
		}
	})
}

// eachValue visits the package's constants and variables that are declared with a value.
func (r *rewriter) eachValue(visit func(f *file, keyword token.Token, name *ast.Ident, kind, value ast.Expr)) {
	for _, f := range r.files {
		for _, decl := range f.syntax.Decls {
			block, ok := decl.(*ast.GenDecl)
			for i := 0; ok && i < len(block.Specs); i++ {
				if spec, ok := block.Specs[i].(*ast.ValueSpec); ok {
					for j, value := range spec.Values {
						visit(f, block.Tok, spec.Names[j], spec.Type, value)
					}
				}
			}
		}
	}
}

func mentions(value ast.Expr, names map[string]bool) bool {
	for node := range ast.Preorder(value) {
		if name, ok := node.(*ast.Ident); ok && names[name.Name] {
			return true
		}
	}
	return false
}

func (r *rewriter) markBranches(f *file) {
	lines := strings.Split(f.text, "\n")
	mark := func(opening token.Pos) {
		line := strings.Count(f.text[:opening-1], "\n")
		f.edits = append(f.edits, edit{opening + 1, 0, fmt.Sprintf(" simBranch(%d);", len(r.branches))})
		r.branches = append(r.branches, Branch{path.Join(r.folder, filepath.Base(f.path)), line + 1, strings.TrimSpace(lines[line])})
	}
	for node := range ast.Preorder(f.syntax) {
		switch n := node.(type) {
		case *ast.FuncDecl:
			if n.Body != nil {
				mark(n.Body.Lbrace)
			}
		case *ast.IfStmt:
			mark(n.Body.Lbrace)
			if otherwise, ok := n.Else.(*ast.BlockStmt); ok {
				mark(otherwise.Lbrace)
			}
		case *ast.CaseClause:
			mark(n.Colon)
		case *ast.CommClause:
			mark(n.Colon)
		case *ast.BlockStmt:
			for _, statement := range n.List {
				if _, call := statement.(*ast.ExprStmt); call && strings.HasSuffix(strings.ToLower(f.source(statement)), "lock()") {
					f.edits = append(f.edits, edit{statement.Pos(), 0, "simStep(); "}, edit{statement.End(), 0, "; simStep()"})
				}
			}
		}
	}
}

// watch rewrites those of the watched functions that the file has.
func (r *rewriter) watch(f *file) {
	for _, decl := range f.syntax.Decls {
		fn, ok := decl.(*ast.FuncDecl)
		if !ok {
			continue
		}
		name, fields := fn.Name.Name, fn.Type.Params.List
		if fn.Recv != nil {
			name, fields = strings.TrimPrefix(f.source(fn.Recv.List[0].Type), "*")+"."+name, slices.Concat(fn.Recv.List, fields)
		}
		form, listed := r.listedAs(name)
		if !listed {
			continue
		}
		arguments := ""
		if results := fn.Type.Results; results != nil {
			fields = slices.Concat(fields, results.List)
			if !results.Opening.IsValid() {
				f.edits = append(f.edits, edit{results.Pos(), 0, "("}, edit{results.End(), 0, ")"})
			}
		}
		for i, field := range fields {
			if len(field.Names) == 0 {
				f.edits = append(f.edits, edit{field.Pos(), 0, fmt.Sprint("simResult", i, " ")})
				arguments += fmt.Sprint(", &simResult", i)
			}
			for _, argument := range field.Names {
				if argument.Name != "_" {
					arguments += ", &" + argument.Name
				}
			}
		}
		f.edits = append(f.edits, edit{fn.Body.Lbrace + 1, 0, fmt.Sprintf(" defer simWatch(%q%s)();", form, arguments)})
	}
}

func (f *file) source(node ast.Node) string {
	if node == nil {
		return ""
	}
	return f.text[node.Pos()-1 : node.End()-1]
}

func (f *file) edited() string {
	slices.SortStableFunc(f.edits, func(a, b edit) int { return cmp.Compare(a.at, b.at) })
	var out strings.Builder
	copied := 0
	for _, e := range f.edits {
		out.WriteString(f.text[copied : e.at-1])
		out.WriteString(e.text)
		copied = int(e.at) - 1 + e.length
	}
	return out.String() + f.text[copied:] + f.appended
}

// strongly replaces the product's weak pointers, by which a run would depend on when garbage is collected.
var strongly = strings.NewReplacer("weak.Pointer[", "weak.Strong[", "weak.Make(", "weak.MakeStrong(")
