//go:build long

package store_test

func init() { damageSamples = 600 }
