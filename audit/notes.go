package main

import (
	"errors"
	"net"
	"os"

	"github.com/verdict-project/verdict/audit/notes"
)

func notesCommand(args []string) error {
	if len(args) != 1 {
		return errors.New(usage)
	}
	listener, err := net.Listen("tcp", args[0])
	if err != nil {
		return err
	}
	return notes.Serve(listener, os.Stdout)
}

func timelineCommand(args []string) error {
	if len(args) != 0 {
		return errors.New(usage)
	}
	return notes.Timeline(os.Stdin, os.Stdout)
}
