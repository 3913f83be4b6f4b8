//go:build long

package runs

const modelSeeds = 300
