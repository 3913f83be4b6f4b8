package copying

import "github.com/verdict-project/verdict/internal/core/replica"

// Car is a page's place among several that answer one pull: see host/pagetrain.go. It is only advice, and travels in the field
// that had the pull's summary.
type Car struct{ Follows, Followed bool }

const follows, followed = 1, 2

// CarOf returns the zero Car for a page that comes alone.
func CarOf(page *replica.Message) Car {
	if len(page.Pull.Have) != 1 {
		return Car{}
	}
	return Car{page.Pull.Have[0]&follows != 0, page.Pull.Have[0]&followed != 0}
}

// Label is the reverse of CarOf.
func (c Car) Label(page *replica.Message) {
	var flags byte
	if c.Follows {
		flags |= follows
	}
	if c.Followed {
		flags |= followed
	}
	if flags != 0 {
		page.Pull.Have = replica.Summary([]byte{flags})
	}
}
