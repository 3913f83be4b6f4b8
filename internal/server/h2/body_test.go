package h2

import (
	"strconv"
	"testing"
)

func TestABodyOfAStatedLengthTakesThatMuchMemoryOnceAQuarterHasCome(t *testing.T) {
	talk(t, &site{room: 3 * bodyLimit / 2}, func(c *client) {
		body, length := filler(bodyLimit), strconv.Itoa(bodyLimit)
		c.put(1, "/echo", "content-length", length)
		c.data(1, false, body[:1])
		c.put(3, "/echo", "content-length", length)
		c.data(3, false, body[:bodyLimit/2])
		c.data(3, false, body[bodyLimit/2:bodyLimit-1])
		c.data(1, false, body[1:bodyLimit/2])
		c.expect(1, "400 "+ErrNoRoom.Error()+"<END>")
		c.data(3, true, body[bodyLimit-1:])
		if c.settle(); len(c.bodies) != 1 || c.bodies[0] != body {
			c.t.Errorf("%d bodies were passed on, and not just the whole one", len(c.bodies))
		}
	})
}
