// Package api holds the definitions of Verdict's public interfaces. The Go code
// under verdict/v1 is generated from them, by the tools that tools/go.mod pins:
//
//	go generate ./api
package api

//go:generate go tool -modfile=../tools/go.mod buf lint
//go:generate go tool -modfile=../tools/go.mod buf generate
