package check_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/certificate"
	"github.com/verdict-project/verdict/check/search"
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
		report, err := search.Stateless(context.Background(), system, search.Options{})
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

// The merging search can leave a proof, which is checked without searching.
func Example_certificate() {
	ctx, system := context.Background(), payments(0)
	var proof bytes.Buffer
	report, err := search.Merge(ctx, system, search.Options{Certificate: &proof})
	fmt.Println(report.Outcome, err)

	_, err = certificate.Verify(ctx, &proof, func(string) (*check.System, error) { return system, nil })
	fmt.Println("verified:", err == nil)
	// Output:
	// safe <nil>
	// verified: true
}

// A trace is text. It replays on other code too, and then says what has changed.
func Example_replay() {
	report, _ := search.Sample(context.Background(), payments(1), search.Options{})
	found, _ := trace.New(payments(1), report.Violation)
	saved, _ := trace.Parse(strings.NewReader(found.String()))

	result, _ := saved.Replay(payments(0))
	fmt.Println(result)
	// Output:
	// The violation is gone: these 4 steps no longer break "invariant".
	// Step 3 can no longer happen:
	//   bank: crash
}

// meter stands for a type of somebody else's, with a counter that no handler looks at.
type meter struct{ calls int }

type meteredBank struct {
	bank
	meter meter
}

func (b *meteredBank) Receive(env *check.Env, from int, message any) {
	b.meter.calls++
	b.bank.Receive(env, from, message)
}

// With the counter compared, each duplicate would make a new state, and no search would end.
func ExampleIgnore() {
	check.Ignore[meter]("calls")
	system := payments(0)
	system.NewNode = func(id int) check.Node { return []check.Node{&shop{}, &meteredBank{}}[id] }
	report, _ := search.Merge(context.Background(), system, search.Options{})
	fmt.Println(report.Outcome)
	// Output: safe
}
