// Package producer finds out how the programs have ended that write to this process's standard input. A pipe does not say why it has ended,
// and the shell keeps that to itself until the whole pipeline has.
package producer
