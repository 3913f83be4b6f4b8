//go:build long

package search_test

func init() { randomPrograms, stride = 5000, 1 }
