// Package claims tries, from outside, the promises that a record under load does not reach.
// Its tests build the binary, and use only what the docs give a user. They need the tag "long".
package claims
