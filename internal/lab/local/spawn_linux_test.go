package local_test

import (
	"os"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestNodesDieWithAParentThatIsKilled(t *testing.T) {
	if addr := os.Getenv("LOCAL_TEST_PARENT_OF"); addr != "" {
		c := layout(t, 1)
		c.Nodes[0].Env = []string{"LOCAL_TEST_NODE=" + addr}
		localtest.Apply(t, c, "start", 0)
		time.Sleep(time.Hour)
	}
	c := layout(t, 1)
	parent := c.Nodes[0]
	parent.Command = []string{os.Args[0], "-test.run", t.Name()}
	parent.Env = []string{"LOCAL_TEST_PARENT_OF=" + parent.Addr, "TMPDIR=" + t.TempDir()}
	localtest.StartAll(t, c) // it is the child that answers
	localtest.Apply(t, c, "kill", 0)
	child := local.Node{Addr: parent.Addr}
	for deadline := time.Now().Add(time.Minute); child.Ready(t.Context()) == nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the child outlived its parent")
		}
	}
}
