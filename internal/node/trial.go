package node

import (
	"os"
	"strconv"
)

func trial(name string) int { n, _ := strconv.Atoi(os.Getenv(name)); return n }

var xTurn, xUnread = trial("X_TURN"), trial("X_UNREAD")

// Credit is a trial.
func (b *Burst) Credit() int { return b.refused * xTurn }
