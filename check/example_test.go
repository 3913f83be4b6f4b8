package check_test

import (
	"context"
	"errors"
	"fmt"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/dpor"
	"github.com/verdict-project/verdict/check/trace"
)

// shop asks its bank, node 1, to charge a customer.
type shop struct{}

func (*shop) Actions() []check.Action      { return []check.Action{{Name: "sell", Budget: "sales"}} }
func (*shop) Act(env *check.Env, _ string) { env.Send(1, "charge order 7") }
func (*shop) Receive(*check.Env, int, any) {}

// bank remembers which orders it has charged, but only in memory.
type bank struct{ charged bool }

func (*bank) Actions() []check.Action  { return []check.Action{{Name: "crash", Budget: "crashes"}} }
func (b *bank) Act(*check.Env, string) { b.charged = false }

func (b *bank) Receive(env *check.Env, _ int, _ any) {
	if !b.charged {
		b.charged = true
		env.Observe("takes the money")
	}
}

// customer expects to pay once.
type customer struct{ paid bool }

func (c *customer) Observe(int, any) error {
	if c.paid {
		return errors.New("the customer paid twice")
	}
	c.paid = true
	return nil
}

func payments(crashes int) *check.System {
	return &check.System{
		Name:       "payments",
		Nodes:      []string{"shop", "bank"},
		NewNode:    func(id int) check.Node { return []check.Node{&shop{}, &bank{}}[id] },
		NewMonitor: func() check.Monitor { return &customer{} },
		Budgets:    map[string]int{"sales": 1, "crashes": crashes},
	}
}

// The bank copes with a duplicated message, until it can also crash.
func Example() {
	for crashes := range 2 {
		system := payments(crashes)
		report, err := dpor.Search(context.Background(), system, dpor.Options{})
		if err != nil {
			panic(err)
		}
		fmt.Println(crashes, "crashes:", report.Outcome)
		if report.Violation == nil {
			continue
		}
		found, err := trace.New(system, report.Violation)
		if err != nil {
			panic(err)
		}
		for _, step := range found.Steps {
			fmt.Println(step)
		}
	}
	// Output:
	// 0 crashes: safe
	// 1 crashes: violated
	// shop: sell
	// bank <- shop: charge order 7
	// bank: crash
	// bank <- shop: charge order 7
}

// A run can also be driven by hand.
func ExampleRun() {
	run := payments(0).Start()
	effects, _ := run.Do(check.Step{Node: 0, Action: "sell"})
	effects, _ = run.Do(effects.Sent[0].Delivery())
	fmt.Println(effects.Events)
	// Output: [takes the money]
}
