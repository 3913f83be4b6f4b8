// Package internal holds no code. Its four folders are Verdict's architecture:
//
//	core     the protocol, as pure state machines
//	service  the running node around the core: sockets, timers and the disk
//	model    the core in a simulated world, for the checker
//	lab      real clusters under load and faults
//
// docs/architecture.md draws what may import what, and the tests here hold the code to it.
package internal
