// Package layers tests the direction of imports, and that the deterministic packages reach no I/O and no clock.
package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const sourceDirectory, importPrefix = "../../internal", "quorate/internal/"

// layers lists directories below internal, lowest first. A package imports only from its own layer and lower ones.
var layers = [][]string{
	{"kv"},
	{"platform", "testutil"},
	{"raft", "wire"},
	{"state"},
	{"storage", "transport"},
	{"replica"},
	{"service"},
	{"server", "proxy"},
	{"cli", "supervisor", "bench", "launcher"},
}

// pureImports matches the packages outside this module that deterministic code may use. The gRPC and etcd
// packages supply only message types and error values.
var pureImports = regexp.MustCompile(`^(bytes|cmp|container/.*|crypto/(hmac|sha256|subtle)|encoding/.*|errors|fmt|hash/.*|iter|maps|` +
	`math|math/bits|math/rand/v2|reflect|runtime|slices|sort|strconv|strings|sync|sync/atomic|time|unicode/utf8|unique|unsafe|` +
	`quorate/api/coordinationpb|github.com/(zeebo/xxh3|google/btree)|github.com/klauspost/compress/.*|go.etcd.io/etcd/api/v3/.*|google.golang.org/(protobuf/.*|grpc/(codes|status)))$`)

// impureSelectors matches the functions of pureImports that use a clock, global randomness or a file.
var impureSelectors = regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|` +
	`rand\.(U?[Ii]nt.*|.*Float.*|N|Perm|Shuffle)|fmt\.(Print|Scan).*)$`)

type sourcePackage struct{ imports, selectors []string }

// parsePackages returns the packages below internal, without their tests, by relative path.
func parsePackages(t *testing.T) map[string]sourcePackage {
	t.Helper()
	packages := map[string]sourcePackage{}
	err := fs.WalkDir(os.DirFS(sourceDirectory), ".", func(filePath string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(filePath, ".go") || strings.HasSuffix(filePath, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join(sourceDirectory, filePath), nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		parsed := packages[path.Dir(filePath)]
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.ImportSpec:
				parsed.imports = append(parsed.imports, strings.Trim(node.Path.Value, `"`))
			case *ast.SelectorExpr:
				if qualifier, isIdentifier := node.X.(*ast.Ident); isIdentifier {
					parsed.selectors = append(parsed.selectors, qualifier.Name+"."+node.Sel.Name)
				}
			}
		}
		packages[path.Dir(filePath)] = parsed
		return nil
	})
	if err != nil || len(packages["state/fsm"].imports) == 0 {
		t.Fatalf("parsed %d packages with error %v, expected state/fsm among them", len(packages), err)
	}
	return packages
}

func isBelow(name, directory string) bool { return strings.HasPrefix(name+"/", directory+"/") }

func findLayer(t *testing.T, name string) int {
	t.Helper()
	directory, _, _ := strings.Cut(name, "/")
	layerIndex := slices.IndexFunc(layers, func(directories []string) bool { return slices.Contains(directories, directory) })
	if layerIndex < 0 {
		t.Fatalf("package %s is in no layer", name)
	}
	return layerIndex
}

func TestImportsPointToLowerLayers(t *testing.T) {
	for name, parsed := range parsePackages(t) {
		for _, importPath := range parsed.imports {
			if imported, isInternal := strings.CutPrefix(importPath, importPrefix); isInternal && findLayer(t, imported) > findLayer(t, name) {
				t.Errorf("%s imports %s, which is in a higher layer", name, imported)
			}
		}
	}
}

func TestDeterministicPackagesReachNoIOOrClock(t *testing.T) {
	packages, isVisited := parsePackages(t), map[string]bool{}
	var checkPackage func(name, importChain string)
	checkPackage = func(name, importChain string) {
		if isVisited[name] {
			return
		}
		isVisited[name] = true
		if index := slices.IndexFunc(packages[name].selectors, impureSelectors.MatchString); index >= 0 {
			t.Errorf("%s uses %s", importChain, packages[name].selectors[index])
		}
		for _, importPath := range packages[name].imports {
			if imported, isInternal := strings.CutPrefix(importPath, importPrefix); isInternal && strings.HasSuffix(imported, "pb") {
				// The state machine uses only the messages of a generated package.
				continue
			} else if isInternal {
				checkPackage(imported, importChain+" → "+imported)
			} else if !pureImports.MatchString(importPath) {
				t.Errorf("%s imports %s, which is not in pureImports", importChain, importPath)
			}
		}
	}
	for name := range packages {
		if isBelow(name, "raft") || isBelow(name, "state") {
			checkPackage(name, name)
		}
	}
}
