//go:build heavy || long

package search_test

func init() { heavy = true }
