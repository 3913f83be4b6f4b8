//go:build long

package crosscheck

func init() { randomPrograms = 5000 }
