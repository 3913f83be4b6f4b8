//go:build !heavy && !long && !known

package heavy

// On reports whether heavy tests run.
const On = false
