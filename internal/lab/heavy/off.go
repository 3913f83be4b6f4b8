//go:build !heavy && !long

package heavy

// On reports whether heavy tests run.
const On = false
