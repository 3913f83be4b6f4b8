package commit

import (
	"fmt"

	"github.com/verdict-project/verdict/check"
)

// coordinator and participant tell the checker what can happen to each.
type (
	coordinator struct{ Coordinator }
	participant struct{ Participant }
)

var timeout = check.Action{Name: "time out", Budget: "timeouts"}

func (c *coordinator) Actions() []check.Action { return []check.Action{{Name: "begin"}, timeout} }
func (p *participant) Actions() []check.Action { return []check.Action{timeout} }

func (c *coordinator) Act(env *check.Env, action string) {
	map[string]func(Send){"begin": c.Begin, timeout.Name: c.Timeout}[action](sender(env))
}

func (c *coordinator) Receive(env *check.Env, from int, m any) {
	c.Coordinator.Receive(sender(env), from, m.(Message))
}

func (p *participant) Act(env *check.Env, _ string) { p.watch(env, p.Timeout) }

func (p *participant) Receive(env *check.Env, from int, m any) {
	p.watch(env, func(send Send) { p.Participant.Receive(send, from, m.(Message)) })
}

// watch runs a handler, and shows the monitor any outcome that it comes to.
func (p *participant) watch(env *check.Env, handler func(Send)) {
	before := p.Outcome
	if handler(sender(env)); p.Outcome != before {
		env.Observe(p.Outcome)
		env.Reach(string(p.Outcome))
	}
}

func sender(env *check.Env) Send { return func(to int, m Message) { env.Send(to, m) } }

// atomicity is the promise: all participants come to the same outcome.
type atomicity struct{ outcome Message }

func (a *atomicity) Observe(_ int, event any) error {
	if a.outcome != "" && a.outcome != event {
		return fmt.Errorf("one participant chose %s, and another %s", a.outcome, event)
	}
	a.outcome = event.(Message)
	return nil
}
