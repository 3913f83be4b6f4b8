// Package links runs real processes behind network cards of limited speed. Its tests stand behind the tag "long".
// Package node has many more cases, on a simulated clock.
package links
